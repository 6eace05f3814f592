package write

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client/internal/fault"
	"github.com/ark-registry/ark/client/internal/limits"
	"github.com/ark-registry/ark/client/internal/send"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// SaveAfter is Save for a caller that has the record which r follows.
func (wr *Writer) SaveAfter(ctx context.Context, prev, r *record.Record) (*Outcome, error) {
	if r.Name == record.RosterName {
		return wr.saveRoster(ctx, r, waiver{})
	}
	if err := wr.permitCall(r); err != nil {
		return nil, err
	}
	return wr.submit(ctx, prev, r, true)
}

// SubmitAfter is Submit for a caller that has the record which r follows.
func (wr *Writer) SubmitAfter(ctx context.Context, prev, r *record.Record) (*Outcome, error) {
	return wr.submit(ctx, prev, r, false)
}

// SubmitAfterAsync is SubmitAfter without the wait.
func (wr *Writer) SubmitAfterAsync(prev, r *record.Record, deadline time.Time, done func(*Outcome, error)) {
	if claim, known := isClaim(prev, r); known {
		wr.deliverAsync(undated(r), claim, deadline, done)
		return
	}
	wr.inBackground(deadline, done, fault.RefusedClosed, func(ctx context.Context) (*Outcome, error) { return wr.SubmitAfter(ctx, nil, r) })
}

func (wr *Writer) deliverAsync(r *record.Record, isClaim bool, deadline time.Time, finish func(*Outcome, error)) {
	loss := wr.watchLoss(r)
	done := func(outcome *Outcome, err error) {
		loss.Close()
		finish(outcome, err)
	}
	decided := func(shown *cert.Certified, err error) {
		switch {
		case err != nil:
			done(nil, err)
		case isVerdict(r, shown):
			done(verdict(r, shown))
		default:
			closed := &fault.UnknownError{Reasons: []error{fault.ErrClosed}}
			wr.inBackground(deadline, done, closed, func(ctx context.Context) (*Outcome, error) { return wr.judge(ctx, r, shown, loss) })
		}
	}
	wr.sender.DeliverAsync(r, isClaim, deadline, decided)
}

// inBackground hands done the result of a call that blocks, or else ifClosed.
func (wr *Writer) inBackground(deadline time.Time, done func(*Outcome, error), ifClosed error, call func(context.Context) (*Outcome, error)) {
	started := wr.Spawn(func() {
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

// undated returns a record in the form that operators take. A release that was certified before carries the date that
// they gave it, which must be removed.
func undated(r *record.Record) *record.Record {
	if r.Released() {
		return r.AsSigned()
	}
	return r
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

func (wr *Writer) submit(ctx context.Context, prev, r *record.Record, patient bool) (*Outcome, error) {
	if claim, known := isClaim(prev, r); claim || !known || r.Name == record.RosterName { // A change of roster waits for a window's end too.
		var cancel context.CancelFunc
		ctx, cancel = wr.sender.ThroughDraw(ctx, r.Slot().Name)
		defer cancel()
	}
	loss := wr.watchLoss(r)
	defer loss.Close()
	shown, err := wr.decide(ctx, prev, r, patient)
	if err != nil {
		return nil, err
	}
	// The history that judge needs may have to wait for a checkpoint, which can be slow to come while operators restart.
	for attempt := 0; ; attempt++ {
		outcome, err := wr.judge(ctx, r, shown, loss)
		again := patient && fault.RetryAfter(err) > 0 && wr.PauseAfter(ctx, attempt, err)
		if !again {
			return outcome, err
		}
		if err == fault.UnknownRetired {
			if shown, err = wr.decideAgain(ctx, prev, r); err != nil {
				return nil, err
			}
		}
	}
}

// decideAgain is decide for a record whose first certificate no longer stands. The record may have left, so it cannot be refused now.
func (wr *Writer) decideAgain(ctx context.Context, prev, r *record.Record) (*cert.Certified, error) {
	shown, err := wr.decide(ctx, prev, r, true)
	if _, refused := errors.AsType[*fault.RefusedError](err); refused {
		return nil, fault.Undetermined("its certificate has a retired key, and no other could be had", err)
	}
	return shown, err
}

// decide returns a verified certificate of r's version of the name, or of a later version. It sends r unless it finds that the
// version is taken. The certificate may be of any age: nothing follows from when or how it came. An error is a *RefusedError
// or an *UnknownError. All the rules for writing are built on decide, and on nothing below it.
func (wr *Writer) decide(ctx context.Context, prev, r *record.Record, patient bool) (*cert.Certified, error) {
	if claim, known := isClaim(prev, r); claim && patient {
		return wr.deliverClaim(ctx, r)
	} else if known {
		return wr.deliver(ctx, r, claim, patient)
	}
	lookup := wr.reader.Lookup
	if patient {
		lookup = wr.reader.LookupPatiently
	}
	now, err := lookup(ctx, r.Name)
	switch {
	case err != nil:
		return nil, err
	case now.Record == nil || now.Record.Version < r.Version-1:
		return nil, &fault.RefusedError{Reason: fault.ErrFutureVersion, RetryAfter: limits.RetrySoon}
	case now.Record.Version >= r.Version:
		return now.Certified(), nil
	case now.Record.Digest() != r.Prev:
		return nil, &fault.RefusedError{Reason: record.ErrWrongParent}
	}
	return wr.deliver(ctx, r, now.Record.Free(), patient)
}

// deliver sends a record. A quorum of seats may say that they know no version before it, although that version is
// certified: they are asked one after another, and each may just have restarted and be executing its log again. So for
// a patient caller, deliver gives up only if a fresh lookup agrees that the version is missing.
func (wr *Writer) deliver(ctx context.Context, r *record.Record, isClaim, patient bool) (*cert.Certified, error) {
	for attempt := 0; ; attempt++ {
		shown, err := wr.sender.Deliver(ctx, undated(r), isClaim, patient)
		// Operators do not say what is wrong with a sealed claim.
		if errors.Is(err, wire.Void.Err()) && !errors.Is(err, fault.ErrOutcomeUnknown) {
			if why := wr.Verifier.Roster().Rules.TakesClaim(&r.Content); why != nil {
				return nil, &fault.RefusedError{Reason: why}
			}
		}
		if _, refused := errors.AsType[*fault.RefusedError](err); refused && attempt > 0 {
			return nil, fault.Undetermined("it has been sent once, and could not be sent again", err)
		}
		if shown != nil && isClaim {
			wr.reader.NoteClaimed(shown.Record.Slot().Name)
		}
		unknown, isUnknown := errors.AsType[*fault.UnknownError](err)
		// A lookup for a first version would give its name away, and a change of roster waits until the one before is in force.
		if !patient || !isUnknown || unknown.Reasons[0] != fault.ErrFutureVersion || r.Version == 1 || r.Name == record.RosterName {
			return shown, err
		}
		switch now, unread := wr.reader.LookupPatiently(ctx, r.Name); {
		case unread != nil || now.Record == nil:
			return nil, err
		case now.Record.Version >= r.Version:
			return now.Certified(), nil
		case now.Record.Digest() != r.Prev || !wr.PauseAfter(ctx, attempt, err):
			return nil, err
		}
	}
}

// judge says whether r was saved, given what decide has shown. If that is a later version, judge first follows the hash
// links back to the version that r competed for.
func (wr *Writer) judge(ctx context.Context, r *record.Record, shown *cert.Certified, loss *send.LossWatch) (*Outcome, error) {
	if isVerdict(r, shown) {
		return verdict(r, shown)
	} else if mayMove(r) {
		return wr.concludeSigned(ctx, r, shown, loss)
	}
	certified, err := wr.reader.LinkBack(ctx, shown, r.Version)
	if !wr.Stands(shown) { // The walk may have been the first thing to reach an honest server.
		return nil, fault.UnknownRetired
	}
	if err != nil {
		return nil, fault.Undetermined(fmt.Sprintf("the name is at version %d or later, and version %d could not be read", shown.Record.Version, r.Version), err)
	}
	return verdict(r, certified)
}

// mayMove reports whether r is a claim that operators may place after a release, and so give a later version than it
// states.
func mayMove(r *record.Record) bool { return r.Version == 1 && r.Since != 0 }

// watchLoss starts to listen for a proof that r has lost. It returns nil if none is needed, because a rival's
// certificate would be enough.
func (wr *Writer) watchLoss(r *record.Record) *send.LossWatch {
	if !mayMove(r) {
		return nil
	}
	return wr.sender.WatchLoss(r)
}

// isVerdict reports whether a certificate of any age shows what has become of r.
func isVerdict(r *record.Record, shown *cert.Certified) bool {
	if mayMove(r) {
		return shown.Record.SameContent(&r.Content)
	}
	return shown.Record.Version == r.Version
}

// verdict compares r with the certified record of its slot.
func verdict(r *record.Record, certified *cert.Certified) (*Outcome, error) {
	if !certified.Record.SameContent(&r.Content) {
		return nil, &fault.LostError{Certified: certified, Loser: r}
	}
	return &Outcome{Certified: certified}, nil
}
