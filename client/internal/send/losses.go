package send

import (
	"context"
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

// A LossWatch waits for the proof that an outcome of a claim shows its name's newest record.
//
// It outlasts the claim's delivery. A liar could otherwise send an outcome with no proof just ahead of the honest one,
// and the loser would need a whole lookup after all.
type LossWatch struct {
	writes *writes
	claim  *record.Record

	// These are guarded by Sender.watching.
	write  *write // the last write that has carried the claim
	newest *cert.Certified
	under  *roster.Roster
	stop   context.CancelFunc // see Until
}

// WatchLoss starts to listen for a proof that a claim has lost. It must be called before the claim is delivered, and
// the caller must Close the result.
func (sn *Sender) WatchLoss(claim *record.Record) *LossWatch {
	ws := sn.writesOf(claim.Slot().Name)
	watch := &LossWatch{writes: ws, claim: claim}
	sn.watching.Lock()
	defer sn.watching.Unlock()
	ws.lossWatches.add(claim.Slot(), watch)
	return watch
}

// Close ends the watch, which may be nil.
func (lw *LossWatch) Close() {
	if lw == nil {
		return
	}
	lw.writes.sender.watching.Lock()
	defer lw.writes.sender.watching.Unlock()
	lw.writes.lossWatches.remove(lw.claim.Slot(), lw)
}

// Until returns a context that also ends when a proof comes.
func (lw *LossWatch) Until(ctx context.Context) (context.Context, context.CancelFunc) {
	lw.writes.sender.watching.Lock()
	defer lw.writes.sender.watching.Unlock()
	if ctx, lw.stop = context.WithCancel(ctx); lw.newest != nil {
		lw.stop()
	}
	return ctx, lw.stop
}

// Newest returns a record that was its name's newest at some moment since WatchLoss, as a fresh lookup would. It
// returns nil if no proof has come, or if the roster has changed since.
func (lw *LossWatch) Newest() *cert.Certified {
	lw.writes.sender.watching.Lock()
	defer lw.writes.sender.watching.Unlock()
	if lw.under != lw.writes.Verifier.Roster() {
		return nil
	}
	return lw.newest
}

// followLosses links a write that has just begun to the watches of its claim. Its envelope is newer than they are, so a
// proof for that envelope is fresh enough for them.
func (ws *writes) followLosses(w *write) {
	ws.sender.watching.Lock()
	defer ws.sender.watching.Unlock()
	for _, watch := range ws.lossWatches[w.record.Slot()] {
		if watch.claim == w.record {
			watch.write = w
		}
	}
}

// proveLoss gives a verified outcome to the watch whose envelope its proof is for, and returns that envelope's write.
func (ws *writes) proveLoss(m *wire.Outcome) *write {
	if m.Loss == nil {
		return nil
	}
	ws.mu.Lock()
	ws.sender.watching.Lock()
	isIdle := func(watch *LossWatch) bool { return watch.write == nil || watch.newest != nil && watch.write.ended }
	watches := slices.DeleteFunc(slices.Clone(ws.lossWatches[m.Slot]), isIdle)
	claims, envelopes := make([]*write, len(watches)), make([]seal.Envelope, len(watches))
	for i, watch := range watches {
		claims[i], envelopes[i] = watch.write, watch.write.envelope
	}
	ws.sender.watching.Unlock()
	ws.mu.Unlock()

	under := ws.Verifier.Roster()
	isFor := func(e seal.Envelope) bool { return ws.Verifier.Loss(m.Loss, e.Identity(), m.Certified.Record) == nil }
	at := slices.IndexFunc(envelopes, isFor)
	if at < 0 {
		return nil
	}
	ws.showNewest(claims[at], m.Certified, under)
	return claims[at]
}

// showNewest gives the watches of a write a record that has been its name's newest since the write began.
func (ws *writes) showNewest(w *write, newest *cert.Certified, under *roster.Roster) {
	ws.sender.watching.Lock()
	defer ws.sender.watching.Unlock()
	for _, watch := range ws.lossWatches[w.record.Slot()] {
		if watch.write != w || watch.newest != nil {
			continue
		}
		if watch.newest, watch.under = newest, under; watch.stop != nil {
			watch.stop()
		}
	}
}
