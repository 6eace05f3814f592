package send

import (
	"context"

	"github.com/ark-registry/ark/client/internal/async"
	"github.com/ark-registry/ark/client/internal/fault"
	"github.com/ark-registry/ark/client/internal/limits"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A caller who is told "refused" takes it that nothing was written. But a seat can pass a write on and still call it
// invalid, and so can a thief with a relay's key. So a write is refused only if five operators say so over their own
// keys, or if this Client finds the fault itself.

// A verdict gathers what has been said against one write.
type verdict struct {
	operators map[wire.Reason]roster.Set // those who have themselves called it invalid
	appealed  roster.Set                 // the seats whose operators have been sent it past their relays
	examining bool                       // this Client is looking for the fault
}

// condemn notes that an operator has itself called a write invalid. Honest operators all judge that alike, so the write
// ends once one of those who agree must be honest.
func (ws *writes) condemn(w *write, seat int, reason wire.Reason, then *async.Callbacks) {
	if w.verdict.operators == nil {
		w.verdict.operators = map[wire.Reason]roster.Set{}
	}
	agreeing := w.verdict.operators[reason].With(seat)
	if w.verdict.operators[reason] = agreeing; agreeing.Len() >= w.size.OneHonest() {
		ws.end(w, nil, &fault.RefusedError{Reason: reason.Err()}, then)
	}
}

// examine follows up a reason that five seats have given, some of them through relays. It first looks for the fault
// itself, since the operators' own ports may be closed to clients, and their links are scarce.
func (ws *writes) examine(w *write, reason wire.Reason) {
	if w.verdict.examining {
		return
	}
	w.verdict.examining = ws.Spawn(func() {
		ctx, cancel := context.WithTimeout(ws.Ctx, limits.HoldLimit)
		defer cancel()
		found := ws.findFault(ctx, w.record)
		ws.locked(func(then *async.Callbacks) {
			if w.verdict.examining = false; found != nil {
				ws.end(w, nil, &fault.RefusedError{Reason: found}, then)
			} else if !w.ended {
				ws.appeal(w, reason)
			}
		})
	})
}

// findFault returns why a record can never be certified, or nil if this Client cannot show that.
func (ws *writes) findFault(ctx context.Context, r *record.Record) error {
	if _, err := record.Parse(r.Bytes()); err != nil {
		return err
	}
	if r.Version == 1 {
		return r.Authorised(ws.Verifier.ID(), nil)
	}
	now, err := ws.sender.reader.LookupPrivately(ctx, r.Name)
	if err != nil || now.Record == nil || now.Record.Version != r.Version-1 {
		return nil
	}
	return r.Authorised(ws.Verifier.ID(), now.Record)
}

// appeal sends a write to the operators whose relays have given a reason.
func (ws *writes) appeal(w *write, reason wire.Reason) {
	out := &wire.Submit{Patient: true}
	w.addTo(out)
	for seat, m := range w.refusals {
		if m.Reason != reason || (w.verdict.appealed | w.verdict.operators[reason]).Has(seat) {
			continue
		}
		w.verdict.appealed = w.verdict.appealed.With(seat)
		ws.Spawn(func() {
			if s := ws.Operators[seat].Itself(); s.Await(ws.Ctx) == nil {
				s.MarkUsed()
				s.Send(out)
			}
			// The operator may be busy or away, so it is asked again if its relay goes on refusing.
			ws.Sleep(ws.Ctx, limits.CallTimeout)
			ws.locked(func(*async.Callbacks) { w.verdict.appealed = w.verdict.appealed.Without(seat) })
		})
	}
}
