package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/net/wire"
)

// An outgoing operator that is behind learns that its last epoch has ended just while it fetches a checkpoint of that epoch.
func TestAnOperatorThatRetiresWhileItResumesStaysRetired(t *testing.T) {
	play(t, usual(4, 0), func(w *world) {
		w.await(w.absent)
		outgoing := w.at(1)
		mend := w.drop(func(_, to *machine, _ wire.Message) bool { return to == outgoing })
		w.until(func() bool { return w.at(0).checkpoint > outgoing.checkpoint+uint64(w.limits.Kept) })
		old := w.at(0).snapshot()
		outgoing.pausedUntil = w.now + 5*time.Second
		w.changeRoster(1, true)
		w.pass(5*time.Second - ms)

		w.assume(outgoing.verifier.Follow(w.at(0).verifier.Changes(1)...) == nil)
		w.assume(outgoing.receive(0, old, true) == nil && outgoing.node.Stats().Resumptions == 1)
		outgoing.node.SeeShard(w.at(0).ledger.Checkpoint())
		w.assume(outgoing.status().State == wire.Retired)
		mend()
		if w.pass(10 * time.Second); outgoing.status().State != wire.Retired {
			w.violate("%v is %v again, after it had retired", outgoing, outgoing.status().State)
		}
	})
}

// A retired operator hears at once that its seat was given back, and that it has been taken away again. The liars fall silent before
// the epoch of the roster in between has ended, so it is needed for that.
func TestARetiredOperatorHelpsToEndAnEpochInWhichItWasSeatedAgain(t *testing.T) {
	play(t, usual(13, followers), func(w *world) {
		w.await(w.absent)
		first := w.at(1)
		w.changeRosterAndCall(1)
		w.await(w.unanswered)
		w.await(w.absent)
		w.until(func() bool { return first.status().State == wire.Retired })

		w.network.isolate(first.seat)
		w.submitChange(must(w.referee.roster().Replace(1, w.cast.operator(1))))
		w.until(func() bool { return w.at(0).inForce == 3 })
		w.pass(2 * time.Second)
		w.submitChange(must(w.referee.roster().Replace(1, w.cast.operator(13))))
		w.until(func() bool { return w.at(0).verifier.Roster().Version() == 4 })
		w.adversary.silence()
		w.pass(time.Second)
		w.assume(w.at(0).inForce == 3 && first.verifier.Roster().Version() == 2)
		w.assume(first.verifier.Follow(w.at(0).verifier.Changes(1)...) == nil)
		w.network.heal()
		w.settle()
	})
}

// The others have ended the epoch while the outgoing operator was down, so none of them takes it for a peer when it is back.
func TestAnOperatorThatWasDownForItsHandoverRetires(t *testing.T) {
	play(t, usual(4, 0), func(w *world) {
		w.await(w.absent)
		outgoing := w.at(1)
		outgoing.crash(10 * time.Second)
		w.changeRoster(1, true)
		if w.pass(20 * time.Second); outgoing.status().State != wire.Retired {
			w.violate("%v is %v, and has not retired", outgoing, outgoing.status().State)
		}
	})
}
