package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/core/ballot"
	"github.com/ark-registry/ark/internal/core/epoch"
	"github.com/ark-registry/ark/internal/core/executor"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
)

// Five operators have been replaced, every honest operator has left their last epochs, and their keys have leaked. An operator
// endorses an update and loses its disk. It then knows only the first roster, so those keys and the liars' can grant its request to
// rejoin. Once they show it the changes, it speaks under the newest roster, and it must not hide that update from readers.
func TestAttackByAGrantThatRetiredKeysHaveForged(t *testing.T) {
	t.Parallel()
	t.Run("in the forged epoch", func(t *testing.T) { forgeAGrant(t, 1, false) })
	t.Run("in a forged epoch of the newest roster", func(t *testing.T) { forgeAGrant(t, 6, false) })
	t.Run("back in the epoch that it has forgotten", func(t *testing.T) { forgeAGrant(t, 1, true) })
}

func forgeAGrant(t *testing.T, roster uint64, leadBack bool) {
	play(t, usual(13, followers), func(w *world) {
		w.await(w.absent)
		claim, retired := w.claimed("a.ark"), setOf(4, 5, 7, 8, 10)
		// The victim's own signature in a true checkpoint would show it that it has forgotten something.
		w.drop(func(from, _ *machine, m wire.Message) bool { return from.seat == 1 && says(m, cert.KindCheckpoint) })
		for seat := range retired.Seats() {
			outgoing := w.at(seat)
			w.changeRoster(seat, true)
			w.await(w.unanswered)
			w.await(w.absent)
			outgoing.switchOff()
		}
		w.await(w.referee.unsaved)
		w.pass(2 * time.Second)
		victim, away, changes := w.at(1), setOf(7, 8, 10, 11), w.at(0).verifier.Changes(1)
		w.network.split(away, false)
		w.mustWin(w.insistAt(w.sign(claim.Name, claim), setOf(0)))

		// The victim comes back with an empty disk, and reaches no honest peer.
		for seat := range int(w.size) {
			w.network.blocked[seat] = w.network.blocked[seat].With(victim.seat)
		}
		w.network.blocked[victim.seat] = w.size.All()
		victim.replaceDisk(faultfs.NewMemory())
		w.referee.forgive(victim) // It is judged by what comes of it.
		var request *wire.Rejoin
		w.adversary.eavesdrop = func(m wire.Message) {
			if p, ok := m.(*wire.Heartbeat); ok && p.Rejoin != nil && p.Rejoin.Seat == victim.seat {
				request = p.Rejoin
			}
		}
		w.until(func() bool { return request != nil })

		// The forged checkpoint has no names, and a state that grants the request.
		granted := epoch.Epoch{Number: 1, Roster: roster}
		granted.Rejoins[victim.seat] = epoch.Rejoin{Nonce: request.Nonce, Granted: 1}
		forged := &wire.Snapshot{Checkpoint: new(cert.CertifiedCheckpoint), ExecutorState: codec.Append(nil, &executor.State{Epoch: granted, Ended: 1})}
		k := forged.Checkpoint
		k.Number, k.Fold = 1, executor.Hash(forged.ExecutorState)
		delete(w.referee.checkpoints, place{number: 1})
		var votes []cert.Signed
		for _, seat := range slices.Collect((followers | retired).Seats()) {
			votes = append(votes, w.adversary.say(cert.Header{Roster: 1}, seat, k.Entry()).Signed(0))
		}
		k.Certificate = ballot.Assemble(votes, k.Entry(), w.size)
		w.adversary.tell(victim, 3, forged)
		w.pass(time.Second)
		w.adversary.tell(victim, 3, &wire.Rosters{Changes: changes})
		w.pass(time.Second)
		if behind := w.at(11); leadBack { // It is shown a true checkpoint that lacks the update.
			k := behind.ledger.Checkpoint()
			must(0, victim.ledger.Extend(must(ledger.Verify(&k.Checkpoint, 0, behind.ledger.Pages(&wire.GetPages{Count: k.Pages, Size: k.Pages})))))
			for _, f := range behind.stored() {
				if executor.Hash(f.Snapshot) == k.Fold {
					w.adversary.tell(victim, 3, &wire.Snapshot{Checkpoint: k, ExecutorState: f.Snapshot})
				}
			}
			w.pass(time.Second)
			if w.assume(victim.ledger.Checkpoint().Number == k.Number); victim.status().State == wire.Live {
				w.violate("%v takes part again in an epoch in which it has forgotten what it said", victim)
			}
		}

		// A reader who knows of every change begins only now.
		reader := cert.NewVerifier(w.cast.genesis)
		w.assume(reader.Follow(changes...) == nil)
		ask, answer := &cert.Ask{Names: []record.NameHash{claim.Slot().Name}}, new(cert.Answer)
		w.Read(ask.Nonce[:])
		var err error
		answer.Checkpoint, answer.Items, err = w.at(11).ledger.Prove(ask.Names)
		w.assume(err == nil && answer.Items[0].Version() == 1)
		question := &cert.Question{Checkpoint: answer.Checkpoint.Number, Asks: []cert.ShortAsk{ask.Short()}}
		for _, m := range w.machines {
			if m.lies {
				lie := &cert.Statement{Roster: reader.Roster().Version(), Seat: m.seat, Asks: 1, Question: question.Tree().Root()}
				lie.Signature, answer.Statements = m.key.Sign(lie.Message(w.cast.id)), append(answer.Statements, lie)
			} else if m.node != nil && m.node.Statement(question) != nil {
				answer.Statements = append(answer.Statements, m.node.Statement(question))
			}
		}
		reading, err := reader.Answer(ask, answer)
		w.assume(err == nil)
		if vouchers, err := reading.Fresh(&answer.Items[0]); err == nil {
			w.violate("a reader with roster %d takes version 1 for fresh on the word of seats %013b, after version 2 was saved", reader.Roster().Version(), vouchers)
		}
		w.referee.epochs[0] = slices.DeleteFunc(w.referee.epochs[0], func(e uint64) bool { return e == granted.Number })
	})
}
