package sim

import (
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/core/epoch"
	"github.com/ark-registry/ark/internal/core/executor"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// The offline keys that a rescue has retired sign its record again, with a restart of their own, so their chain has the true scopes.
// They show that to an operator that has lost its disk and its rosters, with a state that lets it back into an epoch where it has spoken.
func TestAttackByFramingAnOperatorWithATwinOfATrueRescue(t *testing.T) {
	attack(t, followers, func(w *world) {
		f, victim, genuine := w.retireAtOnce(), w.at(1), w.rescue(rescuedSeats)
		f.isolate(victim)
		grant := func() epoch.Epoch {
			victim.replaceDisk(faultfs.NewMemory())
			f.disregard(victim)
			requests := w.keepRequests()
			w.until(func() bool { return len(*requests) > 0 })
			e := epoch.Epoch{Number: rescuedAt + 2, Roster: 2}
			e.Rejoins[victim.seat] = epoch.Rejoin{Nonce: (*requests)[0].Nonce, Granted: e.Number}
			return e
		}
		firstBatch := func() (s cert.Signed) {
			for _, frame := range victim.stored() { // It sends them to whoever says that it is live.
				if frame.Batch != nil && frame.Batches == 1 {
					s.Header = frame.Batch.Header
				}
			}
			return s
		}

		e := grant()
		must(0, victim.verifier.Follow(genuine))
		f.show(f.underTheSecondRoster(e, e.Number+1, w.keyAfterTheRescue), 3, victim)
		evidence, judge := &cert.Evidence{A: firstBatch()}, victim.verifier
		w.assume(evidence.A.Header != nil)

		e = grant()
		state := codec.Append(nil, &executor.State{Epoch: e, Ended: e.Number})
		restart := cert.Checkpoint{Number: e.Number, Fold: executor.Hash(state)}
		twin := &cert.Rescue{Restarts: []cert.Restart{{Checkpoint: restart}}}
		for key := range (followers | rescuedSeats).Seats() {
			twin.Shares = append(twin.Shares, record.OwnerSignature{Key: key, Signature: w.cast.offline[key].Sign(twin.Message(w.cast.id, genuine.Record))})
		}
		must(0, victim.verifier.Follow(&cert.Certified{Record: genuine.Record, Rescue: twin}))
		f.show(&wire.Snapshot{Checkpoint: &cert.CertifiedCheckpoint{Checkpoint: restart}, ExecutorState: state}, 3, victim)

		if evidence.B = firstBatch(); judge.Evidence(evidence) == nil {
			w.violate("on the true chain, and under its newest roster, %v", evidence)
		}
		if victim.answers() {
			w.violate("%v vouches under the true roster, from a forged ledger", victim)
		}
	})
}
