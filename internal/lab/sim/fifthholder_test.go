package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
)

// Four operators are cut off while an epoch ends, and then while an honest operator hands its seat over. Liars keep the new roster's first
// checkpoint to themselves, show it to the four, and fall silent. The four need the handover. Five honest operators have it, but one is the
// newcomer, whom they do not take for a peer yet. They must not take it for bait for ever. No retired key signs anything.
func TestLaggardsTakeAHandoverWhoseFifthHolderIsTheNewcomer(t *testing.T) {
	for name, shown := range map[string]bool{"shown the next checkpoint": true, "not shown it": false} {
		t.Run(name, func(t *testing.T) {
			play(t, usual(13, followers), func(w *world) {
				w.await(w.absent)
				laggards, outgoing := setOf(7, 8, 10, 11), w.at(5)
				liar := w.machines[slices.IndexFunc(w.machines, func(m *machine) bool { return m.lies })]
				for seat := range laggards.Seats() {
					w.network.isolate(seat)
				}
				w.at(1).crash(0)
				w.until(func() bool { return w.at(1).status().Epoch > 0 })

				// Liars keep back their signatures of the handover from the outgoing operator, and of the next checkpoint from everybody.
				w.network.drops = func(from, to *machine, message wire.Message) bool {
					if !from.lies || to.lies {
						return false
					}
					b, _ := message.(*wire.Batch)
					return is[*wire.Checkpoint](message) || is[*wire.Snapshot](message) ||
						says(message, cert.KindCheckpoint) && (b.Header.Roster == 2 || to == outgoing && to.node.Stats().Closing)
				}
				w.changeRoster(outgoing.seat, true)
				w.until(func() bool {
					k := liar.ledger.Checkpoint()
					return k.Certificate.Members[0].Header.Roster == 2
				})
				next, changes := liar.ledger.Checkpoint(), liar.verifier.Changes(0)
				w.assume(w.at(0).checkpoint == next.Number-1 && outgoing.checkpoint == next.Number-2)
				w.adversary.silence()
				if w.tell(laggards, liar.seat, &wire.Rosters{Changes: changes}); shown {
					w.pass(10 * ms)
					w.tell(laggards, liar.seat, &wire.Checkpoint{Certified: next})
				}
				w.pass(time.Second)

				w.network.heal()
				w.await(w.absent)
				w.claimed("a.ark")
			})
		})
	}
}

// The other way round. Four operators have missed two changes, so they take the second newcomer for their peer, and the fifth holder is
// the outgoing operator. The liars stop helping before that one's last epoch has ended, but one of them goes on pulsing.
func TestLaggardsTakeACheckpointWhoseFifthHolderIsTheOutgoingOperator(t *testing.T) {
	for name, pulsing := range map[string]bool{"a liar pulses": true, "all liars are silent": false} {
		t.Run(name, func(t *testing.T) {
			play(t, usual(13, followers), func(w *world) {
				w.await(w.absent)
				laggards := setOf(7, 8, 10, 11)
				for seat := range laggards.Seats() {
					w.network.isolate(seat)
				}
				w.amendRules()
				w.until(func() bool { return w.at(0).node.Stats().TakenUp == 2 })
				w.changeRoster(5, true)
				w.until(func() bool { return w.at(0).verifier.Roster().Version() == 3 })
				w.adversary.silence()
				w.pass(time.Second)
				w.assume(w.at(0).inForce == 2)

				var pulse func(serial uint64)
				pulse = func(serial uint64) {
					w.tell(laggards, 3, &wire.Pulse{Run: 1, Serial: serial, Live: true, Roster: 3, Epoch: w.at(0).status().Epoch})
					w.after(200*ms, func() { pulse(serial + 1) })
				}
				if pulsing {
					pulse(1)
				}
				w.network.heal()
				w.await(w.absent)
				w.claimed("a.ark")
			})
		})
	}
}
