package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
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
	followAnUpdateOfFive(t, func(w *world, next *record.Record) *client { return w.insistAt(next, w.honest()) })
}

// The owner's other four seats may be the liars.
func TestOneSeatGetsTheNextVersionThroughWhileTheLogStandsStill(t *testing.T) {
	followAnUpdateOfFive(t, func(w *world, next *record.Record) *client { return w.submit(next, setOf(2)) })
}

func followAnUpdateOfFive(t *testing.T, send func(w *world, next *record.Record) *client) {
	attack(t, followers, func(w *world) {
		claim := w.claimed("a.ark")
		update := w.sign(claim.Name, claim)
		w.drop(func(_, _ *machine, m wire.Message) bool { return is[*wire.Proposal](m) })
		w.certifyAhead(setOf(1, 2, 4, 5, 7), 3, 0, update)
		w.pass(time.Second)
		w.inTime(5*time.Second, "an update", func() { w.mustWin(send(w, w.sign(claim.Name, update))) })
	})
}

// Nobody lies. Four operators miss three versions, and then four others stop.
func TestOperatorsThatHaveMissedSeveralVersionsHelpWithTheNextWhileTheLogStandsStill(t *testing.T) {
	play(t, usual(13, 0), func(w *world) {
		newest := w.claimed("a.ark")
		for _, absent := range []roster.Set{setOf(5, 6, 7, 8), setOf(9, 10, 11, 12)} {
			mend := w.drop(func(_, to *machine, m wire.Message) bool { return is[*wire.Proposal](m) || absent.Has(to.seat) })
			for seat := 3; seat > 0; seat-- {
				newest = w.sign(newest.Name, newest)
				owner := w.submit(newest, setOf(seat))
				if w.pass(2 * time.Second); owner.outcome == nil {
					w.violate("version %d waits for the log", newest.Version)
				}
			}
			mend()
		}
	})
}
