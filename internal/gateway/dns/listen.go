package dns

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net"
	"sync/atomic"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"

	"github.com/ark-registry/ark/internal/net/admit"
)

const (
	// tcpPatience is how long a connection may take over one message, either way, or stay idle.
	tcpPatience = 10 * time.Second
	// maxPipelined bounds one connection's queries in hand.
	maxPipelined = 32
	// maxUnread bounds the bytes of the replies that wait on one stranger's connection. Those in hand could otherwise take 2 MiB, and
	// all the connections of a port 2 GiB.
	maxUnread = 256 << 10
	// udpSenders is how many descriptors send on the one UDP socket, since Go lets only one goroutine write to each.
	udpSenders = 4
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

func (s *server) serveUDP(ctx context.Context, conn *net.UDPConn) {
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	conn.SetReadBuffer(8 << 20)
	if conn.LocalAddr().(*net.UDPAddr).IP.IsUnspecified() {
		// A reply must come from the address that was asked. One of these fails if the socket has only the other family.
		ipv4.NewPacketConn(conn).SetControlMessage(ipv4.FlagDst, true)
		ipv6.NewPacketConn(conn).SetControlMessage(ipv6.FlagDst, true)
	}
	senders := []*net.UDPConn{conn}
	for range udpSenders - 1 {
		if another, err := duplicate(conn); err == nil {
			defer another.Close()
			senders = append(senders, another)
		}
	}
	buf := make([]byte, maxQuery+1)
	for turn := 0; ctx.Err() == nil; turn++ {
		sender := senders[turn%len(senders)]
		if n, session, err := dns.ReadFromSessionUDP(conn, buf); err == nil && isQuery(buf[:n]) {
			from := origin{overUDP, session.RemoteAddr().(*net.UDPAddr).AddrPort().Addr().Unmap().WithZone("")}
			s.accept(bytes.Clone(buf[:n]), from, func(reply []byte) {
				if reply != nil {
					dns.WriteToSessionUDP(sender, reply, session)
				}
			})
		}
	}
}

func duplicate(conn *net.UDPConn) (*net.UDPConn, error) {
	file, err := conn.File()
	if err != nil {
		return nil, err
	}
	defer file.Close()
	another, err := net.FilePacketConn(file)
	if err != nil {
		return nil, err
	}
	return another.(*net.UDPConn), nil
}

func (s *server) serveTCP(ctx context.Context, listener net.Listener) {
	admit.NewGate(connectionLimits).Serve(ctx, listener, func(conn *admit.Conn) { s.serveConn(ctx, conn, overTCP) })
}

// A backlog counts the bytes of the replies that one connection has yet to take.
type backlog struct{ bytes atomic.Int64 }

// keep counts a reply until it is given to release, and reports whether there is room for it.
func (s *server) keep(b *backlog, to origin, reply []byte) bool {
	return b.bytes.Add(int64(len(reply))) <= maxUnread || s.isClient(to)
}

func (b *backlog) release(reply []byte) { b.bytes.Add(-int64(len(reply))) }

// serveConn replies to pipelined queries in whatever order they finish (RFC 7766). A peer that stops reading holds up
// only this goroutine, and is cut off if it leaves too much unread.
func (s *server) serveConn(ctx context.Context, conn net.Conn, over transport) {
	from := origin{over, addrOf(conn.RemoteAddr().String())}
	owed, replies := make(chan struct{}, maxPipelined-1), make(chan []byte, maxPipelined)
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	unread := new(backlog)
	send := func(reply []byte) {
		if s.keep(unread, from, reply) {
			replies <- reply
		} else {
			stop()
		}
	}
	go func() {
		defer close(owed)
		for reader := bufio.NewReader(conn); ; {
			packet, err := readMessage(conn, reader)
			if err != nil || !isQuery(packet) {
				return
			}
			select {
			case owed <- struct{}{}:
				s.accept(packet, from, send)
			case <-ctx.Done():
				return
			}
		}
	}()
	for range owed {
		select {
		case reply := <-replies:
			conn.SetWriteDeadline(time.Now().Add(tcpPatience))
			if _, err := conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(reply))), reply...)); err != nil {
				return
			}
			unread.release(reply)
		case <-ctx.Done():
			return
		}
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
