package dns

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/net/admit"
)

const (
	// tcpPatience is how long a connection may take over one message, either way, or stay idle.
	tcpPatience = 10 * time.Second
	// leastPipelined is how many queries a connection may always have open. It may have more if its allowance of unread
	// bytes has room for their replies, taking each to be as large as a datagram or as its largest reply so far.
	leastPipelined = 32
	// maxUnread is a stranger's allowance of unread bytes. Its connection is closed if more than that waits for it,
	// since the replies to its open queries could take 13 MiB.
	maxUnread = 256 << 10
	// clientsAllowance is the allowance of a client's connection. It has room for 4,096 queries, which gives 30,000 a
	// second even if the operators are on the other side of the world.
	clientsAllowance = 4096 * maxUDP
)

var (
	// connectionLimits apply to TCP.
	connectionLimits = admit.Limits{Connections: 1024, ConnectionsPerSource: 128, Requests: 100_000}
	// encryptedLimits apply to TLS and HTTPS, each by itself. Their connections cost a signature, so fewer may be made.
	encryptedLimits = admit.Limits{Connections: 1024, ConnectionsPerSource: 128, Requests: admit.Default().Requests, Handshakes: admit.Default().Handshakes}
)

// Listen opens one port for both protocols. A port that was free for TCP may be taken for UDP, so port 0 takes some tries.
func Listen(addr string) (udp *net.UDPConn, tcp net.Listener, err error) {
	for range 10 {
		tcp, err = net.Listen("tcp", addr)
		if err != nil {
			return nil, nil, err
		}
		udp, err = net.ListenUDP("udp", net.UDPAddrFromAddrPort(tcp.Addr().(*net.TCPAddr).AddrPort()))
		if err == nil {
			return udp, tcp, nil
		}
		tcp.Close()
	}
	return nil, nil, err
}

// newGate returns a gate whose limits for each source do not bind the listed clients, such as an office behind one address.
func (s *server) newGate(limits admit.Limits) *admit.Gate {
	limits.Trusted = s.Clients
	return admit.NewGate(limits)
}

func (s *server) serveTCP(ctx context.Context, listener net.Listener) {
	s.newGate(connectionLimits).Serve(ctx, listener, func(conn *admit.Conn) { s.serveConn(ctx, conn, overTCP) })
}

// A pipeline holds the replies of one connection until its writer takes them, and holds up its reader while too many are owed.
type pipeline struct {
	mu        sync.Mutex
	changed   sync.Cond
	allowance int
	largest   int    // of the replies so far
	owed      int    // queries whose replies have not been written
	ready     []byte // replies, each after its length
	readied   int    // how many those are
	drained   bool   // no more queries will come
	broken    bool
}

// change calls edit under the lock, and wakes the goroutines that wait on the pipeline.
func (p *pipeline) change(edit func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	edit()
	p.changed.Broadcast()
}

// window returns how many queries may be owed. It is small until a reply has shown how large they are.
func (p *pipeline) window() int {
	if p.largest == 0 {
		return leastPipelined
	}
	return max(leastPipelined, p.allowance/max(p.largest, maxUDP))
}

// reserve waits until the connection may have another query in hand. It returns false if the connection breaks.
func (p *pipeline) reserve() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	for !p.broken && p.owed >= p.window() {
		p.changed.Wait()
	}
	p.owed++
	return !p.broken
}

func (p *pipeline) add(reply []byte) {
	p.change(func() {
		p.ready = append(binary.BigEndian.AppendUint16(p.ready, uint16(len(reply))), reply...)
		p.readied, p.largest = p.readied+1, max(p.largest, len(reply))
	})
}

// take waits for replies. It returns none if there will be no more.
func (p *pipeline) take() (framed []byte, replies int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for !p.broken && p.readied == 0 && !(p.drained && p.owed == 0) {
		p.changed.Wait()
	}
	framed, replies, p.ready, p.readied = p.ready, p.readied, nil, 0
	return framed, replies
}

// serveConn replies to pipelined queries in whatever order they finish (RFC 7766), and writes all that are ready together. A peer that
// stops reading holds up only this goroutine, and is cut off if it leaves too much unread.
func (s *server) serveConn(ctx context.Context, conn net.Conn, over transport) {
	from := origin{over, addrOf(conn.RemoteAddr().String())}
	p, unread := &pipeline{allowance: maxUnread}, new(backlog)
	if p.changed.L = &p.mu; s.isClient(from) {
		p.allowance = clientsAllowance
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	defer s.abandon(unread)
	context.AfterFunc(ctx, func() { p.change(func() { p.broken = true }) })
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	send := func(reply []byte) {
		if s.keep(unread, from, len(reply)) {
			p.add(reply)
		} else {
			stop()
		}
	}
	go func() {
		defer p.change(func() { p.drained = true })
		for reader := bufio.NewReader(conn); ; {
			packet, err := readMessage(conn, reader)
			if err != nil || !isQuery(packet) || !p.reserve() {
				return
			}
			s.accept(packet, from, send)
		}
	}()
	for framed, replies := p.take(); replies > 0; framed, replies = p.take() {
		for part := range slices.Chunk(framed, dns.MaxMsgSize) {
			conn.SetWriteDeadline(time.Now().Add(tcpPatience))
			if _, err := conn.Write(part); err != nil {
				return
			}
		}
		s.release(unread, len(framed)-2*replies)
		p.change(func() { p.owed -= replies })
	}
}

// readMessage keeps only enough of an oversized message to tell that it is.
func readMessage(conn net.Conn, reader *bufio.Reader) ([]byte, error) {
	conn.SetReadDeadline(time.Now().Add(tcpPatience))
	var size uint16
	if err := binary.Read(reader, binary.BigEndian, &size); err != nil {
		return nil, err
	}
	packet := make([]byte, min(size, maxQuery+1))
	if _, err := io.ReadFull(reader, packet); err != nil {
		return nil, err
	}
	_, err := reader.Discard(int(size) - len(packet))
	return packet, err
}
