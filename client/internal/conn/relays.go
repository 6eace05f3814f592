package conn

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
	// relayPatience is how long a relay has to take a TCP connection, and then to shake hands. It is far less than limits.ConnectTimeout,
	// so that a write still reaches an operator in time if every relay is silent.
	relayPatience = time.Second
	// A relay's handshake may exceed relayPatience by handshakeTrips times what the TCP connection took. Without that
	// margin, a Client whose own link or machine is slow would give up two handshakes that were nearly done, and then
	// burden the operator with a third.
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

// relays returns the addresses of the relays that may be dialled in place of the server. A sponsor uses none for the
// seats that list it: it proves its key to the operator itself, so that no relay can spend the sponsor's quota.
func (s *Server) relays() []string {
	if s.Seat == NoSeat || s.Direct || s.isSponsoring() {
		return nil
	}
	return s.Shard.Verifier.Roster().Operators[s.Seat].Relays
}

// address returns where a route to the server leads.
func (s *Server) address(r route) (addr string, isRelay bool) {
	if s.Seat == NoSeat {
		return s.Addr, false
	}
	if addr, ok := r.relay(s.relays()); ok {
		return addr, true
	}
	return s.Shard.Verifier.Roster().Operators[s.Seat].Addrs[s.Shard.Number], false
}

// isRelay reports whether a connection of the server's is to a relay.
func (s *Server) isRelay(conn transport.Conn) bool {
	return s.Seat != NoSeat && conn.Remote().Warrant != nil
}

// LeaveRelayFor hangs up on a relay that has refused a request as not ready, so that the next connection takes another route.
// The relay may be catching up, or cut off from an operator who is well.
func (s *Server) LeaveRelayFor(reason wire.Reason) {
	if conn, _ := s.State(); reason == wire.NotReady && conn != nil && s.isRelay(conn) {
		conn.Close()
	}
}

// returnToRelay closes a connection to an operator if one of its relays answers. Otherwise every failure of a relay, and every
// restart of the operator behind it, would leave more of the long-lived clients on the operator's link for good.
func (s *Server) returnToRelay(toOperator transport.Conn) {
	if conn, err := s.connectBy(s.Shard.Ctx, randomRoute()); err == nil {
		conn.Close()
		toOperator.Close()
	}
}

// Itself returns the Server that leads straight to the seat's operator, and not to a relay. It is for questions that a
// relay would answer about its own state, or has failed to answer.
func (s *Server) Itself() *Server {
	if len(s.relays()) == 0 {
		return s
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.bypass == nil {
		s.bypass = NewServer(s.Shard, s.Seat, "")
		s.bypass.Direct = true
	}
	return s.bypass
}

// CallSeat is Call for a request that a relay may answer for its operator. If the relay fails to, the operator is
// asked. It also returns the Server from which the reply came.
func CallSeat[Reply wire.Message](ctx context.Context, s *Server, request func(id uint64) wire.Message) (Reply, *Server, error) {
	reply, err := Call[Reply](ctx, s, request)
	if err != nil && ctx.Err() == nil && s.Itself() != s {
		s = s.Itself()
		reply, err = Call[Reply](ctx, s, request)
	}
	return reply, s, err
}

// ways returns the server, and its bypass if it has one.
func (s *Server) ways() []*Server {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.bypass == nil {
		return []*Server{s}
	}
	return []*Server{s, s.bypass}
}

// isSponsoring reports whether the server is a seat that lists this Client's key.
func (s *Server) isSponsoring() bool { return s.Seat != NoSeat && s.Shard.Sponsor.Seats.Has(s.Seat) }
