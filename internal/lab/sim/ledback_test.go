package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/ballot"
	"github.com/ark-registry/ark/internal/net/wire"
)

// Four operators are cut off while the other nine replace a key and take up the new roster. Long afterwards, that key and the liars end
// the old epoch for the four and lead them into another of the old roster. A liar then shows them a true checkpoint with a higher number,
// which is still of the first epoch. They must not go back into that, where their own batches would show them to have forgotten something.
func TestLaggardsAreNotLedBackToAnEarlierEpoch(t *testing.T) {
	for name, shown := range map[string]bool{"shown a true checkpoint": true, "control": false} {
		t.Run(name, func(t *testing.T) {
			const outgoing = 1
			informed, cutOff := setOf(0, 2, 4, 5), setOf(7, 8, 10, 11)
			t.Parallel()
			side(t, cutOff, func(w *world) {
				w.until(func() bool { return w.at(0).checkpoint >= 12 })
				genuine := w.at(0).snapshot()
				w.assume(w.at(0).status().Epoch == 0)
				saved := w.claimed("a.ark")
				w.changeRoster(outgoing, true)
				w.until(func() bool { return w.at(0).node.Stats().TakenUp == 2 })
				w.pass(10 * time.Second)
				for seat := range followers.With(outgoing).Seats() {
					w.machines[seat].switchOff()
				}

				forged := side(t, informed, func(f *world) {
					f.at(3).crash(0) // A liar asks to rejoin, which ends the epoch.
					f.until(func() bool { return f.at(7).status().Epoch > 0 })
					epoch := f.at(7).status().Epoch
					f.until(func() bool { return f.allHave(cutOff, epoch+1) })
					f.assume(epoch+1+uint64(f.limits.Kept) < genuine.Checkpoint.Number)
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

// One operator is cut off through five changes of key. Those keys and the liars then decide a block for it, with a report in its name that
// nobody has signed. It must keep its memory, since the eight other honest operators could not let it back in.
func TestALaggardKeepsItsMemoryThoughAForgedBlockHasAHeaderInItsName(t *testing.T) {
	for name, inItsName := range map[string]bool{"in its name": true, "control": false} {
		t.Run(name, func(t *testing.T) {
			play(t, usual(13, followers), func(w *world) {
				w.await(w.absent)
				claim, victim := w.claimed("a.ark"), w.at(1)
				w.pass(2 * time.Second)
				w.network.isolate(victim.seat)
				w.pass(time.Second)
				victim.off, victim.exposed = true, true // It runs on, and the script does not wait for it.
				f := w.retire(setOf(4, 5, 7, 8, 10), w.forge(claim.Name, claim))
				victim.off = false
				w.assume(victim.verifier.Roster().Version() == 1 && victim.status().State == wire.Live)

				height := victim.status().Height
				parent := w.referee.blocks[w.referee.decided[place{number: height}]]
				b := &wire.Block{Height: height + 1, Parent: parent.Digest(), Next: parent.Next}
				if inItsName {
					b.Reports = []*wire.Report{{Member: cert.Member{Header: &cert.Header{Roster: 1, Seat: victim.seat, Number: 1 << 30, Count: 1}}}}
				}
				e := cert.Entry{Kind: cert.KindCommit, Number: b.Height, Digest: b.Digest()}
				var votes []cert.Signed
				for _, seat := range f.seats {
					votes = append(votes, w.adversary.say(cert.Header{Roster: 1}, seat, e).Signed(0))
				}
				w.adversary.tell(victim, 3, &wire.Blocks{Decision: ballot.Assemble(votes, e, w.size), Blocks: []*wire.Block{b}})
				w.pass(time.Second)

				w.adversary.silence()
				w.network.heal()
				w.claimed("b.ark")
			})
		})
	}
}
