package conn

import (
	"context"
	"net"
	"time"

	"github.com/ark-registry/ark/client/internal/limits"
	"github.com/ark-registry/ark/internal/net/hosts"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/record"
)

// connectBy makes a connection that the connector knows nothing of.
func (s *Server) connectBy(ctx context.Context, way route) (transport.Conn, error) {
	raw, roundTrip, err := s.dialTCP(ctx, way)
	if err != nil {
		return nil, err
	}
	return s.shakeHands(ctx, raw, way, roundTrip)
}

// approach returns the address that a route leads to, and a context for the handshake there. If that is a
// relay, the handshake may take relayPatience plus longer.
func (s *Server) approach(ctx context.Context, way route, longer time.Duration) (_ context.Context, done func(), addr string) {
	addr, isRelay := s.address(way)
	if !isRelay {
		return ctx, func() {}, addr
	}
	ctx, done = context.WithTimeout(ctx, relayPatience+longer)
	return ctx, done, addr
}

// dialTCP also returns how long the connection took, without the lookup.
func (s *Server) dialTCP(ctx context.Context, way route) (net.Conn, time.Duration, error) {
	addr, isRelay := s.address(way)
	if isRelay {
		return s.Shard.dialWithin(ctx, addr, relayPatience)
	}
	return s.Shard.dialWithin(ctx, addr, limits.ConnectTimeout)
}

func (s *Server) shakeHands(ctx context.Context, raw net.Conn, way route, roundTrip time.Duration) (transport.Conn, error) {
	sh := s.Shard
	ctx, done, addr := s.approach(ctx, way, handshakeTrips*roundTrip)
	defer done()
	dialer := transport.Dialer{
		Registry: sh.Verifier.ID(), Skip: func(head []byte) bool { return sh.Writes.Superfluous(s, head) },
		TCP: func(context.Context, string) (net.Conn, error) { return raw, nil }, WrongKey: s.follower().Visit,
		Checkpoint: s.TakesWrites() && sh.wantsProof(),
	}
	if s.Seat == NoSeat {
		return dialer.Dial(ctx, addr, sh.Number, record.PublicKey{})
	}
	if s.isSponsoring() {
		dialer.Sponsor = &sh.Sponsor.Key
		return dialer.Dial(ctx, addr, sh.Number, sh.Verifier.Roster().Operators[s.Seat].Key)
	}
	return dialer.DialSeat(ctx, addr, sh.Number, sh.Verifier.Roster().Operators[s.Seat].Key)
}

// DialTCP makes a TCP connection as the Pool does. A server that is being dialled is not dialled again, and the kernel's pause between
// SYNs grows to a minute, so a dial with no limit would keep a server out of reach long after an outage.
func (p *Pool) DialTCP(ctx context.Context, addr string) (net.Conn, error) {
	raw, _, err := p.dialWithin(ctx, addr, limits.ConnectTimeout)
	return raw, err
}

func (p *Pool) dialWithin(ctx context.Context, addr string, patience time.Duration) (net.Conn, time.Duration, error) {
	dial := p.dial
	if dial == nil {
		addrs, err := hosts.System.Resolve(ctx, addr)
		if err != nil {
			return nil, 0, err
		}
		dial = func(ctx context.Context, _ string) (net.Conn, error) { return hosts.DialAny(ctx, addrs) }
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	began := time.Now()
	raw, err := dial(ctx, addr)
	return raw, time.Since(began), err
}

// DialAlone makes a connection to a seat that only its caller reads. It goes the way that the shared connection has found.
func (s *Server) DialAlone(ctx context.Context) (transport.Conn, error) {
	if err := s.Await(ctx); err != nil {
		return nil, err
	}
	s.MarkUsed()
	sh := s.Shard
	addr, _ := s.address(sh.Connector.routeTo(s))
	dialer := transport.Dialer{Registry: sh.Verifier.ID(), TCP: sh.DialTCP}
	return dialer.DialSeat(ctx, addr, sh.Number, sh.Verifier.Roster().Operators[s.Seat].Key)
}
