package wan

import (
	"io"
	"net"
	"net/netip"
	"time"
)

// A machine that offers load has one address, and all its clients would share one source's limits. With Links.Stated, each
// connection therefore begins with the four bytes of its host's address in the lab, which the lab's servers believe. The program
// that operators run has no such listener.

// state begins a connection with its host's address.
func state(conn net.Conn, from Host) error {
	// One machine stands for thousands of clients here. If each of their connections kept its port for a minute after closing, the
	// kernel would spend most of that machine's time looking for a free one.
	if tcp, ok := conn.(*net.TCPConn); ok && from.Kind != Server {
		tcp.SetLinger(0)
	}
	_, err := conn.Write(from.Addr(PacketNetwork).AsSlice())
	return err
}

// Listen listens at a TCP address, for connections that are dialled over these Links.
func (l Links) Listen(addr string) (net.Listener, error) {
	inner, err := net.Listen("tcp", addr)
	if err != nil || !l.Stated {
		return inner, err
	}
	believer := &believingListener{Listener: inner, ready: make(chan net.Conn), failed: make(chan struct{})}
	go believer.run()
	return believer, nil
}

type believingListener struct {
	net.Listener
	ready  chan net.Conn
	failed chan struct{}
	err    error // set before failed is closed
}

func (l *believingListener) run() {
	defer close(l.failed)
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			l.err = err
			return
		}
		go l.greet(conn.(*net.TCPConn))
	}
}

func (l *believingListener) greet(conn *net.TCPConn) {
	var addr [4]byte
	conn.SetReadDeadline(time.Now().Add(dialTimeout))
	if _, err := io.ReadFull(conn, addr[:]); err != nil {
		conn.Close()
		return
	}
	conn.SetReadDeadline(time.Time{})
	select {
	case l.ready <- statedConn{conn, net.TCPAddrFromAddrPort(netip.AddrPortFrom(netip.AddrFrom4(addr), 0))}:
	case <-l.failed:
		conn.Close()
	}
}

func (l *believingListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.ready:
		return conn, nil
	case <-l.failed:
		return nil, l.err
	}
}

type statedConn struct {
	*net.TCPConn
	from net.Addr
}

func (c statedConn) RemoteAddr() net.Addr { return c.from }
