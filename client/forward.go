package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/forwarding"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/seal"
)

// A forwarder is the forwarding.Forwarder of a Client.
type forwarder struct{ *Client }

func init() {
	forwarding.Through = func(c any) forwarding.Forwarder { return forwarder{c.(*Client)} }
}

// Forward gives each envelope a connection of its own, as a one-shot claim has, since an outcome names a slot and not an envelope.
func (c forwarder) Forward(ctx context.Context, shard, seat int, envelope seal.Envelope) (forwarding.Reply, error) {
	if uint(shard) >= uint(len(c.shards)) || uint(seat) >= uint(c.verifier.Size()) {
		return forwarding.Reply{}, &RefusedError{Reason: fmt.Errorf("there is no seat %d in shard %d", seat, shard)}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.ctx, cancel)()

	s := c.shards[shard].operators[seat]
	conn, err := s.dialAlone(ctx)
	if err != nil {
		return forwarding.Reply{}, unavailable(err)
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	conn.Send(&wire.Submit{Envelopes: [][]byte{envelope}})
	for {
		m, err := conn.Recv()
		if err != nil {
			return forwarding.Reply{}, &UnknownError{Reasons: []error{errHungUp}}
		}
		switch m := m.(type) {
		case *wire.Rosters:
			if err := s.followCopies(m.Changes); err != nil {
				return forwarding.Reply{}, undetermined("the seat's changes of roster do not verify", err)
			}
		case *wire.Full:
			return forwarding.Reply{}, &RefusedError{ErrOverloaded, max(m.RetryAfter(), retrySoon)}
		case *wire.Refusal:
			s.leaveRelayFor(m.Reason)
			refusal := &RefusedError{Reason: m.Reason.Err()}
			if m.Reason.Temporary() {
				refusal.RetryAfter = retryTime(m)
			}
			return forwarding.Reply{}, refusal
		case *wire.Outcome:
			if err := s.verify(ctx, func() error { return c.verifier.Certified(m.Certified) }); err != nil {
				return forwarding.Reply{}, undetermined("the seat's certificate does not verify", err)
			}
			return forwarding.Reply{Certified: m.Certified, Bundled: m.Bundled}, nil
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

// Checkpoint looks nobody's name up only if the shard's proof is getting old, so a crowd of callers costs one lookup in some seconds.
func (c forwarder) Checkpoint(ctx context.Context, shard int) (*cert.CertifiedCheckpoint, error) {
	sh := c.shards[shard]
	atTheBell := !sh.isOpen() && sh.untilBell() < proofLife // Callers wait for the first checkpoint that shows the opening.
	if p := sh.proof.Load(); p.lifeLeft(c.verifier.Roster(), time.Now()) >= proofLife/2 && !atTheBell {
		return p.checkpoint, nil
	}
	overdue := func(cause error) error { return unavailable(cause) }
	return wait(ctx, overdue, func(done func(*cert.CertifiedCheckpoint, error)) func(error) {
		sh.reads.begin(&lookup{hash: sh.nobodysName(), isProof: true, done: func(result *Result, err error) {
			if err != nil {
				done(nil, err)
				return
			}
			done(result.answer.Checkpoint, nil)
		}})
		return func(error) {} // The lookup may go on, and leaves its proof for the next caller.
	})
}

func (c forwarder) NearestSeat(shard int) int {
	nearest, shortest := rand.IntN(int(c.verifier.Size())), time.Hour
	for seat, s := range c.shards[shard].operators {
		if roundTrip, connected := s.distance(); connected && roundTrip < shortest {
			nearest, shortest = seat, roundTrip
		}
	}
	return nearest
}
