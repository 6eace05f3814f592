package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// muteBriefly takes down the connections on which some operators speak to the rest. They come back once those operators have
// complained of a leader whose heartbeats they have missed, and the registry has made another checkpoint. That is about three seconds.
func muteBriefly(w *world, some roster.Set) {
	w.network.split(some, true)
	mend := w.drop(func(from, to *machine, m wire.Message) bool {
		return from.seat == 0 && some.Has(to.seat) && (is[*wire.Heartbeat](m) || is[*wire.Progress](m))
	})
	w.until(func() bool {
		return !slices.ContainsFunc(w.serving(), func(m *machine) bool { return some.Has(m.seat) && m.node.Stats().Complaints == 0 })
	})
	mend()
	checkpoint := w.at(0).checkpoint
	w.until(func() bool { return w.at(0).checkpoint > checkpoint })
	w.pass(300 * ms)
	w.network.heal()
	w.pass(300 * ms)
}

// Nobody lies. Some operators go unheard for three seconds, and then some others. Each has complained of the leader in vain, and
// its peers have since passed a checkpoint, so no retransmission holds that complaint. When the leader then dies, they must be heard to
// complain again, or nobody ever has nine complaints.
func TestComplaintsThatWereLostAreMadeAgain(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ first, second, dead roster.Set }{
		"two are unheard in turn, and four die":        {setOf(5), setOf(6), setOf(0, 10, 11, 12)},
		"two groups are unheard in turn, and one dies": {setOf(1, 2, 3, 4), setOf(5, 6, 7, 8), setOf(0)},
	} {
		t.Run(name, func(t *testing.T) {
			s := usual(13, 0)
			s.rules = roster.DefaultRules()
			play(t, s, func(w *world) {
				w.await(w.absent)
				muteBriefly(w, c.first)
				muteBriefly(w, c.second)
				w.assume(w.at(0).status().View == 0 && w.at(0).checkpoint < w.limits.TallyLife)
				for seat := range c.dead.Seats() {
					w.at(seat).switchOff()
				}
				w.inTime(5*time.Second, "a claim", func() { w.mustWin(w.insist(w.sign("a.ark", nil))) })
			})
		})
	}
}
