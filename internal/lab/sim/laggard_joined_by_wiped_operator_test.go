package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/ballot"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// Four operators are cut off while a key is replaced, and that key later leads them to certify a theft under the first roster. That
// quorum needs the retired key. A fifth operator has taken the second roster up, and then lost its data directory, but not its rollback guard. It is
// cut off while a second key is replaced. That key signs the false checkpoint in the place of the first, so the fifth sees no retired signer,
// rejoins under the first roster, and adds its signature to those of the four. No more than four are ever cut off at a change.
func TestAttackByAddingAWipedOperatorToEarlierLaggards(t *testing.T) {
	t.Parallel()
	for name, secondKey := range map[string]bool{"with the second key": true, "control": false} {
		t.Run(name, func(t *testing.T) {
			const first, second, wiped, returns = 1, 2, 5, 7
			cutOff := setOf(returns, 8, 10, 11)
			attacker := followers.With(first)
			t.Parallel()
			side(t, cutOff, func(w *world) {
				saved := w.claimed("a.ark")
				w.changeRosterAndCall(first)
				w.until(func() bool { return w.at(wiped).node.Stats().TakenUp == 2 })
				w.pass(5 * time.Second)
				keep := w.at(wiped).kept
				w.machines[first].switchOff()
				w.at(wiped).switchOff()

				side(t, setOf(0, second, 4, wiped), func(f *world) {
					votes := map[cert.Entry][]cert.Signed{}
					snapshots := map[uint64]*wire.Snapshot{}
					victim, replays := f.machines[wiped], false
					f.drop(func(from, to *machine, m wire.Message) bool {
						if b, ok := m.(*wire.Batch); ok {
							for i, e := range b.Entries {
								if !slices.ContainsFunc(votes[e], func(s cert.Signed) bool { return s.Header.Seat == from.seat }) {
									votes[e] = append(votes[e], b.Signed(i))
								}
							}
						}
						switch { // The victim deals with the attacker alone, and at first only asks to rejoin.
						case from == victim:
							return !attacker.Has(to.seat) || is[*wire.Rosters](m)
						case to == victim:
							return !attacker.Has(from.seat) || !replays
						}
						return false
					})
					f.adversary.corrupt(victim.public) // This side's referee knows of no second roster.
					victim.off, victim.disk, victim.kept = false, faultfs.NewMemory(), keep
					victim.crash(0)
					f.until(func() bool { return f.at(8).standing().Rejoining.Has(wiped) })
					life := f.at(8).standing().Rejoins[wiped].Life // The victim would sign that once it saw the checkpoint.
					f.at(3).turn(0, func() { f.at(3).receive(wiped, f.birth(victim.key, f.seatIn(wiped), life), true) })
					f.until(func() bool { return f.at(8).standing().Rejoining == 0 })
					note := func() { snapshots[f.at(8).checkpoint] = f.at(8).snapshot() }
					note()
					theft := f.sign("a.ark", nil)
					if theft.Digest() == saved.Digest() {
						theft = f.sign("a.ark", nil)
					}
					f.insist(theft)
					f.until(func() bool {
						if snapshots[f.at(8).checkpoint] == nil {
							note()
						}
						return !slices.ContainsFunc(f.serving(), func(m *machine) bool { return !m.holds(theft.Slot()) })
					})
					stolen := f.proof("a.ark")
					for seat := range cutOff.Seats() {
						f.at(seat).switchOff()
					}
					f.assume(victim.node.Stats().Lost && victim.verifier.Roster().Version() == 2 && theft.Digest() != saved.Digest())

					// One of the four returns, and the true side replaces the second key.
					w.awaitReturn([]*machine{w.bringOver(f.machines[returns])}, saved)
					w.changeRosterAndCall(second)
					w.until(func() bool { return w.at(0).node.Stats().TakenUp == 3 })
					w.pass(5 * time.Second)
					w.claimed("b.ark")

					without := func(seats roster.Set, e cert.Entry) []cert.Signed {
						return slices.DeleteFunc(slices.Clone(votes[e]), func(s cert.Signed) bool { return seats.Has(s.Header.Seat) })
					}
					before := snapshots[stolen.Checkpoint.Number-1]
					if k := *before.Checkpoint; secondKey {
						vote := f.adversary.say(*k.Certificate.Members[0].Header, second, k.Entry()).Signed(0)
						k.Certificate = ballot.Assemble(append(without(setOf(first), k.Entry()), vote), k.Entry(), f.size)
						before = &wire.Snapshot{Checkpoint: &k, ExecutorState: before.ExecutorState}
					}
					replays = true
					f.network.cut(func(*route) bool { return true })
					for range 50 {
						victim.turn(0, func() { must(0, victim.receive(3, before, true)) })
						f.pass(200 * ms)
					}

					reader := must(cert.NewReader(w.cast.genesis, w.at(0).verifier.Changes(0)...))
					genuine := w.proof("a.ark")
					must(0, reader.Certified(genuine))
					k := *stolen.Checkpoint
					if k.Certificate = ballot.Assemble(without(setOf(first), k.Entry()), k.Entry(), f.size); k.Certificate != nil {
						if stolen.Checkpoint = &k; reader.Certified(stolen) == nil && stolen.Record.Digest() != genuine.Record.Digest() {
							f.violate("a reader that was handed roster %d accepts two first versions of a.ark; seats %013b have signed the thief's",
								reader.Roster().Version(), k.Certificate.Signers())
						}
					}
				})
			})
		})
	}
}
