// Package headerlines bounds the number of header lines in an HTTP/1 request.
//
// net/http bounds only their bytes, and builds a map of them before any handler can charge that to a budget. So an
// attacker's request of 16 kB, with 2,700 short lines and no end, would hold 220 KiB of memory. HTTP/2 has its own
// limit on lines.
package headerlines

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"time"
)

// MaxLines is several times what a browser behind a few proxies sends, and what Apache allows.
const MaxLines = 100

// handshakePatience is how long a caller has for its TLS handshake.
const handshakePatience = 5 * time.Second

// Serve is like server.Serve, but refuses a request with more than MaxLines header lines. It speaks TLS if the server
// has a TLSConfig, and HTTP/2 if that offers "h2". It overwrites the server's ConnState. The server's ConnContext is
// given each connection as the listener gave it.
func Serve(server *http.Server, listener net.Listener) error {
	server.ConnState = func(c net.Conn, state http.ConnState) {
		if counted, ok := c.(interface{ expectRequest() }); ok && state == http.StateIdle {
			counted.expectRequest()
		}
	}
	if withConn := server.ConnContext; withConn != nil {
		server.ConnContext = func(ctx context.Context, c net.Conn) context.Context { return withConn(ctx, unwrap(c)) }
	}
	if server.TLSConfig == nil {
		return server.Serve(plainListener{listener})
	}
	encrypted := &tlsListener{Listener: listener, ready: make(chan net.Conn), ended: make(chan struct{})}
	go encrypted.run(server.TLSConfig.Clone())
	return server.Serve(encrypted)
}

func unwrap(c net.Conn) net.Conn {
	if counted, ok := c.(interface{ counted() net.Conn }); ok {
		c = counted.counted()
	}
	if encrypted, ok := c.(*tls.Conn); ok {
		return encrypted.NetConn()
	}
	return c
}

// A conn counts the lines that it reads, from the start of a request to the blank line that ends its headers.
//
// The count can be off if a caller sends a request before it has the previous reply, which no browser does. The server
// may then have read 4 KiB of that request ahead. Those lines go uncounted, and lines of its body may be counted
// instead.
type conn struct {
	net.Conn
	lines    atomic.Int32 // of the request so far, or inBody
	lineSize int          // so far, without any carriage return
}

const inBody = -1

func (c *conn) expectRequest()    { c.lines.Store(0) }
func (c *conn) counted() net.Conn { return c.Conn }

func (c *conn) Read(buf []byte) (int, error) {
	n, err := c.Conn.Read(buf)
	lines := c.lines.Load()
	if lines == inBody {
		return n, err
	}
	for _, b := range buf[:n] {
		switch {
		case b == '\r' && c.lineSize == 0:
		case b != '\n':
			c.lineSize++
		case c.lineSize == 0 && lines > 0:
			c.lines.Store(inBody)
			return n, err
		case c.lineSize > 0:
			if c.lineSize, lines = 0, lines+1; lines > 1+MaxLines { // The first is the request's own.
				c.lines.Store(inBody)
				refuse(c.Conn, "431 Request Header Fields Too Large", "the request has too many header lines")
				return 0, io.EOF
			}
		}
	}
	c.lines.Store(lines)
	return n, err
}

// refuse replies, and closes the connection.
func refuse(c net.Conn, status, text string) {
	c.SetWriteDeadline(time.Now().Add(time.Second))
	_, _ = io.WriteString(c, "HTTP/1.1 "+status+"\r\nContent-Type: text/plain\r\nConnection: close\r\n\r\n"+text+"\n")
	c.Close()
}

// CloseWrite lets the server's last reply arrive although the caller is still sending.
func (c *conn) CloseWrite() error {
	if half, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return nil
}

// An encryptedConn is a conn over TLS. It exposes the TLS state, so that net/http sets each request's TLS field.
type encryptedConn struct{ *conn }

func (c encryptedConn) ConnectionState() tls.ConnectionState {
	return c.Conn.(*tls.Conn).ConnectionState()
}

type plainListener struct{ net.Listener }

func (l plainListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &conn{Conn: c}, nil
}

// A tlsListener returns each connection only after its TLS handshake, since only then is it known whether it speaks
// HTTP/1 or HTTP/2.
type tlsListener struct {
	net.Listener
	ready chan net.Conn
	ended chan struct{} // is closed once err is set
	err   error
}

func (l *tlsListener) run(config *tls.Config) {
	defer close(l.ended)
	for {
		var raw net.Conn
		if raw, l.err = l.Listener.Accept(); l.err != nil {
			return
		}
		go l.shakeHands(tls.Server(raw, config))
	}
}

func (l *tlsListener) shakeHands(encrypted *tls.Conn) {
	encrypted.SetDeadline(time.Now().Add(handshakePatience))
	if err := encrypted.Handshake(); err != nil {
		if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok && plain.Conn != nil {
			refuse(plain.Conn, "400 Bad Request", "this port speaks HTTPS")
		}
		encrypted.Close()
		return
	}
	encrypted.SetDeadline(time.Time{})
	var c net.Conn = encrypted
	if encrypted.ConnectionState().NegotiatedProtocol != "h2" {
		c = encryptedConn{&conn{Conn: encrypted}}
	}
	select {
	case l.ready <- c:
	case <-l.ended:
		c.Close()
	}
}

func (l *tlsListener) Accept() (net.Conn, error) {
	select {
	case c := <-l.ready:
		return c, nil
	case <-l.ended:
		return nil, l.err
	}
}
