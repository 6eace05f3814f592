package sim

import (
	"slices"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/fold"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/knownbug"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// proof returns a name's record, with a path to the first honest operator's checkpoint.
func (w *world) proof(name string) *cert.Certified {
	k, items, err := w.serving()[0].ledger.Prove([]record.NameHash{record.HashName(name)})
	must(0, err)
	return &cert.Certified{Record: items[0].Record, Checkpoint: k, Path: items[0].Path}
}

// Four honest operators are cut off while the other nine save a claim, certify a change of key and end the epoch. With the key that has
// then left, the liars end the same epoch again for those four, under the very same change, and show that end to the newcomer. The
// second roster then has nine signers on a ledger without the claim, and none of their keys is retired.
func TestAttackByEndingAnEpochAgainWithItsOutgoingKey(t *testing.T) {
	knownbug.Expect(t, "two-ends", "accepts the certificate of another first version")
	const outgoing = 1
	informed, cutOff := setOf(0, 2, 4, 5), setOf(7, 8, 10, 11)
	var saved *cert.Certified
	genuine := side(t, cutOff, func(w *world) {
		w.claimed("a.ark")
		saved = w.proof("a.ark")
		must(0, cert.NewVerifier(w.cast.genesis).Certified(saved))
		w.submitChange(must(w.referee.roster().Replace(outgoing, w.cast.operator(13))))
		w.until(func() bool { return w.machines[outgoing].status().State == wire.Retired })
	})
	forged := side(t, informed, func(w *world) {
		w.changeRoster(outgoing, true)
		w.await(w.unanswered)
		w.await(w.absent)
		w.machines[outgoing].switchOff()
		w.claimed("b.ark")
	})

	reader := must(cert.NewReader(genuine.cast.genesis, genuine.at(0).verifier.Changes(0)...))
	if version, err := forged.freshVersion(reader, "a.ark"); err == nil && version == 0 {
		t.Errorf("a reader that was handed the newest roster takes it for fresh that a.ark has never been claimed")
	}
	forged.claimed("a.ark")
	if stolen := forged.proof("a.ark"); reader.Certified(stolen) == nil && stolen.Record.Digest() != saved.Record.Digest() {
		t.Errorf("that reader accepts the certificate of another first version of a.ark")
	}
}

// The same with no newcomer. The ninth signer would be an operator that has endorsed the claim and signed the true last checkpoint,
// and has never been shown that checkpoint's certificate.
func TestAttackByEndingAnEpochAgainForOneWhoSignedItsTrueEnd(t *testing.T) {
	const outgoing, turned = 1, 5
	informed, cutOff := setOf(0, 2, 4, turned), setOf(7, 8, 10, 11)
	endAgain := func(w *world) {
		for range 10 {
			w.claimed(w.coin(0))
		}
		w.submitChange(must(w.referee.roster().Replace(outgoing, w.cast.operator(13))))
		w.until(func() bool { return w.machines[outgoing].status().State == wire.Retired })
		w.machines[outgoing].switchOff()
	}
	secondEnd := side(t, informed, endAgain).machines[outgoing].snapshot()
	var saved *record.Record
	genuine := side(t, cutOff, func(w *world) {
		saved = w.claimed("a.ark")
		w.pass(2_000 * ms)
		w.drop(func(from, to *machine, m wire.Message) bool {
			handsOver := func(f *signer.Frame) bool { return fold.RosterOf(f.Snapshot) == 2 }
			return to.seat == turned && (says(m, cert.KindCheckpoint) && slices.ContainsFunc(from.stored(), handsOver) ||
				is[*wire.Checkpoint](m) || is[*wire.Snapshot](m))
		})
		w.changeRoster(outgoing, true)
		w.until(func() bool { return w.machines[outgoing].status().State == wire.Retired })
		m := w.at(turned)
		w.assume(m.status().Epoch == 0 && m.holds(saved.Slot()) && secondEnd.Checkpoint.Number > m.checkpoint+uint64(w.limits.Kept))
		before := m.node.Stats().Resumptions
		if must(0, m.receive(3, secondEnd, true)); m.node.Stats().Resumptions > before {
			w.violate("%v has signed the true end of the epoch, and fetches another", m)
		}
	})
	side(t, informed, func(w *world) {
		endAgain(w)
		m := w.bringOver(genuine.at(turned))
		if w.pass(20_000 * ms); !m.holds(saved.Slot()) || m.inForce == 2 {
			w.violate("%v has signed the true end of the epoch, and after a restart it goes on from another", m)
		}
	})
}
