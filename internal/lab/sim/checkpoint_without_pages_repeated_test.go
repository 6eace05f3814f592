package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
)

// One honest operator is cut off for a while. The liars keep each checkpoint's certificate to themselves, and offer it to that
// operator. As soon as it has given up on the pages, they show the certificate to the others, who at once sign the next checkpoint. The
// liars are nearer than its honest peers, so that one reaches it first.
func TestAttackByOneBaitAfterAnother(t *testing.T) {
	play(t, usual(13, followers), func(w *world) {
		w.await(w.absent)
		victim, liar := w.at(1), w.machines[3]
		w.network.isolate(victim.seat)
		var write func()
		write = func() { // So every checkpoint has a page.
			w.submit(w.sign(w.coin(0), nil), setOf(liar.seat))
			w.after(200*ms, write)
		}
		write()
		w.pass(5 * time.Second)

		signs := func(e cert.Entry) bool { return e.Kind == cert.KindCheckpoint }
		w.network.drops = func(from, to *machine, message wire.Message) bool {
			switch m := message.(type) {
			case *wire.WantSnapshot:
				w.tell(w.honest(victim.seat), liar.seat, &wire.Checkpoint{Certified: liar.ledger.Checkpoint()})
			case *wire.Batch:
				if from.lies && !to.lies && slices.ContainsFunc(m.Entries, signs) {
					if rest := slices.DeleteFunc(slices.Clone(m.Entries), signs); len(rest) > 0 {
						w.adversary.tell(to, from.seat, w.adversary.say(*m.Header, from.seat, rest...))
					}
					return true
				}
			case *wire.Checkpoint, *wire.Snapshot:
				if from.lies && !to.lies {
					return true
				}
			}
			if far := from == victim || to == victim; far && !from.lies && !to.lies && w.network.blocked[victim.seat] == 0 {
				to.turn(100*ms, func() { to.receive(from.seat, message, false) })
				return true
			}
			return false
		}
		w.pass(2 * time.Second)
		var bait *wire.Snapshot
		var offer func()
		offer = func() {
			if bait == nil || bait.Checkpoint.Number < liar.ledger.Checkpoint().Number {
				bait = liar.snapshot()
			}
			if bait.Checkpoint.Number > w.at(0).checkpoint {
				w.tell(setOf(victim.seat), liar.seat, bait)
			}
			w.after(10*ms, offer)
		}
		offer()
		w.network.heal()
		missed := w.at(0).checkpoint
		w.inTime(15*time.Second, "the return", func() {
			w.await(func() string {
				if victim.checkpoint < missed {
					return victim.String() + " has not caught up"
				}
				return ""
			})
		})
	})
}
