package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// replaceAndVouch is replaceDisk with an administrator who vouches for anything. Otherwise the disk would never vote, and a scenario
// would not reach the rules that keep a wrongly trusted one from doing harm.
func (m *machine) replaceAndVouch(disk *faultfs.Memory) {
	m.replaceDisk(disk)
	m.doubtful = false
}

// Nobody lies. An operator spends two seconds on the small side of a partition, and comes back on the large side with the disk
// that it had before. None of its nine peers there can tell, but they can do without it, so it must not vote or answer until they
// have ended the epoch.
func TestAnOldDiskThatNoPeerCanTellWaitsForTheNextEpoch(t *testing.T) {
	attack(t, 0, func(w *world) {
		w.claimed("a.ark")
		victim, witnesses := w.at(1), setOf(2, 4, 5)
		w.network.split(witnesses.With(victim.seat), false)
		backup := victim.backUp()
		w.pass(2 * time.Second)

		w.network.split(witnesses, false)
		victim.replaceAndVouch(backup)
		w.until(func() bool { return victim.node != nil })
		w.assume(victim.onDisk != nil && !victim.reminded)
		victim.reminded = true // The referee makes no allowance.
		w.until(victim.answers)
		w.network.heal()
		w.settle()
	})
}

// Three operators lie, and two disks are rolled back, one after the other. The second is not touched until the first operator
// answers readers again and has passed two checkpoints, so there are never more than four faults at once.
func TestAttackByRollingBackOneDiskAfterAnother(t *testing.T) {
	attack(t, setOf(3, 6, 9), func(w *world) {
		w.adversary.vices |= flattering
		claim, victims := w.claimed("a.ark"), []*machine{w.at(1), w.at(2)}
		saved, rival := w.sign(claim.Name, claim), w.sign(claim.Name, claim)
		told, untold, muted := setOf(4, 5, 7, 8), setOf(0, 10, 11, 12), setOf(1, 2)

		// Six endorse an update on the fast path. Only the liars hear the two victims do so, and no repair arrives.
		b := w.bundle(told|muted, 3, saved)
		w.pass(100 * ms)
		for _, m := range victims {
			m.backUp()
		}
		repairsLost := true
		mend := w.drop(func(from, _ *machine, m wire.Message) bool {
			return muted.Has(from.seat) && !is[*wire.Heartbeat](m) || repairsLost && is[*wire.Bundle](m)
		})
		w.liarsReport(setOf(0), wire.Report{})
		w.liarsReport(told|muted, vouch(0, b))
		w.until(func() bool { return w.referee.hasWon(saved.Digest()) })

		for i, m := range victims {
			m.replaceAndVouch(m.backups[0])
			w.referee.forgive(m) // It is judged by what comes of it.
			muted = muted.Without(m.seat)
			for deadline := w.now + 15*time.Second; !m.answers(); w.pass(100 * ms) {
				if repairsLost && w.now > deadline { // The liars have tried to end the epoch without the update, and now give way.
					w.liarsReport(w.honest(), wire.Report{Number: uint64(1 + i), Done: true})
					w.pass(5 * time.Second)
					repairsLost = m.answers()
					w.network.reset()
				}
				w.assume(w.now < deadline+patience)
			}
			passed := w.at(0).checkpoint + 2
			w.until(func() bool { return m.checkpoint >= passed })
		}

		w.liarsReport(w.honest(), vouch(1, w.bundle(untold|setOf(1, 2), 3, rival)))
		w.pass(2 * time.Second)
		mend()
		w.settle()
	})
}

// Nobody lies. An owner is given a certificate by one of four operators, which are then cut off. Only they had heard the other five
// endorsements. Those five disks are rolled back, each once the operator before it answers readers again.
func TestRollingBackFiveDisksInTurnGivesNoStaleAnswer(t *testing.T) {
	attack(t, 0, func(w *world) {
		claim, told, untold, muted := w.claimed("a.ark"), setOf(3, 6, 8, 9), setOf(0, 10, 11, 12), setOf(1, 2, 4, 5, 7)
		victims, cutOff := muted, false
		for seat := range victims.Seats() {
			w.at(seat).backUp()
		}
		mend := w.drop(func(from, to *machine, m wire.Message) bool {
			switch {
			case told.Has(from.seat) != told.Has(to.seat):
				return cutOff || untold.Has(from.seat) || untold.Has(to.seat) || told.Has(from.seat) && is[*wire.Heartbeat](m)
			case muted.Has(from.seat):
				return !is[*wire.Heartbeat](m) && (cutOff || untold.Has(to.seat) || !is[*wire.Reports](m))
			}
			return false
		})
		w.mustWin(w.submit(w.sign(claim.Name, claim), setOf(3)))
		cutOff = true

		for seat := range victims.Seats() {
			m := w.at(seat)
			m.replaceAndVouch(m.backups[0])
			w.referee.forgive(m) // It is judged by what comes of it.
			for deadline := w.now + 15*time.Second; !m.answers(); w.pass(100 * ms) {
				if w.now > deadline { // It has not recovered, so no other disk is touched. It was needed and has voted, so it is one of the four.
					w.adversary.corrupt(m.public)
					mend()
					w.settle()
					return
				}
			}
		}

		ask, answer := &cert.Ask{Names: []record.NameHash{claim.Slot().Name}}, new(cert.Answer)
		var err error
		answer.Checkpoint, answer.Items, err = w.at(0).ledger.Prove(ask.Names)
		w.assume(err == nil)
		question := &cert.Question{Checkpoint: answer.Checkpoint.Number, Asks: []cert.ShortAsk{ask.Short()}}
		for seat := range (victims | untold).Seats() {
			answer.Statements = append(answer.Statements, w.at(seat).node.Statement(question))
		}
		reading, err := cert.NewVerifier(w.cast.genesis).Answer(ask, answer)
		w.assume(err == nil)
		if _, err := reading.Fresh(&answer.Items[0]); err == nil && answer.Items[0].Version() == 1 {
			w.violate("a reader takes version 1 for fresh, after version 2 was saved")
		}
	})
}

// answers reports whether the machine gives readers its word.
func (m *machine) answers() bool {
	if m.node == nil {
		return false
	}
	m.referee.inspect(m)
	return m.node.Statement(new(cert.Question)) != nil
}
