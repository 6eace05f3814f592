package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// The liars lead, leave one honest operator behind at the end of an epoch, and give receipts only for their own writes. In the next
// epoch they complete a checkpoint for themselves alone, and offer that operator a snapshot which keeps it out. The other eight can
// neither make a claim due nor depose the leader, and they let the epoch end. The liars then show the checkpoint, and begin again.
func TestAttackByBaitingAnOperatorOutOfEveryEpoch(t *testing.T) {
	t.Parallel()
	t.Run("with pages that nobody serves", func(t *testing.T) {
		underEachWait(t, func(t *testing.T, rules roster.Rules) { baitOutOfEveryEpoch(t, rules, true) })
	})
	t.Run("with a checkpoint of the epoch before", func(t *testing.T) {
		underEachWait(t, func(t *testing.T, rules roster.Rules) { baitOutOfEveryEpoch(t, rules, false) })
	})
}

func baitOutOfEveryEpoch(t *testing.T, rules roster.Rules, withPages bool) {
	s := usual(13, leaders)
	s.rules = rules
	play(t, s, func(w *world) {
		w.await(w.absent)
		w.pass(time.Second)
		w.drop(func(_, to *machine, m wire.Message) bool { return to.seat == 12 && !is[*wire.Pulse](m) }) // Until the first epoch has ended.
		w.pass(time.Second)
		victim, leader, seats := w.at(12), w.machines[0], slices.Collect(leaders.Seats())
		requests, hoarding := map[uint64]*wire.Rejoin{}, false
		var opens time.Duration
		w.network.drops = func(from, to *machine, message wire.Message) bool {
			if is[*wire.Reports](message) && to == leader && w.now < opens { // So the first checkpoint waits for the liars' write.
				to.turn(opens-w.now, func() { to.receive(from.seat, message, false) })
				return true
			}
			if to == victim && !is[*wire.Pulse](message) && leader.status().Epoch == 0 {
				return true
			}
			// The liars' snapshot must come first. It comes late, since a server waits 8 s longer for pages than a machine here.
			if to == victim && is[*wire.Snapshot](message) && withPages && w.now < opens+2200*ms {
				return true
			}
			if b, ok := message.(*wire.Bundle); ok && to.lies {
				return !leaders.Has(b.Seat)
			}
			if !from.lies || to.lies || to == victim {
				return from.lies && to == victim
			}
			switch m := message.(type) {
			case *wire.Pulse:
				if m.Live && requests[m.Epoch] == nil {
					r := &wire.Rejoin{Epoch: m.Epoch, Seat: seats[len(requests)%len(seats)]}
					r.Signature, requests[m.Epoch] = w.cast.keys[r.Seat].Sign(r.Message(w.cast.id, 0)), r
				}
				if r := requests[m.Epoch]; r != nil && r.Seat == from.seat {
					m.Rejoin = r
				}
			case *wire.Batch:
				signs := func(e cert.Entry) bool { return e.Kind == cert.KindCheckpoint && e.Number == m.Header.Epoch+1 }
				if m.Header.Epoch == 0 || !slices.ContainsFunc(m.Entries, signs) {
					break
				}
				if rest := slices.DeleteFunc(slices.Clone(m.Entries), signs); len(rest) > 0 {
					w.adversary.tell(to, from.seat, w.adversary.say(*m.Header, from.seat, rest...))
				}
				return true
			case *wire.Checkpoint, *wire.Snapshot:
				return hoarding
			}
			return false
		}

		var claim *client
		var began time.Duration
		for epoch := uint64(0); claim == nil || claim.outcome == nil && w.now < began+patience; {
			w.until(func() bool { return leader.status().Epoch > epoch || claim != nil && claim.outcome != nil })
			epoch, hoarding, opens = leader.status().Epoch, true, w.now+400*ms
			if withPages {
				w.submit(w.sign(w.coin(0), nil), setOf(0))
			}
			if w.pass(100 * ms); claim == nil {
				claim, began = w.insistAt(w.sign("a.ark", nil), w.honest()), w.now
			}
			w.pass(2400 * ms)
			hoarded := leader.snapshot()
			if withPages {
				w.tell(setOf(victim.seat), 3, hoarded)
			} else {
				for range 100 {
					w.tell(setOf(victim.seat), 3, w.referee.snapshots[place{number: epoch - 1}])
					w.pass(10 * ms)
				}
			}
			w.pass(opens + 4*time.Second - w.now)
			w.tell(setOf(victim.seat), 3, hoarded)
			hoarding = false
		}
		if w.now > began+15*time.Second {
			w.violate("by ending %d epochs the liars have held up a claim for %v", len(requests), w.now-began)
		}
	})
}
