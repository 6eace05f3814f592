package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// An owner sends an update to a liar first, while the log stands still. The liars show it to the honest in two bundles, and mark both
// good but not first. So every seat hears nine good bits, and no bundle has nine firsts. The owner's next seats must not wait for the log.
func TestAttackByLullingEverySeatOfAnUpdateWhileTheLogStandsStill(t *testing.T) {
	attack(t, followers, func(w *world) {
		claim := w.claimed("a.ark")
		update := w.sign(claim.Name, claim)
		w.drop(func(_, _ *machine, m wire.Message) bool { return is[*wire.Proposal](m) })
		report := vouch(0, w.bundle(setOf(0, 1, 2, 4, 5), 3, update), w.bundle(setOf(5, 7, 8, 10, 11), 6, update))
		for i := range report.Receipts {
			report.Receipts[i].First = wire.Selection{}
		}
		w.liarsReport(w.honest(), report)
		w.pass(80 * ms)
		w.inTime(2*time.Second, "an update", func() { w.mustWin(w.insistAt(update, w.honest())) })
	})
}

// The liars certify an update with only five honest operators, while the log stands still. The name's next version must not wait for it.
func TestTheNextVersionOfANameDoesNotWaitForALogThatStandsStill(t *testing.T) {
	attack(t, followers, func(w *world) {
		claim := w.claimed("a.ark")
		update := w.sign(claim.Name, claim)
		w.drop(func(_, _ *machine, m wire.Message) bool { return is[*wire.Proposal](m) })
		w.certifyAhead(setOf(1, 2, 4, 5, 7), 3, 0, update)
		w.pass(time.Second)
		w.inTime(5*time.Second, "an update", func() { w.mustWin(w.insistAt(w.sign(claim.Name, update), w.honest())) })
	})
}

// hideVersions stops the log, and has the liars certify some versions of a name with only five honest operators, seat 1 among them. Those
// five are shown the liars' endorsements of all but the last version, which they need to mark the next. It returns that last version.
func (w *world) hideVersions(count uint64) *record.Record {
	newest, five := w.claimed("a.ark"), setOf(1, 2, 4, 5, 7)
	w.drop(func(_, _ *machine, m wire.Message) bool { return is[*wire.Proposal](m) })
	for number := range count {
		if number > 0 {
			w.liarsSay(five, cert.EarlyEntry(newest))
			w.pass(100 * ms)
		}
		newest = w.sign(newest.Name, newest)
		w.certifyAhead(five, 3, number, newest)
	}
	return newest
}

// A client lets only five seats hold a write, and four of those may be liars. So one honest seat must see the next version through alone.
// It has the certificate of the last, and so sees nothing amiss.
func TestAttackByHidingVersionsFromFourOperatorsWhileTheLogStandsStill(t *testing.T) {
	attack(t, followers, func(w *world) {
		newest := w.hideVersions(3)
		w.liarsSay(setOf(1, 2, 4, 5, 7), cert.EarlyEntry(newest))
		w.pass(100 * ms)
		w.inTime(4*time.Second, "an update", func() { w.mustWin(w.submit(w.sign(newest.Name, newest), setOf(1))) })
	})
}

// An operator's statement demands what it has endorsed, and a mirror then watches it for the certificate. No honest operator has that.
func TestAttackByHidingACertificateFromReadersWhileTheLogStandsStill(t *testing.T) {
	attack(t, followers, func(w *world) {
		newest, watched := w.hideVersions(2), w.at(1)
		mirror := &client{world: w, record: newest}
		watched.turn(0, func() { watched.node.Watch(caller{mirror, watched}, []record.Slot{newest.Slot()}) })
		w.inTime(4*time.Second, "a lookup", func() { w.mustWin(mirror) })
	})
}

// Where nothing is hidden, an update is bundled once, though it follows an unsettled record and its name is being watched.
func TestNoUpdateIsBundledAgainInAnOrdinaryStopOfTheLog(t *testing.T) {
	attack(t, followers, func(w *world) {
		const versions = 5
		bundled := func() (count uint64) {
			for _, m := range w.serving() {
				count += m.node.Stats().Bundled
			}
			return count
		}
		newest := w.claimed("a.ark")
		before := bundled()
		w.drop(func(_, _ *machine, m wire.Message) bool { return is[*wire.Proposal](m) })
		for _, m := range w.serving() {
			m.turn(0, func() {
				m.node.Watch(caller{&client{world: w}, m}, []record.Slot{{Name: newest.Slot().Name, Version: 100}})
			})
		}
		for range versions {
			newest = w.sign(newest.Name, newest)
			w.mustWin(w.submit(newest, setOf(1)))
			w.pass(time.Second)
		}
		if w.pass(3 * time.Second); bundled()-before != versions {
			w.violate("%d updates were bundled %d times", versions, bundled()-before)
		}
	})
}
