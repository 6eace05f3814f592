package client

import (
	"context"
	"errors"
	"fmt"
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
// A claim is sealed before it is sent. A later version is a claim if the one before it is a release, which the record itself does
// not show, so Save first looks the name up. It never does that for version 1. SaveAfter needs no lookup.
//
// A nil error means that the record is its version of the name, for good. The record may have been saved long ago, and
// the name may have later versions. An error is a *LostError, a *RefusedError or an *UnknownError.
func (c *Client) Save(ctx context.Context, r *record.Record) (*Outcome, error) {
	return c.SaveAfter(ctx, nil, r)
}

// SaveAfter is Save for a caller that has the record which r follows. That saves the time of a lookup, and keeps the operators
// from learning beforehand that a released name is wanted. If prev is nil or is another record, it is ignored.
func (c *Client) SaveAfter(ctx context.Context, prev, r *record.Record) (*Outcome, error) {
	if r.Name == record.RosterName {
		return c.saveRoster(ctx, r, false)
	}
	if err := c.permitCall(ctx, r); err != nil {
		return nil, err
	}
	return c.submit(ctx, prev, r, true)
}

// Submit is Save for a caller that has its own way to deal with overload. It gives up as soon as more seats than can lie have
// said that they are overloaded.
func (c *Client) Submit(ctx context.Context, r *record.Record) (*Outcome, error) {
	return c.SubmitAfter(ctx, nil, r)
}

// SubmitAfter is Submit for a caller that has the record which r follows. See SaveAfter.
func (c *Client) SubmitAfter(ctx context.Context, prev, r *record.Record) (*Outcome, error) {
	return c.submit(ctx, prev, r, false)
}

// SubmitAsync is Submit without the wait. It calls done once, perhaps before it returns; done must not block.
func (c *Client) SubmitAsync(r *record.Record, deadline time.Time, done func(*Outcome, error)) {
	c.SubmitAfterAsync(nil, r, deadline, done)
}

// SubmitAfterAsync is SubmitAfter without the wait. See SubmitAsync.
func (c *Client) SubmitAfterAsync(prev, r *record.Record, deadline time.Time, done func(*Outcome, error)) {
	if claim, known := isClaim(prev, r); known {
		c.deliverAsync(r, claim, deadline, done)
		return
	}
	c.inBackground(deadline, done, errClosed, func(ctx context.Context) (*Outcome, error) { return c.Submit(ctx, r) })
}

// Update is Submit. Only a lookup or the record before can show that r is no claim, which would have to be sealed. See SubmitAfter.
func (c *Client) Update(ctx context.Context, r *record.Record) (*Outcome, error) {
	return c.Submit(ctx, r)
}

func (c *Client) deliverAsync(r *record.Record, isClaim bool, deadline time.Time, done func(*Outcome, error)) {
	decided := func(shown *cert.Certified, err error) {
		switch {
		case err != nil:
			done(nil, err)
		case shown.Record.Version == r.Version:
			done(verdict(r, shown))
		default:
			closed := &UnknownError{Reasons: []error{ErrClosed}}
			c.inBackground(deadline, done, closed, func(ctx context.Context) (*Outcome, error) { return c.judge(ctx, r, shown) })
		}
	}
	c.shardOf(r.Slot().Name).writes.begin(&write{record: r, delivery: delivery{isClaim: isClaim}, deadline: deadline, done: decided})
}

// inBackground hands done the result of a call that blocks, or else ifClosed.
func (c *Client) inBackground(deadline time.Time, done func(*Outcome, error), ifClosed error, call func(context.Context) (*Outcome, error)) {
	started := c.spawn(func() {
		ctx := context.Background() // Close ends every wait by itself, and says so in the error
		if !deadline.IsZero() {
			var cancel context.CancelFunc
			ctx, cancel = context.WithDeadline(ctx, deadline)
			defer cancel()
		}
		done(call(ctx))
	})
	if !started {
		done(nil, ifClosed)
	}
}

// isClaim reports whether r is a claim, if that is known from r itself or from prev, which may be nil or any record at all.
func isClaim(prev, r *record.Record) (claim, known bool) {
	switch {
	case r.Name == record.RosterName || r.Released():
		return false, true
	case r.Version == 1:
		return true, true
	case prev != nil && prev.Digest() == r.Prev && prev.Intact() == nil: // A caller may have written an owner into a release.
		return prev.Free(), true
	}
	return false, false
}

func (c *Client) submit(ctx context.Context, prev, r *record.Record, patient bool) (*Outcome, error) {
	if claim, known := isClaim(prev, r); claim || !known {
		var cancel context.CancelFunc
		ctx, cancel = c.shardOf(r.Slot().Name).throughDraw(ctx)
		defer cancel()
	}
	shown, err := c.decide(ctx, prev, r, patient)
	if err != nil {
		return nil, err
	}
	// The history that judge may need is served only from checkpoints, which can be slow to come while operators restart.
	for attempt := 0; ; attempt++ {
		outcome, err := c.judge(ctx, r, shown)
		again := patient && RetryAfter(err) > 0 && c.pauseAfter(ctx, attempt, err)
		if !again {
			return outcome, err
		}
		if err == errRetired {
			if shown, err = c.decideAgain(ctx, prev, r); err != nil {
				return nil, err
			}
		}
	}
}

// decideAgain is decide for a record whose first certificate no longer stands. The record may have left, so it cannot be refused now.
func (c *Client) decideAgain(ctx context.Context, prev, r *record.Record) (*cert.Certified, error) {
	shown, err := c.decide(ctx, prev, r, true)
	if _, refused := errors.AsType[*RefusedError](err); refused {
		return nil, undetermined("its certificate has a retired key, and no other could be had", err)
	}
	return shown, err
}

// decide returns a verified certificate of r's version of the name, or of a later version. It sends r unless it finds that the
// version is taken. The certificate may be of any age: nothing follows from when or how it came. An error is a *RefusedError
// or an *UnknownError. All the rules for writing are built on decide, and on nothing below it.
func (c *Client) decide(ctx context.Context, prev, r *record.Record, patient bool) (*cert.Certified, error) {
	if claim, known := isClaim(prev, r); known {
		return c.deliver(ctx, r, claim, patient)
	}
	lookup := c.Lookup
	if patient {
		lookup = c.lookupPatiently
	}
	now, err := lookup(ctx, r.Name)
	switch {
	case err != nil:
		return nil, err
	case now.Record == nil || now.Record.Version < r.Version-1:
		return nil, &RefusedError{ErrFutureVersion, retrySoon}
	case now.Record.Version >= r.Version:
		return now.Certified(), nil
	case now.Record.Digest() != r.Prev:
		return nil, &RefusedError{Reason: record.ErrWrongParent}
	}
	return c.deliver(ctx, r, now.Record.Free(), patient)
}

// deliver hands a record to its shard's seats, and waits. A patient caller also waits for room among this Client's own writes.
func (c *Client) deliver(ctx context.Context, r *record.Record, isClaim, patient bool) (*cert.Certified, error) {
	if err := ctx.Err(); err != nil {
		return nil, &RefusedError{Reason: err}
	}
	ws := c.shardOf(r.Slot().Name).writes
	unknown := func(cause error) error { return &UnknownError{Reasons: []error{cause}} }
	for attempt := 0; ; attempt++ {
		shown, err := wait(ctx, unknown, func(done func(*cert.Certified, error)) func(error) {
			w := &write{record: r, delivery: delivery{isClaim: isClaim}, patient: patient, done: done}
			ws.begin(w)
			return func(cause error) { ws.locked(func(then *callbacks) { ws.giveUp(w, cause, then) }) }
		})
		again := patient && err == errFull && c.pauseAfter(ctx, attempt, err)
		if !again {
			return shown, err
		}
	}
}

// judge says whether r was saved, given what decide has shown. If that is a later version, judge first follows the hash
// links back to the version that r competed for.
func (c *Client) judge(ctx context.Context, r *record.Record, shown *cert.Certified) (*Outcome, error) {
	if shown.Record.Version == r.Version {
		return verdict(r, shown)
	}
	certified, err := c.linkBack(ctx, shown, r.Version)
	if !c.stands(shown) { // The walk may have been the first thing to reach an honest server.
		return nil, errRetired
	}
	if err != nil {
		return nil, undetermined(fmt.Sprintf("the name is at version %d or later, and version %d could not be read", shown.Record.Version, r.Version), err)
	}
	return verdict(r, certified)
}

// verdict compares r with the certified record of its slot.
func verdict(r *record.Record, certified *cert.Certified) (*Outcome, error) {
	if !certified.Record.SameContent(&r.Content) {
		return nil, &LostError{Certified: certified, Loser: r}
	}
	return &Outcome{Certified: certified}, nil
}

type beforeSendKey struct{}

// WithBeforeSend returns a context under which each record of a name that Claim, Reclaim, Set, Transfer, Release, Save or SaveAfter
// is about to send is first shown to store. It is Config.BeforeSend for one call, so that many writers can share a Client.
func WithBeforeSend(ctx context.Context, store func(*record.Record) error) context.Context {
	return context.WithValue(ctx, beforeSendKey{}, store)
}

// permitCall shows a record to the function of WithBeforeSend, and then to Config.BeforeSend.
func (c *Client) permitCall(ctx context.Context, r *record.Record) error {
	if store, ok := ctx.Value(beforeSendKey{}).(func(*record.Record) error); ok {
		if err := store(r); err != nil {
			return &RefusedError{Reason: err}
		}
	}
	return c.permit(r)
}

// permit shows a record to Config.BeforeSend.
func (c *Client) permit(r *record.Record) error {
	if c.beforeSend == nil {
		return nil
	}
	if err := c.beforeSend(r); err != nil {
		return &RefusedError{Reason: err}
	}
	return nil
}

// pauseAfter waits before the next attempt at what failed with err, and reports whether there is still time for one.
func (c *Client) pauseAfter(ctx context.Context, attempt int, err error) bool {
	return c.sleep(ctx, max(RetryAfter(err), backOff(attempt))) == nil
}
