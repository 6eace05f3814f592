package transport

import (
	"context"
	"crypto/tls"
	"net"
	"slices"
	"strings"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// A claimant's wait begins only when its notice reaches the seats, and TLS lets a new client say nothing for a round trip. A notice
// is no secret, so it rides in the client's hello, as one more protocol in ALPN. The handshake covers the hello: once that is done, the client
// knows that the server whose key it sees has had those very notices.
const noticePrefix = "ark/notice/"

// MaxEarlyNotices bounds Dialer.Notices, so that the hello is still one packet.
const MaxEarlyNotices = 8

func noticeProtocols(notices []record.Digest) (names []string) {
	for _, notice := range notices {
		names = append(names, noticePrefix+notice.String())
	}
	return names
}

// An opening is what a hello with notices says.
type opening struct {
	version, shard int
	notify         *wire.Notify
}

// openingOf reads a hello. It reports false unless that has notices, and a protocol that the server will agree to.
func (a *Acceptor) openingOf(hello *tls.ClientHelloInfo) (o opening, ok bool) {
	o.notify = new(wire.Notify)
	for _, name := range hello.SupportedProtos {
		text, isNotice := strings.CutPrefix(name, noticePrefix)
		if !isNotice {
			continue
		}
		var notice record.Digest
		if err := notice.UnmarshalText([]byte(text)); err == nil {
			o.notify.Notices = append(o.notify.Notices, notice)
		}
	}
	// TLS takes the first of the server's protocols that the client offers.
	agreed := slices.IndexFunc(a.config.NextProtos, func(name string) bool { return slices.Contains(hello.SupportedProtos, name) })
	if agreed < 0 || len(o.notify.Notices) == 0 {
		return o, false
	}
	o.version, o.shard = parseProtocol(a.config.NextProtos[agreed])
	return o, o.version != noVersion
}

// greet shakes hands as the server. If the hello has notices it returns at once, with those as the connection's first message. All else
// that is sent or received then waits for the handshake, and fails with it.
func (a *Acceptor) greet(ctx context.Context, raw net.Conn) (*conn, error) {
	opened, cfg := make(chan opening, 1), a.config.Clone()
	cfg.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if o, ok := a.openingOf(hello); ok {
			opened <- o
		}
		return nil, nil
	}
	c := newConn(raw, cfg, tls.Server)
	var remote Remote
	var err error
	go func() {
		defer close(opened)
		remote, err = c.shakeHands(ctx, a.registry)
	}()
	if o, early := <-opened; early {
		c.remote, c.first = Remote{Addr: raw.RemoteAddr(), Version: o.version, Shard: o.shard}, o.notify
		return c, nil
	}
	c.remote = remote
	return c, err
}
