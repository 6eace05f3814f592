package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/record"
)

// An Outcome shows that a write is saved. A write that is not saved has an error instead.
type Outcome struct {
	// Certified is the record that holds the write, with what certifies it.
	Certified *cert.Certified
	// Unchanged is set if the name was already as the caller asked, so that no new version was needed.
	Unchanged bool
}

// Save sends a record that has been signed elsewhere, and waits for its certificate for as long as ctx allows. While the
// operators are overloaded, Save waits and sends the record again.
//
// A nil error means that the record is its version of the name, for good. The record may have been saved long ago, and
// the name may have later versions. An error is a *LostError, a *RefusedError or an *UnknownError.
func (c *Client) Save(ctx context.Context, r *record.Record) (*Outcome, error) {
	submit := c.Submit
	if r.Name == record.RosterName {
		submit = c.ChangeRoster
	}
	return persist(ctx, c, r, submit)
}

// Submit is a single attempt at Save, for a caller that has its own way to deal with overload.
func (c *Client) Submit(ctx context.Context, r *record.Record) (*Outcome, error) {
	shown, err := c.decide(ctx, r)
	if err != nil {
		return nil, err
	}
	return c.judge(ctx, r, shown)
}

// SubmitAsync is Submit without the wait. It calls done once, perhaps before it returns; done must not block.
func (c *Client) SubmitAsync(r *record.Record, deadline time.Time, done func(*Outcome, error)) {
	decided := func(shown *cert.Certified, err error) {
		switch {
		case err != nil:
			done(nil, err)
		case shown.Record.Version == r.Version:
			done(verdict(r, shown))
		default:
			c.judgeAsync(r, shown, deadline, done)
		}
	}
	c.shardOf(r.Slot().Name).writes.begin(&write{record: r, deadline: deadline, done: decided})
}

func (c *Client) judgeAsync(r *record.Record, shown *cert.Certified, deadline time.Time, done func(*Outcome, error)) {
	started := c.spawn(func() {
		ctx := c.ctx
		if !deadline.IsZero() {
			var cancel context.CancelFunc
			ctx, cancel = context.WithDeadline(ctx, deadline)
			defer cancel()
		}
		done(c.judge(ctx, r, shown))
	})
	if !started {
		done(nil, &UnknownError{Reasons: []error{ErrClosed}})
	}
}

// decide sends a record, and returns a verified certificate of the record's version of the name, or of a later version.
// The certificate may be of any age: nothing follows from when or how it came. An error is a *RefusedError or an
// *UnknownError. All the rules for writing are built on decide, and on nothing below it.
func (c *Client) decide(ctx context.Context, r *record.Record) (*cert.Certified, error) {
	if err := ctx.Err(); err != nil {
		return nil, &RefusedError{Reason: err}
	}
	return wait(ctx, func(done func(*cert.Certified, error)) func(error) {
		w, ws := &write{record: r, done: done}, c.shardOf(r.Slot().Name).writes
		ws.begin(w)
		return func(cause error) { ws.locked(func(then *callbacks) { ws.giveUp(w, cause, then) }) }
	})
}

// judge says whether r was saved, given what decide has shown. If that is a later version, judge first follows the hash
// links back to the version that r competed for.
func (c *Client) judge(ctx context.Context, r *record.Record, shown *cert.Certified) (*Outcome, error) {
	if shown.Record.Version == r.Version {
		return verdict(r, shown)
	}
	certified, err := c.linkBack(ctx, shown, r.Version)
	if err != nil {
		return nil, undetermined(fmt.Sprintf("the name is at version %d or later, and version %d could not be read", shown.Record.Version, r.Version), err)
	}
	return verdict(r, certified)
}

// verdict compares r with the certified record of its slot. The signatures do not count, because those who share a name
// may have sent the same content with another choice of keys.
func verdict(r *record.Record, certified *cert.Certified) (*Outcome, error) {
	if won := certified.Record; won.Prev != r.Prev || !holds(won, r.Owner, r.Data) {
		return nil, &LostError{Certified: certified}
	}
	return &Outcome{Certified: certified}, nil
}

func holds(r *record.Record, owner record.Owner, data []byte) bool {
	return r.Owner.Equal(owner) && bytes.Equal(r.Data, data)
}

// persist hands r to Config.BeforeSend, and then calls send until the operators are no longer overloaded or ctx ends.
func persist[T any](ctx context.Context, c *Client, r *record.Record, send func(context.Context, *record.Record) (T, error)) (none T, err error) {
	if c.beforeSend != nil {
		if err := c.beforeSend(r); err != nil {
			return none, &RefusedError{Reason: err}
		}
	}
	var unknown error // of the last attempt in which the record left
	for attempt := 0; ; attempt++ {
		result, err := send(ctx, r)
		if errors.Is(err, ErrOutcomeUnknown) {
			unknown = err
		}
		// Operators that were overloaded a moment ago may be too busy to hear each other, and then seem to be unavailable.
		if errors.Is(err, ErrOverloaded) || attempt > 0 && errors.Is(err, ErrUnavailable) {
			inTime := c.backOff(ctx, attempt, err)
			if inTime {
				continue
			}
		}
		// If the record left in an earlier attempt it may still be saved, even though this attempt was turned away.
		if refused, ok := errors.AsType[*RefusedError](err); ok && refused.Temporary() && unknown != nil {
			return none, unknown
		}
		return result, err
	}
}

// The wait between two attempts doubles from firstBackOff, unless a server has named a longer one.
const (
	firstBackOff = 100 * time.Millisecond
	maxDoublings = 4
)

// backOff waits before the next attempt at what failed with err, and reports whether there is still time for one. A
// random part keeps a crowd that was refused together from coming back together.
func (c *Client) backOff(ctx context.Context, attempt int, err error) bool {
	pause := max(RetryAfter(err), firstBackOff<<min(attempt, maxDoublings))
	return c.sleep(ctx, pause+rand.N(pause/2)) == nil
}
