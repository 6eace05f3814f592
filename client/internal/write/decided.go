package write

import (
	"context"
	"errors"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client/internal/fault"
	"github.com/ark-registry/ark/client/internal/limits"
	"github.com/ark-registry/ark/client/internal/send"
	"github.com/ark-registry/ark/record"
)

// A seat cannot see which name a sealed claim is for. It charges for each envelope, holds it until the draw, and refuses it if the registry
// is closed, even if the claim's version was decided long ago. This file finds such an outcome by reading the name.

// deliverClaim is deliver for a patient caller's claim.
func (wr *Writer) deliverClaim(ctx context.Context, r *record.Record) (*cert.Certified, error) {
	if wr.isRepeated && r.Version == 1 {
		if shown, err := wr.readOutcomePatiently(ctx, r); err != nil {
			return nil, fault.Undetermined("whether the name has been claimed could not be read", err)
		} else if shown != nil {
			return shown, nil
		}
	}
	shown, err := wr.deliver(ctx, r, true, true)
	if _, closed := errors.AsType[*fault.NotOpenError](err); closed || errors.Is(err, fault.ErrNoAllowance) {
		if decided, _ := wr.readOutcome(ctx, r); decided != nil {
			return decided, nil
		}
	}
	if _, tooDear := errors.AsType[*send.PriceError](err); tooDear && wr.isRepeated {
		return nil, fault.Undetermined("it may have been sent before, and the rules may change", err)
	}
	return shown, err
}

// readOutcome looks r's name up. It returns the certificate of the name's newest version, or nil if r can still win.
func (wr *Writer) readOutcome(ctx context.Context, r *record.Record) (*cert.Certified, error) {
	isUndecided := func(newest *record.Record) bool {
		return newest == nil || newest.Version < r.Version || r.Version == 1 && r.MayFollow(newest)
	}
	if newest, err := wr.newestPrivately(ctx, r.Name); isUndecided(newest) {
		return nil, err
	}
	now, err := wr.reader.Lookup(ctx, r.Name)
	if err != nil || isUndecided(now.Record) {
		return nil, err
	}
	return now.Certified(), nil
}

// readOutcomePatiently is readOutcome, tried again after each passing failure until ctx ends.
func (wr *Writer) readOutcomePatiently(ctx context.Context, r *record.Record) (*cert.Certified, error) {
	shown, err := wr.readOutcome(ctx, r)
	for attempt := 0; fault.RetryAfter(err) > 0 && wr.PauseAfter(ctx, attempt, err); attempt++ {
		shown, err = wr.readOutcome(ctx, r)
	}
	return shown, err
}

// isDrawing reports whether a claim of a name may have to wait for a draw.
func (wr *Writer) isDrawing(name record.NameHash) bool {
	rules := wr.Verifier.Roster().Rules
	return rules.DrawUntil != 0 && rules.DrawWait(wr.ShardOf(name).AgreedTime()) > 0
}

// decideFirst is decide for the version 1 with which every Claim begins. If the name has been released since, that
// record cannot win, and would wait out a draw's window in vain while rivals entered with the right one. So during
// draws the name is looked up while the claim is sent.
func (wr *Writer) decideFirst(ctx context.Context, first *record.Record) (*cert.Certified, error) {
	if first.Since != 0 {
		return wr.decide(ctx, nil, first, true)
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	released := make(chan *cert.Certified, 1)
	go func() {
		// A Client may first hear of the draws from the seats that it sends the claim to.
		for !wr.isDrawing(first.Slot().Name) {
			if wr.Sleep(ctx, limits.RetrySoon) != nil {
				return
			}
		}
		if now, _ := wr.readOutcomePatiently(ctx, first); now != nil && now.Record.Released() {
			released <- now
			stop()
		}
	}()
	shown, err := wr.decide(ctx, nil, first, true)
	select {
	case now := <-released:
		return now, nil
	default:
		return shown, err
	}
}
