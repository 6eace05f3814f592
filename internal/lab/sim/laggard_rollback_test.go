package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
)

// Four operators are cut off while the other nine replace a key and take up the new roster. Long afterwards, that key and the liars let
// the four rejoin under the old roster. A liar then shows them a true checkpoint with a higher number, in which they are still in their first
// lives. They must not go back into those, where their own batches would show them to have forgotten something.
func TestLaggardsAreNotLedBackToAnEarlierLife(t *testing.T) {
	t.Parallel()
	for name, shown := range map[string]bool{"shown a true checkpoint": true, "control": false} {
		t.Run(name, func(t *testing.T) {
			const outgoing = 1
			informed, cutOff := setOf(0, 2, 4, 5), setOf(7, 8, 10, 11)
			t.Parallel()
			side(t, cutOff, func(w *world) {
				for w.at(0).checkpoint < 12 { // It must have no pages, since nobody would serve those to the four.
					w.pass(100 * ms)
				}
				genuine := w.at(0).snapshot()
				w.assume(w.at(0).status().Epoch == 0)
				saved := w.claimed("a.ark")
				w.changeRosterAndCall(outgoing)
				w.until(func() bool { return w.at(0).node.Stats().TakenUp == 2 })
				w.pass(10 * time.Second)
				for seat := range followers.With(outgoing).Seats() {
					w.machines[seat].switchOff()
				}

				forged := side(t, informed, func(f *world) {
					for seat := range cutOff.Seats() {
						f.at(seat).crash(0)
					}
					f.until(func() bool { return !slices.ContainsFunc(f.serving(), func(m *machine) bool { return !m.answers() }) })
					f.assume(f.at(7).stint().life == 1 && f.at(7).checkpoint+uint64(f.limits.Kept) < genuine.Checkpoint.Number)
					for seat := range followers.With(outgoing).Seats() {
						f.adversary.corrupt(f.machines[seat].public)
						f.machines[seat].switchOff()
					}
					for seat := range cutOff.Seats() {
						f.machines[seat].exposed = true // This side's referee knows nothing of the true checkpoint.
					}
					for range 20 {
						if shown {
							f.tell(cutOff, 3, genuine)
						}
						f.pass(100 * ms)
					}
					f.assume(!shown || f.machines[7].checkpoint == genuine.Checkpoint.Number)
				})
				var laggards []*machine
				for seat := range cutOff.Seats() {
					laggards = append(laggards, w.bringOver(forged.machines[seat]))
				}
				w.awaitReturn(laggards, saved)
				w.claimed("c.ark")
			})
		})
	}
}

// keepOldHeaders gathers, from now on, the last header that each seat signs in the first epoch.
func (w *world) keepOldHeaders() map[int]*cert.Header {
	headers := map[int]*cert.Header{}
	w.adversary.eavesdrop = func(m wire.Message) {
		if b, ok := m.(*wire.Batch); ok && b.Header.Roster == 1 && b.Header.Epoch == 0 {
			headers[b.Header.Seat] = b.Header
		}
	}
	return headers
}

// Four operators are cut off while a key is replaced. That key and the liars lead them under a change of rules that was signed and dropped.
// A liar then shows them the true change, and offers them checkpoint 0. They must not go back to the first roster's first epoch, where their
// own batches would show them to have forgotten something.
func TestLaggardsThatLeaveARivalAreNotLedBackToTheStart(t *testing.T) {
	t.Parallel()
	for name, shown := range map[string]bool{"shown checkpoint 0": true, "control": false} {
		t.Run(name, func(t *testing.T) {
			const outgoing = 1
			informed, cutOff, five := setOf(0, 2, 4, 5), setOf(7, 8, 10, 11), followers.With(outgoing)
			t.Parallel()
			side(t, cutOff, func(w *world) {
				w.changeRosterAndCall(outgoing)
				w.until(func() bool { return w.at(0).node.Stats().TakenUp == 2 })
				saved := w.claimed("a.ark")
				w.pass(10 * time.Second)
				for seat := range five.Seats() {
					w.machines[seat].switchOff()
				}

				forged := side(t, informed, func(f *world) {
					old := f.keepOldHeaders()
					rival := loneRivals["a change of rules that was signed and dropped"](f, nil)
					f.changes = append(f.changes, f.referee.meet(rival, true))
					f.insist(rival)
					f.until(func() bool { return f.at(7).node.Stats().TakenUp == 2 })
					for seat := range five.Seats() {
						f.adversary.corrupt(f.machines[seat].public)
						f.machines[seat].switchOff()
					}
					f.pass(time.Second)
					for seat := range cutOff.Seats() {
						m := f.machines[seat]
						f.adversary.corrupt(m.public) // This side's referee knows nothing of the true change.
						m.heeds = true
						f.network.isolate(seat)
					}
					f.pass(time.Second)
					for seat := range cutOff.Seats() {
						m := f.machines[seat]
						f.adversary.tell(m, 3, &wire.Rosters{Changes: w.at(0).verifier.Changes(0)})
						for serial := range uint64(10) {
							if f.pass(100 * ms); shown {
								f.adversary.tell(m, 3, &wire.Snapshot{Checkpoint: new(cert.CertifiedCheckpoint)})
							}
							f.adversary.tell(m, 3, &wire.Heartbeat{Run: 1, Serial: serial + 1, Roster: 2, Headers: []*cert.Header{old[seat]}})
						}
						f.assume(m.verifier.Roster().Operators[outgoing].Key != f.machines[outgoing].public)
					}
				})
				var laggards []*machine
				for seat := range cutOff.Seats() {
					laggards = append(laggards, w.bringOver(forged.machines[seat]))
				}
				w.awaitReturn(laggards, saved)
				w.claimed("b.ark")
			})
		})
	}
}

// The same with no dropped draft. The true changes are one of the rules and then one of a key. A laggard is shown the first, and a checkpoint
// under it, and so stands where that roster began. It then loses its ledger, and is offered the forged checkpoint that has that number.
func TestALaggardThatLosesItsLedgerIsNotLedBackToAnEarlierRoster(t *testing.T) {
	t.Parallel()
	for name, shown := range map[string]bool{"shown a forged checkpoint": true, "control": false} {
		t.Run(name, func(t *testing.T) {
			const outgoing = 1
			informed, cutOff, five := setOf(0, 2, 4, 5), setOf(7, 8, 10, 11), followers.With(outgoing)
			t.Parallel()
			side(t, cutOff, func(w *world) {
				w.amendRules()
				w.until(func() bool { return w.at(0).node.Stats().TakenUp == 2 })
				first, proof, began := w.at(0).verifier.Changes(0), w.at(0).ledger.Checkpoint(), w.at(0).status().Epoch
				w.changeRosterAndCall(outgoing)
				w.until(func() bool { return w.at(0).node.Stats().TakenUp == 3 })
				saved := w.claimed("a.ark")
				w.pass(10 * time.Second)
				for seat := range five.Seats() {
					w.machines[seat].switchOff()
				}

				forged := side(t, informed, func(f *world) {
					victim, old := f.at(7), f.keepOldHeaders()
					f.until(func() bool { return victim.checkpoint == began })
					bait := victim.snapshot()
					f.until(func() bool { return f.allHave(cutOff, began+1) })
					for seat := range (five | cutOff).Seats() {
						f.adversary.corrupt(f.machines[seat].public) // This side's referee knows nothing of the true changes.
						if f.machines[seat].heeds = true; five.Has(seat) {
							f.machines[seat].switchOff()
						}
					}
					f.drop(func(_, _ *machine, m wire.Message) bool { return !is[*wire.Heartbeat](m) })
					f.adversary.tell(victim, 3, &wire.Rosters{Changes: first})
					f.pass(100 * ms)
					f.adversary.tell(victim, 3, &wire.Checkpoint{Certified: proof})
					f.pass(time.Second)
					victim.loseLedger()
					victim.checkpoint = 0
					victim.crash(0)
					for serial := range uint64(80) {
						if f.pass(100 * ms); shown {
							f.adversary.tell(victim, 3, bait)
						}
						for liar := range five.Seats() {
							f.adversary.tell(victim, liar, &wire.Heartbeat{Run: 1, Serial: serial + 1, Remembers: true, Roster: 1, Checkpoint: 1, Headers: []*cert.Header{old[victim.seat]}})
						}
					}
				})
				var laggards []*machine
				for seat := range cutOff.Seats() {
					laggards = append(laggards, w.bringOverAt(forged.machines[seat], forged.machines[seat].ledger.Checkpoint().Number))
				}
				w.awaitReturn(laggards, saved)
				w.claimed("b.ark")
			})
		})
	}
}
