package desk

import (
	"slices"
	"time"

	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/core/world"
)

// review frees the room of the bundles that nine have stored, and takes up the items that a bundle has failed to get through.
func (d *Desk) review() {
	w := d.world
	d.sent = slices.DeleteFunc(d.sent, func(s sent) bool {
		if !s.bundle.Carried(w.Size) {
			return false
		}
		for _, h := range s.room {
			h.release()
		}
		d.refuseSpoilt(s.bundle)
		d.carried[s.bundle.Class()] = max(d.carried[s.bundle.Class()], s.at)
		return true
	})
	d.noteStalls()
	if len(d.watched)+len(d.resters) == 0 || !w.Reached(d.nextReview) {
		return
	}
	d.nextReview = w.Now + w.BundleEvery
	d.wakeOverdue()
	for _, it := range world.Take(&d.watched) {
		if it.wanted() && it.via.Bundle != nil && d.reliable(it) {
			d.watchLater(it)
			continue
		}
		if it.wanted() && len(it.tickets) > 0 && (!it.promised || it.via.Bundle != nil) {
			it.promised = true
			w.Counters.Backups++
		}
		if it.via.Bundle != nil && it.via.Bundle.Seat == w.Self && d.mayLackItsPrev(it) {
			d.hastenPrev(it)
		}
		it.via = lanes.Item{}
		d.pursue(it)
	}
}

// reliable reports whether an item's bundle may still get it through. Each deadline here must have its place in a stage.
//
// A client sends its write to a second seat in case the first is lying. If the second seat sent it on a fixed time later, a stall
// would double the load. So the wait starts with this operator's own receipt, and receipts stop when the registry is behind. A
// repair is in no hurry, and waits until the log has taken that receipt too.
//
// That wait is twice as long as a whole update takes, and updates have lanes of their own, in which a second copy does little
// harm. So for a client's update, a peer's bundle is relied on only if nine have already been heard to mark it good. Nor is
// the log waited for, which may stand still: nine good bits need not be nine firsts. Only an epoch that is closing needs the log anyway.
func (d *Desk) reliable(it *item) bool {
	w, b := d.world, it.via.Bundle
	wait := w.BackupAfter
	switch own := b.Seat == w.Self && !it.viaATwin(); {
	case own && b.Inherited && !b.Assured.With(b.Due).Has(it.via.Index): // Some peers may have lost it.
		return b.Receipted == 0 || w.Now < b.Receipted+wait
	case own && d.mayLackItsPrev(it) && !d.mayBeQueued(b) && !b.Due.Has(it.via.Index):
		return b.Receipted == 0 || w.Now < b.Receipted+wait
	case b.Due.Has(it.via.Index) || own && !it.repair && !it.changesRoster():
		return true
	case d.mayBeQueued(b): // A second bundle would meet the same queue, and add to it.
		return true
	case !own && d.holdsUpEpoch(it): // Nine operators owe the same repair, and nearly always the log is about to take the update.
		return b.Assured.Has(it.via.Index) && (b.ReceiptDecided == 0 || w.Now < b.ReceiptDecided+wait)
	case len(it.tickets) > 0 && !own && it.update != nil && !d.closing():
		return b.Assured.Has(it.via.Index) && (b.Receipted == 0 || w.Now < b.Receipted+wait)
	case b.Assured.Has(it.via.Index): // A leader that keeps those receipts back for longer is deposed, unless liars faked them.
		wait += w.Patience
	case len(it.tickets) > 0 && !own:
		return it.update == nil && d.trusts(b)
	}
	return b.ReceiptDecided == 0 || w.Now < b.ReceiptDecided+wait
}

// noteStalls works out in which classes this seat's own bundles are late for their receipts. One that a later bundle has overtaken shows no queue.
func (d *Desk) noteStalls() {
	clear(d.stalled[:])
	for _, s := range d.sent {
		if class := s.bundle.Class(); s.at > d.carried[class] && d.world.Now > s.at+d.parts.Lanes.Carriage() {
			d.stalled[class] = true
		}
	}
}

// mayBeQueued reports whether a stall could be why a bundle lacks receipts. It cannot once a later bundle of this seat's has had its own.
func (d *Desk) mayBeQueued(b *lanes.Bundle) bool {
	return d.stalled[b.Class()] && (b.Receipted == 0 || d.carried[b.Class()] <= b.Receipted)
}

// distrustFor is how long a desk remembers that a seat's bundle has let it down.
const distrustFor = time.Minute

// trusts reports whether a client's claim may wait for a peer's bundle that nine have yet to mark good.
//
// A liar can show its bundles only to the seats that its clients will ask next, and each claim would then lose BackupAfter. So a seat whose
// bundle has been overdue is not waited for again for some time. A mob can frame an honest seat with a spoilt envelope, but then only the claims that are
// hedged early are bundled twice.
func (d *Desk) trusts(b *lanes.Bundle) bool {
	w := d.world
	overdue := b.Receipted != 0 && w.Now >= b.Receipted+w.BackupAfter
	if overdue && !b.Inherited && !b.Priced { // A second bundle would cost this seat its allowance.
		d.distrusted[b.Seat] = w.Now + distrustFor
	}
	return !overdue && w.Now >= d.distrusted[b.Seat]
}
