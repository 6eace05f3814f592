package main

import (
	"bytes"
	"context"
	"io"
	"net"

	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// arkConn makes a stream of bytes out of the registry's messages.
type arkConn struct {
	transport.Conn
	unread bytes.Buffer
}

func (c *arkConn) Write(p []byte) (int, error) {
	c.Send(&wire.Submit{Records: [][]byte{p}})
	return len(p), nil
}

func (c *arkConn) Read(p []byte) (int, error) {
	for c.unread.Len() == 0 {
		m, err := c.Recv()
		if err != nil {
			return 0, err
		}
		if m, ok := m.(*wire.Submit); ok {
			c.unread.Write(m.Records[0])
		}
	}
	return c.unread.Read(p)
}

func (l *link) listenArk(handle func(io.ReadWriteCloser)) {
	listener := must(net.Listen("tcp", l.to.String()+":0"))
	l.addr = listener.Addr()
	acceptor := transport.NewAcceptor(record.Digest{}, record.GenerateKey(), []int{0}, func(transport.Remote) transport.Limits { return transport.Generous })
	go func() {
		for {
			go handle(&arkConn{Conn: must(acceptor.Accept(context.Background(), must(listener.Accept())))})
		}
	}()
}

func (l *link) dialArk() *arkConn {
	dialer := transport.Dialer{Limits: transport.Generous, TCP: func(ctx context.Context, addr string) (net.Conn, error) {
		return (&net.Dialer{LocalAddr: &net.TCPAddr{IP: l.from}}).DialContext(ctx, "tcp", addr)
	}}
	if !l.way.has("cold") {
		dialer.Limits.Warm = map[string]int{"votes": 250_000, "bundles": 750_000}[*traffic] // as operators do
	}
	return &arkConn{Conn: must(dialer.Dial(context.Background(), l.addr.String(), 0, record.PublicKey{}))}
}
