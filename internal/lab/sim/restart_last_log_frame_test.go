package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/ballot"
	"github.com/ark-registry/ark/internal/core/executor"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// An operator is shown many blocks at once, endorses a winner of the last, and is at once given a checkpoint to resume from. The
// frame with that endorsement is written after the session has ended. It must be kept until a checkpoint has the winner, or a restart
// lets the operator vouch for the version before.
func TestAttackOnTheLastFrameOfASession(t *testing.T) {
	attack(t, followers, func(w *world) {
		w.adversary.vices |= flattering // So the log goes on without the victim.
		claim, victim, first := w.claimed("a.ark"), w.at(1), w.at(0)
		release, told, untold := w.release(claim), setOf(0, 2, 4, 5, 7), setOf(8, 10, 11)

		// The liars keep every commit and every checkpoint, to show the victim later.
		commits, snapshots := map[uint64]*ballot.Box{}, map[uint64]*wire.Snapshot{}
		w.adversary.eavesdrop = func(message wire.Message) {
			b, _ := message.(*wire.Batch)
			for i := 0; b != nil && i < len(b.Entries); i++ {
				if e := b.Entries[i]; e.Kind == cert.KindCommit {
					if commits[e.Number] == nil {
						commits[e.Number] = new(ballot.Box)
						for liar := range followers.Seats() {
							commits[e.Number].Add(ballot.Vote{Batch: w.adversary.say(*b.Header, liar, e)}, w.size)
						}
					}
					commits[e.Number].Add(ballot.Vote{Batch: b, Index: i}, w.size)
				}
			}
		}
		nextCheckpoint := func() (height uint64) {
			at := first.checkpoint
			w.until(func() bool { return first.checkpoint > at })
			k := first.ledger.Checkpoint()
			for _, f := range first.stored() {
				if state, err := executor.Restore(&k.Checkpoint, f.Snapshot, first.verifier); err == nil {
					snapshots[k.Number], height = &wire.Snapshot{Checkpoint: k, ExecutorState: f.Snapshot}, state.Log.Height
				}
			}
			return height
		}
		show := func(height uint64) { // The victim is given the log up to there, all in one turn.
			m := &wire.Blocks{Decision: commits[height].Quorum}
			for at := height; at > victim.status().Height; at-- {
				m.Blocks = []*wire.Block{w.referee.blocks[w.referee.decided[place{number: at}]]}
				w.assume(victim.receive(3, m, true) == nil)
			}
		}

		// Five others give receipts for a release. The victim then hears no more of the log.
		nextCheckpoint()
		b := w.bundle(told, 3, release)
		w.pass(200 * ms)
		deaf := setOf(victim.seat)
		w.drop(func(_, to *machine, m wire.Message) bool {
			return deaf.Has(to.seat) && !is[*wire.Heartbeat](m) || untold.Has(to.seat) && is[*wire.Copy](m)
		})
		w.adversary.vices &^= flattering
		echo := w.adversary.eavesdrop
		w.adversary.eavesdrop = func(message wire.Message) {
			echo(message)
			if b, ok := message.(*wire.Batch); ok && !deaf.Has(b.Header.Seat) {
				w.liarsSay(setOf(b.Header.Seat), b.Entries...)
			}
		}
		ends := nextCheckpoint()
		nextCheckpoint()
		bait := snapshots[first.checkpoint]
		w.tell(setOf(victim.seat), 3, &wire.Checkpoint{Certified: bait.Checkpoint})
		later := []uint64{nextCheckpoint(), nextCheckpoint()}

		// The release falls due, and four endorse it. One hears no more, and three cannot get its bundle.
		deaf = deaf.With(7)
		w.liarsReport(w.honest(), vouch(0, b))
		w.pass(300 * ms)
		due := first.status().Height
		w.assume(!w.referee.hasWon(release.Digest()))

		// The victim is shown all that just as it signs a checkpoint, and is given a later one before it can begin another frame.
		w.pass(w.limits.ResumeAfter)
		show(ends)
		victim.tick()
		for steps := victim.disk.Steps(); victim.disk.Steps() == steps; {
			w.pass(ms / 10)
		}
		w.assume(victim.receive(3, b, true) == nil)
		show(due)
		victim.tick()
		w.assume(victim.receive(3, bait, true) == nil && victim.node.Stats().Resumptions == 1)
		victim.missTurns(100 * ms) // It finds meanwhile that it has the pages.
		w.until(func() bool { return victim.status().State == wire.Live })

		// A liar asks it for all that it has said, and has the ninth endorsement.
		w.tell(setOf(victim.seat), 3, &wire.Heartbeat{Run: 1, Serial: 1, Live: true, Roster: 1})
		w.until(func() bool { return w.referee.hasWon(release.Digest()) })

		// It passes two checkpoints, neither of which has the release, and restarts.
		for _, height := range later {
			at := victim.checkpoint
			show(height)
			w.tell(setOf(victim.seat), 3, &wire.Checkpoint{Certified: snapshots[at+1].Checkpoint})
			w.until(func() bool { return victim.checkpoint > at })
			w.pass(50 * ms)
		}
		victim.storedList(cert.NewWinners([]*record.Record{w.referee.winners[release.Slot()]}).Digest()) // A resumption would need it too.
		victim.crash(0)
		w.until(func() bool { return victim.status().State == wire.Live })
		w.pass(time.Second)

		ask, answer := &cert.Ask{Names: []record.NameHash{claim.Slot().Name}}, new(cert.Answer)
		w.Read(ask.Nonce[:])
		var err error
		answer.Checkpoint, answer.Items, err = victim.ledger.Prove(ask.Names)
		w.assume(err == nil && answer.Items[0].Version() == 1)
		question := &cert.Question{Checkpoint: answer.Checkpoint.Number, Asks: []cert.ShortAsk{ask.Short()}}
		for _, m := range w.machines {
			if m.lies {
				lie := &cert.Statement{Roster: 1, Seat: m.seat, Asks: 1, Question: question.Tree().Root()}
				lie.Signature, answer.Statements = m.key.Sign(lie.Message(w.cast.id)), append(answer.Statements, lie)
			} else if s := m.node.Statement(question); s != nil {
				answer.Statements = append(answer.Statements, s)
			}
		}
		reading, err := cert.NewVerifier(w.cast.genesis).Answer(ask, answer)
		w.assume(err == nil)
		if vouchers, err := reading.Fresh(&answer.Items[0]); err == nil {
			w.violate("a reader takes version 1 for fresh on the word of seats %013b, after version 2 was certified", vouchers)
		}
	})
}
