package loopback

import (
	"context"
	"net"
	"slices"
	"sync"
)

// A Party is an operator's seat, or what Client returns.
type Party = int

// Client returns the Party of a client.
func Client(i int) Party { return Seats + i }

// network relays every connection, and holds back the bytes of each direction that is cut.
type network struct {
	mu      sync.Mutex
	changed *sync.Cond
	cut     func(from, to Party) bool
	conns   map[net.Conn]bool
}

// Cut stalls the bytes from one party to another wherever cut says so; nil heals. Nothing stalled is lost.
func (n *network) Cut(cut func(from, to Party) bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cut = cut
	n.changed.Broadcast()
}

// Reset breaks every connection, and so loses what was stalled or on its way.
func (n *network) Reset() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for conn := range n.conns {
		conn.Close()
	}
	clear(n.conns)
	n.changed.Broadcast()
}

func (n *network) relay(a, b net.Conn, partyA, partyB Party) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.conns[a], n.conns[b] = true, true
	go n.forward(a, b, partyA, partyB)
	go n.forward(b, a, partyB, partyA)
}

func (n *network) forward(src, dst net.Conn, from, to Party) {
	buffer := make([]byte, 16<<10)
	for {
		count, err := src.Read(buffer)
		n.mu.Lock()
		for n.conns[dst] && n.cut != nil && n.cut(from, to) {
			n.changed.Wait()
		}
		n.mu.Unlock()
		if err == nil {
			_, err = dst.Write(buffer[:count])
		}
		if err != nil {
			break
		}
	}
	dst.Close() // which ends the other direction too
	n.mu.Lock()
	defer n.mu.Unlock()
	delete(n.conns, dst)
}

// Dial connects a client to the operator that the genesis file puts at addr.
func (c *Cluster) Dial(ctx context.Context, client int, addr string) (net.Conn, error) {
	seat := slices.IndexFunc(c.listeners, func(l net.Listener) bool { return l.Addr().String() == addr })
	server, err := new(net.Dialer).DialContext(ctx, "tcp", c.backDoor(seat))
	if err != nil {
		return nil, err
	}
	near, far := net.Pipe()
	c.relay(far, server, Client(client), seat)
	return near, nil
}

// serve stands at a seat's address in the genesis file, where its peers call.
func (c *Cluster) serve(seat int, listener net.Listener) {
	for {
		peer, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			server, err := net.Dial("tcp", c.backDoor(seat))
			if err != nil {
				peer.Close()
			} else if from, ok := caller(peer); ok {
				c.relay(peer, server, from, seat)
			} else {
				peer.Close()
				server.Close()
			}
		}()
	}
}

// caller tells which operator is at the other end of conn, which TLS hides from a relay. "arklab node" dials from 127.(16 × seat).1.1.
func caller(conn net.Conn) (seat int, ok bool) {
	from := conn.RemoteAddr().(*net.TCPAddr).IP.To4()
	seat = int(from[1]) / 16
	return seat, from.Equal(net.IPv4(127, byte(16*seat), 1, 1))
}
