package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// Four operators are cut off while another rejoins, and then while an honest operator hands its seat over. Liars keep the new roster's first
// checkpoint to themselves, show it to the four, and fall silent. The four need the handover. Five honest operators have it, but one is the
// newcomer, whom they do not take for a peer yet. They must not take it for bait for ever. No retired key signs anything.
func TestLaggardsTakeAHandoverWhoseFifthHolderIsTheNewcomer(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ shown, restarted, sendingHeartbeats bool }{
		"shown the next checkpoint": {shown: true},
		"not shown it":              {},
		// They can then reach the checkpoint before the handover, but may not vote there, since four peers are in a later epoch.
		"restarted, and the liars send heartbeats":     {restarted: true, sendingHeartbeats: true},
		"not restarted, and the liars send heartbeats": {sendingHeartbeats: true},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, usual(13, followers), func(w *world) {
				w.await(w.absent)
				laggards, outgoing, busy := setOf(7, 8, 10, 11), w.at(5), w.claimed("busy.ark")
				liar := w.machines[slices.IndexFunc(w.machines, func(m *machine) bool { return m.lies })]
				for seat := range laggards.Seats() {
					w.network.isolate(seat)
				}
				w.at(1).crash(0)
				w.until(w.at(1).answers)

				// Liars keep back their signatures of the handover from the outgoing operator, and of the next checkpoint from everybody.
				w.network.drops = func(from, to *machine, message wire.Message) bool {
					if !from.lies || to.lies {
						return false
					}
					b, _ := message.(*wire.Batch)
					return is[*wire.Checkpoint](message) || is[*wire.Snapshot](message) ||
						says(message, cert.KindCheckpoint) && (b.Header.Roster == 2 || to == outgoing && to.node.Stats().Closing)
				}
				var write func()
				write = func() { // So the handover has a page of its own.
					if w.at(0).inForce == 1 {
						w.submit(w.sign(busy.Name, w.referee.newest[busy.Slot().Name]), setOf(0))
						w.after(150*ms, write)
					}
				}
				write()
				w.changeRosterAndCall(outgoing.seat)
				w.until(func() bool {
					k := liar.ledger.Checkpoint()
					return k.Certificate.Members[0].Header.Roster == 2
				})
				next, changes := liar.ledger.Checkpoint(), liar.verifier.Changes(0)
				w.assume(w.at(0).checkpoint == next.Number-1 && outgoing.checkpoint == next.Number-2)
				w.adversary.silence()
				if w.tell(laggards, liar.seat, &wire.Rosters{Changes: changes}); c.shown {
					w.pass(10 * ms)
					w.tell(laggards, liar.seat, &wire.Checkpoint{Certified: next})
				}
				for seat := range laggards.Seats() {
					if c.restarted {
						w.at(seat).crash(0)
					}
				}
				if w.pass(time.Second); c.sendingHeartbeats {
					w.sendHeartbeatsAsIfAhead(laggards, 1)
				}

				w.network.heal()
				w.await(w.absent)
				w.claimed("a.ark")
			})
		})
	}
}

// The other way round. Four operators have missed two changes, so they take the second newcomer for their peer, and the fifth holder is
// the outgoing operator. The liars stop helping before that one's last epoch has ended, but go on sending heartbeats.
func TestLaggardsTakeACheckpointWhoseFifthHolderIsTheOutgoingOperator(t *testing.T) {
	t.Parallel()
	for name, sendingHeartbeats := range map[string]bool{"the liars send heartbeats": true, "they are silent": false} {
		t.Run(name, func(t *testing.T) {
			play(t, usual(13, followers), func(w *world) {
				w.await(w.absent)
				laggards := setOf(7, 8, 10, 11)
				for seat := range laggards.Seats() {
					w.network.isolate(seat)
				}
				w.amendRules()
				w.until(func() bool { return w.at(0).node.Stats().TakenUp == 2 })
				w.changeRosterAndCall(5)
				w.until(func() bool { return w.at(0).verifier.Roster().Version() == 3 })
				w.adversary.silence()
				w.pass(time.Second)
				w.assume(w.at(0).inForce == 2)

				if sendingHeartbeats {
					w.sendHeartbeatsAsIfAhead(laggards, 1)
				}
				// A laggard that had heard fewer than five peers would fetch whatever it was shown.
				mend := w.drop(func(_, _ *machine, m wire.Message) bool { return is[*wire.Snapshot](m) })
				w.network.heal()
				w.pass(time.Second)
				mend()
				w.await(w.absent)
				w.claimed("a.ark")
			})
		})
	}
}

// The plainest case. Four operators are cut off while an honest one is replaced. The liars then stop helping, but go on sending heartbeats.
func TestLaggardsTakeACheckpointOfARosterThatTheyHaveYetToTakeUp(t *testing.T) {
	t.Parallel()
	for name, sendingHeartbeats := range map[string]bool{"the liars send heartbeats": true, "they are silent": false} {
		t.Run(name, func(t *testing.T) {
			play(t, usual(13, followers), func(w *world) {
				w.await(w.absent)
				laggards := setOf(7, 8, 10, 11)
				for seat := range laggards.Seats() {
					w.network.isolate(seat)
				}
				outgoing := w.at(5)
				w.changeRosterAndCall(outgoing.seat)
				w.until(func() bool { return w.at(0).node.Stats().TakenUp == 2 && outgoing.status().State == wire.Retired })
				outgoing.switchOff()
				w.adversary.silence()
				if w.pass(time.Second); sendingHeartbeats {
					w.sendHeartbeatsAsIfAhead(laggards, 1)
				}
				w.network.heal()
				w.await(w.absent)
				w.claimed("a.ark")
			})
		})
	}
}

// sendHeartbeatsAsIfAhead has the liars say, from now on, that they take part in the newest epoch and have no checkpoint.
func (w *world) sendHeartbeatsAsIfAhead(to roster.Set, serial uint64) {
	for liar := range w.liars.Seats() {
		w.tell(to, liar, &wire.Heartbeat{Run: 1, Serial: serial, Live: true, Roster: w.referee.roster().Version(), Epoch: w.at(0).status().Epoch})
	}
	w.after(200*ms, func() { w.sendHeartbeatsAsIfAhead(to, serial+1) })
}
