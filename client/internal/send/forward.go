package send

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/ark-registry/ark/client/internal/conn"
	"github.com/ark-registry/ark/client/internal/fault"
	"github.com/ark-registry/ark/client/internal/limits"
	"github.com/ark-registry/ark/internal/forwarding"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

// Forward implements forwarding.Forwarder. It gives each envelope a connection of its own, since an outcome names a
// slot and not an envelope, and could not otherwise be matched to its caller.
func (sn *Sender) Forward(ctx context.Context, shard, seat int, envelope seal.Envelope, holders roster.Set) (forwarding.Reply, error) {
	if uint(shard) >= uint(len(sn.Shards)) || uint(seat) >= uint(sn.Verifier.Size()) {
		return forwarding.Reply{}, &fault.RefusedError{Reason: fmt.Errorf("there is no seat %d in shard %d", seat, shard)}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(sn.Ctx, cancel)()

	s := sn.Shards[shard].Operators[seat]
	link, err := s.DialAlone(ctx)
	if err != nil {
		return forwarding.Reply{}, fault.Unavailable(err)
	}
	context.AfterFunc(ctx, func() { link.Close() })
	link.Send(&wire.Submit{Envelopes: [][]byte{envelope}, Holders: holders})
	for {
		m, err := link.Recv()
		if err != nil {
			return forwarding.Reply{}, &fault.UnknownError{Reasons: []error{conn.ErrHungUp}}
		}
		switch m := m.(type) {
		case *wire.Rosters:
			if err := sn.Follower.Take(m); err != nil {
				return forwarding.Reply{}, fault.Undetermined("the seat's changes of roster do not verify", err)
			}
		case *wire.Full:
			return forwarding.Reply{}, &fault.RefusedError{Reason: fault.ErrOverloaded, RetryAfter: max(m.RetryAfter(), limits.RetrySoon)}
		case *wire.Refusal:
			s.LeaveRelayFor(m.Reason)
			refusal := &fault.RefusedError{Reason: m.Reason.Err()}
			if m.Reason.Temporary() {
				refusal.RetryAfter = fault.RetryTime(m)
			}
			return forwarding.Reply{Interval: time.Duration(min(m.IntervalUS, math.MaxUint32)) * time.Microsecond}, refusal
		case *wire.Outcome:
			if err := s.Verify(ctx, func() error { return sn.Verifier.Certified(m.Certified) }); err != nil {
				return forwarding.Reply{}, fault.Undetermined("the seat's certificate does not verify", err)
			}
			return forwarding.Reply{Certified: m.Certified, Bundled: m.Bundled, Loss: m.Loss}, nil
		}
	}
}

// NearestSeat implements forwarding.Forwarder.
func (sn *Sender) NearestSeat(shard int) int {
	nearest, shortest := rand.IntN(int(sn.Verifier.Size())), time.Hour
	for seat, s := range sn.Shards[shard].Operators {
		if roundTrip, connected := s.Distance(); connected && roundTrip < shortest {
			nearest, shortest = seat, roundTrip
		}
	}
	return nearest
}
