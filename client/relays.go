package client

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
)

// An operator's link is its scarcest resource, so a seat may have relays: mirrors that it has certified, and that take its clients'
// connections. The roster says where they are. A Client therefore knows them before its first packet, and never dials an address on
// the word of one seat. See journal/finding-relays.md.
const (
	// relaysTried is how many of a seat's relays may fail in a row, before its operator is dialled.
	relaysTried = 2
	// relayPatience is how long a relay has to take a TCP connection, and then to shake hands. It is far less than connectTimeout,
	// so that a write still reaches an operator in time if every relay is silent.
	relayPatience = time.Second
	// A handshake may take longer by handshakeTrips times what the TCP connection took. A Client whose own link or machine is slow would
	// otherwise give up two handshakes that were nearly done, and then burden the operator with a third.
	handshakeTrips = 4
	// returnTicks is how many pings apart a Client that has fallen back on an operator looks whether its relays have returned.
	returnTicks = 6
)

// A route says which of a seat's addresses is in use. It does no I/O. The zero route leads to the first relay.
type route struct {
	first  int // chooses the relay to begin with
	failed int // how many relays have failed since
}

// randomRoute spreads a crowd over a seat's relays.
func randomRoute() route { return route{first: rand.IntN(1 << 30)} }

// relay returns the relay that the route leads to, or false if it leads to the operator.
func (r route) relay(relays []string) (addr string, ok bool) {
	if r.failed >= min(len(relays), relaysTried) {
		return "", false
	}
	return relays[(r.first+r.failed)%len(relays)], true
}

// next returns the route to take when this one has failed. After the operator come the relays again.
func (r route) next(relays []string) route {
	if _, isRelay := r.relay(relays); isRelay {
		return route{first: r.first, failed: r.failed + 1}
	}
	return randomRoute()
}

// relays returns the addresses that may stand in for the server. A sponsor proves its key to the operator itself, so that no relay can claim at its cost.
func (s *server) relays() []string {
	if s.seat == noSeat || s.direct || s.isSponsoring() {
		return nil
	}
	return s.shard.verifier.Roster().Operators[s.seat].Relays
}

// address returns where a route to the server leads.
func (s *server) address(r route) (addr string, isRelay bool) {
	if s.seat == noSeat {
		return s.addr, false
	}
	if addr, ok := r.relay(s.relays()); ok {
		return addr, true
	}
	return s.shard.verifier.Roster().Operators[s.seat].Addrs[s.shard.number], false
}

// isRelay reports whether a connection of the server's is to a relay.
func (s *server) isRelay(conn transport.Conn) bool {
	return s.seat != noSeat && conn.Remote().Warrant != nil
}

// leaveRelayFor hangs up on a relay that has refused a request as not ready, so that the next connection takes another route.
// The relay may be catching up, or cut off from an operator who is well.
func (s *server) leaveRelayFor(reason wire.Reason) {
	if conn, _ := s.state(); reason == wire.NotReady && conn != nil && s.isRelay(conn) {
		conn.Close()
	}
}

// returnToRelay closes a connection to an operator if one of its relays answers. Otherwise every failure of a relay, and every
// restart of the operator behind it, would leave more of the long-lived clients on the operator's link for good.
func (s *server) returnToRelay(toOperator transport.Conn) {
	if conn, err := s.connectBy(s.shard.ctx, randomRoute()); err == nil {
		conn.Close()
		toOperator.Close()
	}
}

// itself returns the way to the seat's operator, for questions that a relay would answer about its own state, or has failed to answer.
func (s *server) itself() *server {
	if len(s.relays()) == 0 {
		return s
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.bypass == nil {
		s.bypass = newServer(s.shard, s.seat, "")
		s.bypass.direct = true
	}
	return s.bypass
}

// callSeat is call for a request that a relay may answer for its operator. If the relay fails to, the operator is asked. It also returns
// the way by which the reply came.
func callSeat[Reply wire.Message](ctx context.Context, s *server, request func(id uint64) wire.Message) (Reply, *server, error) {
	reply, err := call[Reply](ctx, s, request)
	if err != nil && ctx.Err() == nil && s.itself() != s {
		s = s.itself()
		reply, err = call[Reply](ctx, s, request)
	}
	return reply, s, err
}

// ways returns the server, and its bypass if it has one.
func (s *server) ways() []*server {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.bypass == nil {
		return []*server{s}
	}
	return []*server{s, s.bypass}
}
