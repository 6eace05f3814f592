package sim

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/executor"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/net/wire"
)

// Four operators are cut off while a key is replaced. That key and the liars lead them to a change of rules that was signed and dropped.
// There the five say that they know of a third roster, which does not exist, so the four sign a handover to it. None of that may bind
// them once they have heard the true change, since beside silent liars the shard needs all four.
func TestLaggardsReturnFromAHandoverUnderARival(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ handsOver, certified, restarts bool }{
		"control":                  {},
		"control, restarted":       {restarts: true},
		"signed":                   {handsOver: true},
		"signed, and restarted":    {handsOver: true, restarts: true},
		"certified":                {handsOver: true, certified: true},
		"certified, and restarted": {handsOver: true, certified: true, restarts: true},
	} {
		t.Run(name, func(t *testing.T) {
			const outgoing = 1
			informed, cutOff, five := setOf(0, 2, 4, 5), setOf(7, 8, 10, 11), followers.With(outgoing)
			t.Parallel()
			side(t, cutOff, func(w *world) {
				w.changeRosterAndCall(outgoing)
				w.await(w.unanswered)
				w.await(w.absent)
				saved := w.claimed("a.ark")
				w.pass(60 * time.Second)

				forged := side(t, informed, func(f *world) {
					rival := loneRivals["a change of rules that was signed and dropped"](f, nil)
					f.changes = append(f.changes, f.referee.meet(rival, true))
					f.insist(rival)
					f.until(func() bool { return f.at(7).node.Stats().TakenUp == 2 })
					if !c.handsOver {
						return
					}
					signed := func(m *machine) bool {
						return slices.ContainsFunc(m.stored(), func(f *signer.Frame) bool { return executor.RosterOf(f.Snapshot) == 3 })
					}
					next := map[int]uint64{}
					f.drop(func(from, to *machine, m wire.Message) bool {
						if r, ok := m.(*wire.Reports); ok && r.Reports[0].Seat() == from.seat {
							next[from.seat] = r.Reports[len(r.Reports)-1].Number + 1
						}
						return !c.certified && five.Has(from.seat) && (says(m, cert.KindCheckpoint) && signed(from) || is[*wire.Checkpoint](m) || is[*wire.Snapshot](m))
					})
					f.until(func() bool { return len(next) == 9 })
					f.pass(300 * ms)
					like := f.present()
					for seat := range five.Seats() {
						f.adversary.corrupt(f.machines[seat].public)
					}
					ahead := maps.Clone(next)
					say := func(r wire.Report) {
						for seat := range five.Seats() {
							ahead[seat]++
							r.Number = ahead[seat]
							report := f.report(like, seat, r)
							for to := range (five | cutOff).Seats() {
								must(0, f.machines[to].receive(0, report, true))
							}
						}
					}
					say(wire.Report{Change: true})
					f.until(func() bool { return f.at(7).node.Stats().Closing })
					say(wire.Report{Done: true})
					f.pass(15 * time.Second)
					for seat := range cutOff.Seats() {
						m := f.at(seat)
						f.assume(signed(m) && (executor.RosterOf(m.snapshot().ExecutorState) == 3) == c.certified && m.verifier.Roster().Version() == 2)
					}
				})

				for seat := range five.Seats() {
					w.machines[seat].switchOff()
				}
				laggards := w.bringOverAndTell(forged, cutOff)
				if c.restarts {
					w.pass(2 * time.Second)
					for _, m := range laggards {
						m.crash(0)
					}
				}
				w.awaitReturn(laggards, saved)
				w.claimed("b.ark")
			})
		})
	}
}
