package admit

import (
	"context"
	"net"
	"sync"
)

// Listen is Serve for a server that accepts connections itself, as net/http does. Each that it gets is a *Conn, and all
// are closed when ctx ends.
func (g *Gate) Listen(ctx context.Context, listener net.Listener) net.Listener {
	a := &admitted{Listener: listener, conns: make(chan *Conn), closed: make(chan struct{})}
	go g.Serve(ctx, listener, a.offer)
	return a
}

type admitted struct {
	net.Listener
	conns   chan *Conn
	closed  chan struct{}
	closing sync.Once
}

// offer returns when the server is done with c, since the gate counts it until then.
func (a *admitted) offer(c *Conn) {
	select {
	case a.conns <- c:
		<-c.life.Done()
	case <-a.closed:
	}
}

func (a *admitted) Accept() (net.Conn, error) {
	select {
	case c := <-a.conns:
		return c, nil
	case <-a.closed:
		return nil, net.ErrClosed
	}
}

func (a *admitted) Close() error {
	a.closing.Do(func() { close(a.closed) })
	return a.Listener.Close()
}
