package dns

import (
	"fmt"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/dnstest"
)

func TestAConnectionHasAsManyQueriesInHandAsItsRepliesAllow(t *testing.T) {
	const queries = 1000
	for _, c := range []struct {
		clients []netip.Prefix
		rounds  time.Duration // each of which is one lookup's time
	}{
		{[]netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")}, 2},
		{nil, 6},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := must(newServer(Config{Client: distant{new(fake)}, Key: newKey(t), Clients: c.clients}))
			go s.runWorker(t.Context())
			began := time.Now()
			if pipe(t, s, queries, request("other.ark.", dns.TypeA), 0); time.Since(began) != c.rounds*time.Millisecond {
				t.Errorf("with the clients %v, %d queries took %v", c.clients, queries, time.Since(began))
			}
		})
	}
}

func TestAStrangerThatReadsItsLargeRepliesKeepsItsConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := must(newServer(Config{Client: distant{new(fake)}, Key: newKey(t)}))
		go s.runWorker(t.Context())
		pipe(t, s, 500, request("big.example.ark.", dns.TypeTXT), time.Microsecond)
	})
}

// pipe sends copies of a query from 192.0.2.1 without waiting, and demands an answer to each.
func pipe(t *testing.T, s *server, copies int, m *dns.Msg, eachRead time.Duration) {
	near, far := net.Pipe()
	defer near.Close()
	go s.serveConn(t.Context(), strangersConn{far}, overTCP)
	go func() {
		for id := range copies {
			m.Id = uint16(id)
			(&dns.Conn{Conn: near}).WriteMsg(m)
		}
	}()
	for seen := map[uint16]bool{}; len(seen) < copies; time.Sleep(eachRead) {
		reply, err := (&dns.Conn{Conn: near}).ReadMsg()
		if err != nil || len(reply.Answer) != 1 || seen[reply.Id] {
			t.Fatalf("after %d replies: %v, %v", len(seen), reply, err)
		}
		seen[reply.Id] = true
	}
}

// A connected socket takes only replies from the address that it has asked.
func TestEachReplyInABatchGoesBackTheWayItsQueryCame(t *testing.T) {
	dnstest.Isolated(t, func(t *testing.T) {
		start(t, Config{Client: new(fake), Addr: ":53", Clients: []netip.Prefix{netip.MustParsePrefix("0.0.0.0/0"), netip.MustParsePrefix("::/0")}})
		var conns []*dns.Conn
		for _, addr := range []string{"127.0.0.1:53", "127.0.0.9:53", "192.0.2.1:53", "[::1]:53"} {
			conn, err := dns.Dial("udp", addr)
			if err != nil && addr[0] == '[' {
				continue // The machine has no IPv6.
			}
			defer must(conn, err).Close()
			conn.SetDeadline(time.Now().Add(patience))
			conns = append(conns, conn)
		}
		nameOf := func(conn int, id uint16) string { return fmt.Sprintf("%d.%d.wild.example.ark.", id, conn) }
		for id := range uint16(batchSize) {
			for i, conn := range conns {
				m := request(nameOf(i, id), dns.TypeA)
				m.Id = id
				must(0, conn.WriteMsg(m))
			}
		}
		for i, conn := range conns {
			for seen := map[uint16]bool{}; len(seen) < batchSize; {
				reply := must(conn.ReadMsg())
				if len(reply.Answer) != 1 || reply.Answer[0].Header().Name != nameOf(i, reply.Id) || seen[reply.Id] {
					t.Fatalf("%v gets %v", conn.RemoteAddr(), reply)
				}
				seen[reply.Id] = true
			}
		}
	})
}

func TestAReplyThatCannotBeSentHoldsUpNoOther(t *testing.T) {
	conn := must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(patience))
	out, self := outbox{socket: newSocket(conn)}, conn.LocalAddr().(*net.UDPAddr)
	for i, to := range []*net.UDPAddr{{IP: self.IP}, self, {IP: self.IP}, self} { // Nothing can be sent to port 0.
		out.add([]byte{byte(i)}, returnPath{peer: to.AddrPort()})
	}
	out.flush()
	got := make([]byte, 2)
	must(conn.Read(got[:1]))
	if must(conn.Read(got[1:])); got[0]*got[1] != 3 {
		t.Errorf("the replies %v have come", got)
	}
}
