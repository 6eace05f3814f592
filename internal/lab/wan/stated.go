package wan

import (
	"io"
	"net"
	"net/netip"
	"sync"
	"time"
)

// A machine that offers load has one address, and all its clients would share one source's limits. With Links.Stated, each
// connection therefore begins with the four bytes of its host's address in the lab, which the lab's servers believe. The program
// that operators run has no such listener.

// state begins a connection with its host's address.
func state(conn net.Conn, from Host) (net.Conn, error) {
	// Close with a reset. One machine stands for thousands of clients here. If each of their connections kept its port
	// for a minute after closing, the kernel would spend most of its time looking for a free one.
	if tcp, ok := conn.(*net.TCPConn); ok && from.Kind != Server {
		tcp.SetLinger(0)
	}
	addr := from.Addr(PacketNetwork).AsSlice()
	if from.Kind == Client {
		return &statingConn{Conn: conn, addr: addr}, nil
	}
	_, err := conn.Write(addr) // A mob may hold a connection on which it says nothing.
	return conn, err
}

// A statingConn sends its address together with its first write. Sending it in a packet of its own would add a packet
// and an acknowledgement that no real client has.
type statingConn struct {
	net.Conn
	addr  []byte
	first sync.Once
}

func (c *statingConn) Write(p []byte) (int, error) {
	extra := 0
	c.first.Do(func() { p, extra = append(c.addr, p...), len(c.addr) })
	n, err := c.Conn.Write(p)
	return max(n-extra, 0), err
}

// NetConn returns the socket, which a client tunes as it would outside the lab.
func (c *statingConn) NetConn() net.Conn { return c.Conn }

// Listen listens at a TCP address, for connections that are dialled over these Links.
func (l Links) Listen(addr string) (net.Listener, error) {
	inner, err := net.Listen("tcp", addr)
	if err != nil || !l.Stated {
		return inner, err
	}
	return believe(inner), nil
}

// maxGreeted bounds the connections that have been accepted, but that the server has yet to see. A server keeps 1,024
// file descriptors for its disk and its own links, by counting the connections that it knows of. A mob must not use
// those up with connections that it has not counted.
const maxGreeted = 512

type believingListener struct {
	net.Listener
	greeted chan struct{} // holds a token for each connection that has yet to be handed over
	ready   chan net.Conn
	errs    chan error
	closed  chan struct{}
	closing sync.Once
}

func believe(inner net.Listener) net.Listener {
	l := &believingListener{
		Listener: inner, greeted: make(chan struct{}, maxGreeted),
		ready: make(chan net.Conn), errs: make(chan error), closed: make(chan struct{}),
	}
	go l.run()
	return l
}

// run accepts until the listener is closed. An error is passed on and ends nothing, since it may only mean that the process was
// out of files for a moment.
func (l *believingListener) run() {
	for {
		l.greeted <- struct{}{}
		conn, err := l.Listener.Accept()
		if err == nil {
			go l.greet(conn.(*net.TCPConn))
			continue
		}
		<-l.greeted
		select {
		case l.errs <- err:
		case <-l.closed:
			return
		}
	}
}

func (l *believingListener) greet(conn *net.TCPConn) {
	defer func() { <-l.greeted }()
	var addr [4]byte
	conn.SetReadDeadline(time.Now().Add(dialTimeout))
	if _, err := io.ReadFull(conn, addr[:]); err != nil {
		conn.Close()
		return
	}
	conn.SetReadDeadline(time.Time{})
	select {
	case l.ready <- statedConn{conn, net.TCPAddrFromAddrPort(netip.AddrPortFrom(netip.AddrFrom4(addr), 0))}:
	case <-l.closed:
		conn.Close()
	}
}

func (l *believingListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.ready:
		return conn, nil
	case err := <-l.errs:
		return nil, err
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *believingListener) Close() error {
	l.closing.Do(func() { close(l.closed) })
	return l.Listener.Close()
}

type statedConn struct {
	*net.TCPConn
	from net.Addr
}

func (c statedConn) RemoteAddr() net.Addr { return c.from }
