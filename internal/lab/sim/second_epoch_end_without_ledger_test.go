package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/ballot"
	"github.com/ark-registry/ark/internal/core/executor"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/net/wire"
)

func (m *machine) rotAPage() { m.disk.Flip("ledger-pages", 100) }

func (m *machine) loseLedger() {
	for _, file := range must(m.disk.List()) {
		if strings.HasPrefix(file, "ledger") {
			must(0, m.disk.Remove(file))
		}
	}
}

// stealWith ends the first epoch again, with a number that is given, and starts one operator of the true side there. No retired key signs
// under the second roster. It fails if a reader that was handed that roster takes another claim of a.ark.
func stealWith(t *testing.T, genuine *world, victim *machine, end uint64, prepare func(*world, *machine)) {
	const outgoing = 1
	saved := genuine.proof("a.ark")
	reader := must(cert.NewReader(genuine.cast.genesis, genuine.at(2).verifier.Changes(0)...))
	side(t, setOf(2, 4, 5, 12), func(w *world) {
		for w.claimed("b.ark"); w.at(7).checkpoint+2 < end; {
			k := w.at(7).checkpoint
			w.until(func() bool { return w.at(7).checkpoint > k })
		}
		w.submitChange(must(w.referee.roster().Replace(outgoing, w.cast.operator(13))))
		w.until(func() bool { return w.machines[outgoing].status().State == wire.Retired })
		w.machines[outgoing].switchOff()
		w.pass(time.Second)
		w.assume(w.at(7).status().Epoch == end)
		for seat := range leaders.Seats() { // They take no fright at what they have signed on the other side.
			w.machines[seat].lies = true
		}
		for _, seat := range []int{7, 8, 10, 11} { // This side's referee knows nothing of the true blocks.
			w.at(seat).exposed = true
		}
		w.drop(func(_, to *machine, m wire.Message) bool { // The liars pass over the victim's signature of the true checkpoint.
			b, ok := m.(*wire.Batch)
			return ok && to.lies && b.Header.Seat == victim.seat && b.Header.Roster == victim.last.Roster && b.Header.Compare(victim.last) <= 0 && says(m, cert.KindCheckpoint)
		})
		m := w.bringOver(victim)
		prepare(w, m)
		if w.pass(20 * time.Second); w.at(7).checkpoint == end {
			return
		}
		thief := w.sign("a.ark", nil)
		w.insist(thief)
		w.until(func() bool { return w.at(7).holds(thief.Slot()) })
		if stolen := w.proof("a.ark"); reader.Certified(stolen) == nil && stolen.Record.Digest() != saved.Record.Digest() {
			w.violate("a reader that was handed the newest roster accepts another first version of a.ark")
		}
	})
}

// The new roster has certified its first checkpoint, so the outgoing key no longer counts among the four. One of the five who signed that has not
// seen its certificate, and then finds a page of its ledger rotten. The liars offer it a second end with the number of the true one.
func TestAttackByASecondEndInPlaceOfADamagedLedger(t *testing.T) {
	t.Parallel()
	for name, rotten := range map[string]bool{"a rotten page": true, "control": false} {
		t.Run(name, func(t *testing.T) {
			var victim *machine
			var end uint64
			genuine := side(t, setOf(7, 8, 10, 11), func(w *world) {
				w.claimed("a.ark")
				victim = w.at(5)
				w.drop(func(from, to *machine, m wire.Message) bool {
					return to == victim && from.inForce == 2 && (says(m, cert.KindCheckpoint) || is[*wire.Checkpoint](m) || is[*wire.Snapshot](m))
				})
				w.changeRosterAndCall(1)
				w.until(func() bool { end = w.at(2).status().Epoch; return end > 0 && w.at(2).checkpoint > end })
				w.assume(victim.checkpoint == end && victim.inForce == 2)
			})
			stealWith(t, genuine, victim, end, func(_ *world, m *machine) {
				if rotten {
					m.rotAPage()
				}
			})
		})
	}
}

// The same for an operator that has only just begun under the new roster, and so has signed no checkpoint that would bar the forged ones.
func TestAttackByASecondEndForAnOperatorThatHasJustBegun(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*machine){
		"a rotten page": (*machine).rotAPage,
		"no ledger":     (*machine).loseLedger,
		"control":       func(*machine) {},
	} {
		t.Run(name, func(t *testing.T) {
			var victim *machine
			var end uint64
			genuine := side(t, setOf(7, 8, 10, 11), func(w *world) {
				w.claimed("a.ark")
				w.changeRosterAndCall(1)
				victim = w.at(5)
				w.until(func() bool { return victim.inForce == 2 })
				end = victim.status().Epoch
				w.assume(victim.checkpoint == end)
			})
			stealWith(t, genuine, victim, end, func(_ *world, m *machine) { spoil(m) })
		})
	}
}

// An operator has signed the true end, and has not seen its certificate. The second end has the same number and leader, and so the same state.
func TestAttackByASecondEndWithTheStateOfTheTrueOne(t *testing.T) {
	var victim *machine
	var end uint64
	genuine := side(t, setOf(7, 8, 10, 11), func(w *world) {
		w.claimed("a.ark")
		victim = w.at(5)
		w.drop(func(from, to *machine, m wire.Message) bool {
			handsOver := func(f *signer.Frame) bool { return executor.RosterOf(f.Snapshot) == 2 }
			return to == victim && (says(m, cert.KindCheckpoint) && slices.ContainsFunc(from.stored(), handsOver) || is[*wire.Checkpoint](m) || is[*wire.Snapshot](m))
		})
		w.changeRosterAndCall(1)
		w.until(func() bool { end = w.at(2).status().Epoch; return end > 0 })
		w.assume(victim.checkpoint == end-1)

		// The state has the operators' clocks, which two sides of a script do not share. So this second end is made by hand.
		second := w.at(2).snapshot()
		k := &cert.CertifiedCheckpoint{Checkpoint: second.Checkpoint.Checkpoint}
		k.Listed[0]++
		var votes []cert.Signed
		for seat := range (followers | setOf(1, 7, 8, 10, 11)).Seats() {
			votes = append(votes, w.adversary.say(cert.Header{Roster: 1}, seat, k.Entry()).Signed(0))
		}
		k.Certificate = ballot.Assemble(votes, k.Entry(), w.size)
		for range 50 {
			victim.turn(0, func() {
				must(0, victim.receive(3, &wire.Snapshot{Checkpoint: k, ExecutorState: second.ExecutorState}, true))
				if victim.node.Stats().Resumptions > 0 {
					w.violate("%v has signed the true end, and fetches another that has the same state", victim)
				}
			})
			w.pass(100 * ms)
		}
		w.assume(victim.checkpoint == end-1)
	})
	stealWith(t, genuine, victim, end, func(*world, *machine) {})
}
