package dns

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/miekg/dns"
)

// newHugeRig returns a gateway, and a query to which it has a reply of nearly 64 KiB.
func newHugeRig(t *testing.T) (*server, []byte) {
	data := "$ORIGIN " + strings.Repeat("a.", 119) + "a\n"
	for i := range 15 {
		data += fmt.Sprintf("huge.ark. HIP 2 %02x AwEA %s\n", i, strings.Repeat("a ", 16))
	}
	s := must(newServer(Config{Client: &fake{more: map[string]string{"huge.ark": data}}, Key: newKey(t)}))
	go s.runWorker(t.Context())
	return s, must(request("huge.ark.", dns.TypeHIP).Pack())
}

// A strangersConn is the gateway's end of a connection that takes nothing which is not read, like a socket with a tiny window.
type strangersConn struct{ net.Conn }

func (strangersConn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)} }

// A reply is paid for only once it has been made, so a burst of queries can leave 2 MiB on each of a thousand connections.
func TestAStrangerThatLeavesLargeRepliesUnreadLosesItsConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, packet := newHugeRig(t)
		near, far := net.Pipe()
		defer near.Close()
		served := make(chan struct{})
		go func() {
			defer close(served)
			defer far.Close()
			s.serveConn(t.Context(), strangersConn{far}, overTCP)
		}()
		ask := func() { near.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(packet))), packet...)) }

		for range 8 {
			ask()
			if reply, err := (&dns.Conn{Conn: near}).ReadMsg(); err != nil || len(reply.Answer) != 15 {
				t.Fatal("a stranger that reads its replies is not served:", err)
			}
		}
		for range 8 {
			ask()
		}
		synctest.Wait()
		select {
		case <-served:
		default:
			t.Error("the gateway holds eight replies of 60 KiB for one connection")
		}
	})
}

// A stalledStream is the reply to a request of HTTP/2, whose caller has given it no window.
type stalledStream struct {
	*httptest.ResponseRecorder
	held  *atomic.Int64
	until <-chan struct{}
}

func (s stalledStream) Write(p []byte) (int, error) {
	if s.Code == http.StatusOK {
		s.held.Add(int64(len(p)))
	}
	<-s.until
	return len(p), nil
}

func TestTheStreamsOfOneConnectionHoldOnlySoMuch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, packet := newHugeRig(t)
		connection, held := withBacklog(t.Context(), nil), new(atomic.Int64)
		for range leastPipelined {
			r := httptest.NewRequestWithContext(connection, http.MethodPost, dohPath, bytes.NewReader(packet))
			r.Header.Set("Content-Type", dohType)
			go s.serveRequest(stalledStream{httptest.NewRecorder(), held, connection.Done()}, r)
			synctest.Wait()
		}
		if held.Load() == 0 || held.Load() > maxUnread {
			t.Errorf("the gateway holds %d bytes", held.Load())
		}
	})
}

// A connection's backlog is counted in the bytes of its replies, so a reply must not hold on to much more than those.
func TestACompressedReplyTakesNoMoreMemoryThanIsCounted(t *testing.T) {
	data := "$ORIGIN " + strings.Repeat("a.", 115) + "long.ark.\n"
	for i := range 99 {
		data += fmt.Sprintf("@ MINFO %c %c\n", 'a'+i%10, 'a'+i/10)
	}
	s := must(newServer(Config{Client: &fake{more: map[string]string{"long.ark": data}}, Key: newKey(t)}))
	go s.runWorker(t.Context())
	packet := must(request(strings.Repeat("a.", 115)+"long.ark.", dns.TypeMINFO).Pack())
	reply := must(s.exchange(t.Context(), packet, origin{overTCP, addrOf("192.0.2.1:1")}))
	if len(reply) < 1024 || cap(reply) > 2*len(reply) {
		t.Errorf("a reply of %d bytes holds %d", len(reply), cap(reply))
	}
}
