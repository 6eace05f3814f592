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

// A Conn is a connection that a gate has let in.
type Conn struct {
	net.Conn
	Source  *Source
	release func()
}

// Close also gives up the connection's place in the gate.
func (c *Conn) Close() error {
	defer c.release()
	return c.Conn.Close()
}

type admitted struct {
	net.Listener
	conns   chan *Conn
	closed  chan struct{}
	closing sync.Once
}

// offer returns when the server is done with c, since the gate counts it until then.
func (a *admitted) offer(c net.Conn, source *Source) {
	done := make(chan struct{})
	select {
	case a.conns <- &Conn{c, source, sync.OnceFunc(func() { close(done) })}:
		<-done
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
