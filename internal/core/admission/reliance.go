package admission

import (
	"cmp"
	"slices"
	"time"

	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/core/world"
)

// review forgets this seat's bundles that nine have stored. It then looks at the writes that rely on a bundle, and
// queues those that their bundle has failed to get through in time.
func (ac *Controller) review() {
	w := ac.world
	if w.Reached(ac.nextSentReview) {
		ac.reviewSent()
	}
	ac.timeLanes(&ac.lags[lanes.Claims])
	ac.timeLanes(&ac.lags[lanes.Updates])
	if len(ac.watched)+len(ac.resters)+len(ac.onTrial) == 0 || !w.Reached(ac.nextReview) {
		return
	}
	ac.nextReview = w.Now + max(w.BundleEvery, restFor(len(ac.resters)+len(ac.onTrial)))
	ac.judgeLanes()
	ac.wakeOverdue()
	for _, it := range world.Take(&ac.watched) {
		if it.wanted() && ac.relies(it) {
			ac.watchLater(it)
			continue
		}
		if it.wanted() && len(it.tickets) > 0 && (!it.promised || it.via.Bundle != nil) {
			it.promised = true
			w.Counters.Backups++
		}
		if it.via.Bundle != nil && it.via.Bundle.Seat == w.Self && ac.mayLackItsPrev(it) {
			ac.hastenPrev(it)
		}
		it.via = lanes.Item{}
		ac.pursue(it)
	}
}

// restFor returns how long to pause after a review of so many bundles. In a stall there are thousands, of which none
// changes. Reviewing them in every turn would take a third of the loop, just when the loop is needed to end the stall.
func restFor(bundles int) time.Duration {
	const few, each, longest = 64, 25 * time.Microsecond, 100 * time.Millisecond
	return min(time.Duration(max(bundles-few, 0))*each, longest)
}

func (ac *Controller) reviewSent() {
	ac.sent = slices.DeleteFunc(ac.sent, func(s sent) bool {
		if !s.bundle.Carried(ac.world.Size) {
			return false
		}
		ac.refuseSpoilt(s.bundle)
		ac.carried[s.bundle.Class()] = max(ac.carried[s.bundle.Class()], s.at)
		return true
	})
	ac.noteStalls()
	ac.nextSentReview = ac.world.Now + restFor(len(ac.sent))
}

// leansOnABundle reports whether an item should wait for a bundle that has it, and not be bundled by this seat. Usually
// the next review finds out whether that bundle is reliable. If the bundle is shunned and a client is waiting, that is
// checked at once.
func (ac *Controller) leansOnABundle(it *item) bool {
	if b := it.via.Bundle; b != nil && len(it.tickets) > 0 && ac.isShunned(b) && !ac.reliable(it) {
		it.via = lanes.Item{}
	}
	return it.via.Bundle != nil || ac.relies(it)
}

// relies reports whether some bundle may still get an item through, and if so points it.via to that bundle.
func (ac *Controller) relies(it *item) bool {
	if it.via.Bundle != nil && ac.reliable(it) {
		it.hasWaited = it.hasWaited || len(it.tickets) > 0 && !ac.isShunned(it.via.Bundle)
		return true
	}
	if it.update == nil && ac.rules().Rationed() { // See leavesToOthers.
		return false
	}
	first := it.via
	it.asked = cmp.Or(it.asked, ac.world.Now)
	for _, it.via = range it.carriers {
		b := it.via.Bundle
		if isPeers := b.Prompt && b.Seat != ac.world.Self && !b.Dropped(); isPeers && ac.cameInTime(it) && ac.reliable(it) {
			it.hasWaited = it.hasWaited || len(it.tickets) > 0 && !ac.isShunned(b)
			return true
		}
	}
	it.via = first
	return false
}

// cameInTime reports whether the seat may wait for a further bundle of an item, after one has failed. Liars could
// otherwise take turns to put the item off. So once a client has waited for one bundle, another counts only if it came
// before the client did, or came soon after and has nine good bits, or while this seat's own bundles are late too. For
// a repair, it must have come before the repair was first overdue.
func (ac *Controller) cameInTime(it *item) bool {
	b, cameBy := it.via.Bundle, it.asked
	if len(it.tickets) == 0 {
		return b.ArrivedAt < cameBy && ac.cargoes[b] != nil
	}
	if b.Assured.Has(it.via.Index) {
		cameBy += ac.world.BackupAfter
	}
	return !it.hasWaited || b.ArrivedAt <= cameBy || ac.mayBeQueued(b)
}

// reliable reports whether the bundle in it.via may still get the item through. Resting writes are not looked at until
// their bundle's stage changes, so each deadline here needs a field in stage.
//
// A client sends its write to more seats in case the first is lying. A liar can show its bundle to those seats alone,
// so they wait for it only as long as nine receipts take. A repair is in no hurry, and waits until the log has taken
// this operator's own receipt. So does a claim that nine have marked good. A client's update does not wait for the log,
// which may stand still: nine may have marked it good and not first, and then the fast path has failed. While the epoch
// is closing, updates need the log anyway.
func (ac *Controller) reliable(it *item) bool {
	w, b := ac.world, it.via.Bundle
	wait := ac.backupAfter(b.Class())
	own := b.Seat == w.Self && !it.viaATwin()
	awaited := len(it.tickets) > 0 && !own
	switch shunned := awaited && ac.isShunned(b); {
	case own && ac.mayLackItsPrev(it) && !ac.mayBeQueued(b) && !b.Due.Has(it.via.Index):
		return b.Receipted == 0 || w.Now < b.Receipted+wait
	case b.Due.Has(it.via.Index) || own && !it.repair && !it.changesRoster():
		return true
	case ac.mayBeQueued(b) && !shunned: // A second bundle would meet the same queue, and add to it.
		return true
	case !own && ac.holdsUpEpoch(it): // Nine operators owe the same repair, and nearly always the log is about to take the update.
		return b.Assured.Has(it.via.Index) && (b.ReceiptDecided == 0 || w.Now < b.ReceiptDecided+wait)
	case awaited && ac.awaitsReceipts(b) && !shunned:
		return true
	case awaited && it.update != nil && !ac.closing():
		return b.Assured.Has(it.via.Index) && !shunned && (b.Receipted == 0 || w.Now < b.Receipted+wait)
	case b.Assured.Has(it.via.Index): // A leader that keeps those receipts back for longer is deposed, unless liars faked them.
		wait += w.Patience
	case awaited: // A second bundle with a price would cost this seat its allowance.
		return b.Priced && (b.Receipted == 0 || w.Now < b.Receipted+wait)
	}
	return b.ReceiptDecided == 0 || w.Now < b.ReceiptDecided+wait
}

// noteStalls works out whether this seat's own bundles of claims and of updates await their receipts, and by how much
// those are late. A bundle is left out once a later one has had its receipts, since no queue can then be holding it up.
func (ac *Controller) noteStalls() {
	clear(ac.awaiting[:])
	clear(ac.overdue[:])
	for _, s := range ac.sent {
		if class := s.bundle.Class(); s.at > ac.carried[class] {
			ac.awaiting[class] = true
			ac.overdue[class] = max(ac.overdue[class], ac.world.Now-s.at-ac.parts.Lanes.Carriage()+ac.world.QueueAim)
		}
	}
}

// mayBeQueued reports whether a general stall could be why a bundle lacks receipts, so that its seat is not to blame.
// That is ruled out once a later bundle of this seat's has had its own.
func (ac *Controller) mayBeQueued(b *lanes.Bundle) bool {
	return ac.overdue[b.Class()] > ac.world.QueueAim && (b.Receipted == 0 || ac.carried[b.Class()] <= b.Receipted)
}

// overtakenBy is a margin for the batches in which receipts leave. A peer's bundle is overdue once a bundle that this
// seat sent so much after it came has had its receipts.
const overtakenBy = 50 * time.Millisecond

// awaitsReceipts reports whether an honest peer's bundle could still lack nine receipts. They take no longer to get
// here than they would for a bundle that this seat had sent when the peer's came. So the seat measures by its own
// bundles. It thus waits longer exactly when receipts are late for everybody, when bundling the write again would only
// add to the queue.
func (ac *Controller) awaitsReceipts(b *lanes.Bundle) bool { return ac.awaitsReceiptsFor(b, 0) }

func (ac *Controller) awaitsReceiptsFor(b *lanes.Bundle, longer time.Duration) bool {
	class, since := b.Class(), ac.parts.Lanes.ReceiptsExpectedSince(b)+ac.lateness(b.Class())+longer
	overtaken := ac.carried[class] >= since+overtakenBy
	return ac.world.Now < since+ac.world.FetchAfter || ac.awaiting[class] && !overtaken
}
