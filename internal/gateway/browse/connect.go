package browse

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/ark-registry/ark/internal/gateway/dane"
	"github.com/ark-registry/ark/internal/gateway/resolve"
)

const (
	maxAddresses = 8 // that are tried for one connection
	// headStart is how long an address has before the next is tried as well (RFC 8305).
	headStart = 250 * time.Millisecond
)

var (
	errPrivate     = errors.New("is on this machine or in a private network")
	errUnreachable = errors.New("the server cannot be reached")
)

// connect returns a connection to a server that has one of the host's keys.
func (p *Proxy) connect(ctx context.Context, host string, port uint16, protocols []string) (*end, error) {
	ctx, cancel := context.WithTimeout(ctx, p.Timeout)
	defer cancel()
	site, err := p.Finder.Find(ctx, host, port)
	if err != nil {
		return nil, err
	}
	addrs := slices.DeleteFunc(slices.Clone(site.Addrs), func(addr netip.Addr) bool { return !p.allows(addr.Unmap()) })
	if len(addrs) == 0 {
		return nil, fmt.Errorf("its address %v %w", site.Addrs[0], errPrivate)
	}
	config := &tls.Config{
		ServerName: host, NextProtos: protocols,
		InsecureSkipVerify: true, // The pins take the place of the public authorities.
		VerifyConnection:   func(state tls.ConnectionState) error { return site.Check(state.PeerCertificates) },
	}
	return race(ctx, addrs[:min(len(addrs), maxAddresses)], port, config)
}

func (p *Proxy) allows(addr netip.Addr) bool {
	return resolve.IsPublic(addr) || slices.ContainsFunc(p.Allowed, func(network netip.Prefix) bool { return network.Contains(addr) })
}

// race returns the first connection whose handshake succeeds. It tries the next address whenever one fails or is slow, so neither a dead
// server nor an impostor hides a true one. The caller must end ctx afterwards.
func race(ctx context.Context, addrs []netip.Addr, port uint16, config *tls.Config) (_ *end, problem error) {
	type attempt struct {
		site *end
		err  error
	}
	attempts, over := make(chan attempt), make(chan struct{})
	defer close(over)
	for waiting := 0; len(addrs)+waiting > 0; {
		var next <-chan time.Time
		if len(addrs) > 0 {
			addr := netip.AddrPortFrom(addrs[0], port)
			addrs, waiting, next = addrs[1:], waiting+1, time.After(headStart)
			go func() {
				site, err := dial(ctx, addr, config)
				select {
				case attempts <- attempt{site, err}:
				case <-over:
					if err == nil {
						site.Close()
					}
				}
			}()
		}
		select {
		case <-next:
		case a := <-attempts:
			if waiting--; a.err == nil {
				return a.site, nil
			} else if !errors.Is(problem, dane.ErrWrongKey) { // Keep ErrWrongKey over other errors, since it is what the reader most needs to hear.
				problem = a.err
			}
		}
	}
	return nil, problem
}

func dial(ctx context.Context, addr netip.AddrPort, config *tls.Config) (*end, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr.String())
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errUnreachable, err)
	}
	site := &end{under: newBatching(conn, conn, stall)}
	site.Conn = tls.Client(site.under, config)
	if err = site.HandshakeContext(ctx); err == nil {
		return site, nil
	}
	conn.Close()
	if errors.Is(err, dane.ErrWrongKey) {
		return nil, fmt.Errorf("at %v, %w", addr.Addr(), err)
	}
	return nil, fmt.Errorf("%w over TLS at %v: %w", errUnreachable, addr, err)
}
