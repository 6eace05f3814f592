package httpapi

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/forwarding"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

var (
	errOtherSeat = problem{http.StatusNotFound, "this mirror is not certified by that seat; /v1/mirrors lists those that are"}
	errCutOff    = errors.New("the mirror has lost its operator")
)

// ownSeat returns the seat that this mirror stands for, if it is certified.
func (a *api) ownSeat() (seat int, certified bool) {
	if a.seat == nil {
		return 0, false
	}
	return a.client.Verifier().Roster().Seat(a.seat.Warrant().Operator)
}

// An exchange carries one write from a relay to its operator, and the reply back.
type exchange struct {
	reply  chan wire.Message // the first Outcome or Refusal
	broken chan struct{}
	once   sync.Once
}

func (e *exchange) Send(m wire.Message) {
	switch m.(type) {
	case *wire.Outcome, *wire.Refusal:
		select {
		case e.reply <- m:
		default:
		}
	}
}

func (e *exchange) Close() error {
	e.once.Do(func() { close(e.broken) })
	return nil
}

// relay gives one write to this mirror's own seat, which counts it against the caller's address as it would a native client's.
// It returns what a Forwarder would.
func (a *api) relay(ctx context.Context, shard int, write *wire.Submit) (none forwarding.Reply, _ error) {
	e := &exchange{reply: make(chan wire.Message, 1), broken: make(chan struct{})}
	caller := a.seat.Shards[shard].JoinForRequest(e, sourceOf(ctx))
	defer caller.Leave()
	caller.Handle(write)

	var reply wire.Message
	select {
	case <-ctx.Done():
		return none, &client.UnknownError{Reasons: []error{ctx.Err()}}
	case <-e.broken:
		return none, &client.UnknownError{Reasons: []error{errCutOff}}
	case reply = <-e.reply:
	}
	if m, ok := reply.(*wire.Refusal); ok {
		if m.Reason == wire.OldRoster {
			a.catchUpWithRoster(ctx)
		}
		refusal := &client.RefusedError{Reason: m.Reason.Err()}
		if m.Reason.Temporary() {
			refusal.RetryAfter = time.Duration(max(m.RetryMS, 1)) * time.Millisecond
		}
		return none, refusal
	}
	outcome := reply.(*wire.Outcome)
	err := a.client.Verifier().Certified(outcome.Certified)
	if errors.Is(err, cert.ErrUnknownRoster) {
		a.catchUpWithRoster(ctx)
		err = a.client.Verifier().Certified(outcome.Certified)
	}
	if err != nil {
		return none, &client.UnknownError{Reasons: []error{err}}
	}
	return forwarding.Reply{Certified: outcome.Certified, Bundled: outcome.Bundled, Loss: outcome.Loss}, nil
}

// catchUpWithRoster has the mirror's client follow any change of roster that it has missed. It does so by a fresh
// lookup, which cannot verify without them. If that fails, the caller gets an error that makes it ask again.
func (a *api) catchUpWithRoster(ctx context.Context) {
	_, _ = a.client.Lookup(ctx, record.RosterName)
}
