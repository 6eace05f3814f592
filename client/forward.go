package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/seal"
)

// A Forwarded is one seat's reply to a claim that somebody else sealed.
type Forwarded struct {
	// Certified is verified, but only the claimant can tell whether it is of the name in the envelope.
	Certified *cert.Certified
	// Bundled is the seat's word that it sent the envelope to its peers itself.
	Bundled bool
}

// Forward hands one seat a claim that somebody else has sealed, and returns that seat's reply. It is for gateways. A seat may
// lie, and a gateway cannot read the claim to tell, so it is for the claimant to turn to other seats. An error is an
// *UnknownError, or a *RefusedError with the seat's own word.
//
// An outcome names a slot and not an envelope. So each envelope has a connection of its own, as a one-shot claim does.
func (c *Client) Forward(ctx context.Context, shard, seat int, envelope seal.Envelope) (Forwarded, error) {
	if uint(shard) >= uint(len(c.shards)) || uint(seat) >= uint(c.verifier.Size()) {
		return Forwarded{}, &RefusedError{Reason: fmt.Errorf("there is no seat %d in shard %d", seat, shard)}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.ctx, cancel)()

	s := c.shards[shard].operators[seat]
	conn, err := s.dialAlone(ctx)
	if err != nil {
		return Forwarded{}, unavailable(err)
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	conn.Send(&wire.Submit{Envelopes: [][]byte{envelope}})
	for {
		m, err := conn.Recv()
		if err != nil {
			return Forwarded{}, &UnknownError{Reasons: []error{errHungUp}}
		}
		switch m := m.(type) {
		case *wire.Rosters:
			if err := s.followCopies(m.Changes); err != nil {
				return Forwarded{}, undetermined("the seat's changes of roster do not verify", err)
			}
		case *wire.Full:
			return Forwarded{}, &RefusedError{ErrOverloaded, max(m.RetryAfter(), retrySoon)}
		case *wire.Refusal:
			s.leaveRelayFor(m.Reason)
			refusal := &RefusedError{Reason: m.Reason.Err()}
			if m.Reason.Temporary() {
				refusal.RetryAfter = retryTime(m)
			}
			return Forwarded{}, refusal
		case *wire.Outcome:
			if err := s.verify(ctx, func() error { return c.verifier.Certified(m.Certified) }); err != nil {
				return Forwarded{}, undetermined("the seat's certificate does not verify", err)
			}
			return Forwarded{m.Certified, m.Bundled}, nil
		}
	}
}

// dialAlone makes a connection to a seat that only its caller reads. It goes the way that the shared connection has found.
func (s *server) dialAlone(ctx context.Context) (transport.Conn, error) {
	if err := s.await(ctx); err != nil {
		return nil, err
	}
	s.used.Store(true)
	sh := s.shard
	addr, _ := s.address(sh.connector.routeTo(s))
	dialer := transport.Dialer{Registry: sh.verifier.ID(), TCP: sh.dialTCP}
	return dialer.DialSeat(ctx, addr, sh.number, sh.verifier.Roster().Operators[s.seat].Key)
}

// NearestSeat returns the nearest of a shard's seats that this Client is connected to, or any seat if there is none.
func (c *Client) NearestSeat(shard int) int {
	nearest, shortest := rand.IntN(int(c.verifier.Size())), time.Hour
	for seat, s := range c.shards[shard].operators {
		if roundTrip, connected := s.distance(); connected && roundTrip < shortest {
			nearest, shortest = seat, roundTrip
		}
	}
	return nearest
}
