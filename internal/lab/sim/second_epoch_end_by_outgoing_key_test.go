package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/executor"
	"github.com/ark-registry/ark/internal/core/signer"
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
// then left, the liars end the same epoch again for those four, under the very same change, and show that end to the newcomer. If it
// joined them, the second roster would have nine signers on a ledger without the claim, and none of their keys would be retired.
func TestAttackByEndingAnEpochAgainWithItsOutgoingKey(t *testing.T) {
	const outgoing = 1
	informed, cutOff := setOf(0, 2, 4, 5), setOf(7, 8, 10, 11)
	genuine := side(t, cutOff, func(w *world) {
		w.claimed("a.ark")
		w.submitChange(must(w.referee.roster().Replace(outgoing, w.cast.operator(13))))
		w.until(func() bool { return w.machines[outgoing].status().State == wire.Retired })
	})
	forged := side(t, informed, func(w *world) {
		w.changeRoster(outgoing, true)
		w.await(w.unanswered)
		w.until(func() bool { return w.machines[outgoing].status().State == wire.Retired })
		w.machines[outgoing].switchOff()
		w.machines[outgoing].trueEnd, w.outgoingCalls = genuine.machines[outgoing].trueEnd, true // Its party knows only that one.
		w.insist(w.sign("b.ark", nil))
		w.pass(time.Minute)
	})

	reader := must(cert.NewReader(genuine.cast.genesis, genuine.at(0).verifier.Changes(0)...))
	for _, m := range forged.serving() {
		if m.inForce == 2 || reader.Checkpoint(m.ledger.Checkpoint(), 0) == nil {
			t.Errorf("the attack worked on %v, which has gone on from the second end, on a ledger without the saved claim", m)
		}
	}
}

// What that costs. Beside four silent seats, the successor of an honest operator waits for one of them, or for a person.
func TestANewcomerIsTheNinthOnlyOnTheOutgoingPartysWord(t *testing.T) {
	t.Parallel()
	for name, release := range map[string]func(w *world){
		"a fifth returns": func(w *world) { w.machines[7].off = false; w.machines[7].crash(0) },
		"a person calls":  func(w *world) { w.outgoingCalls = true },
	} {
		t.Run(name, func(t *testing.T) {
			side(t, setOf(7, 8, 10, 11), func(w *world) {
				w.changeRoster(1, true)
				if w.pass(time.Minute); w.at(0).inForce == 2 {
					w.violate("the new roster has begun with eight of those who stay")
				}
				if w.at(1).status().Awaits != wire.ATrueEnd || w.at(0).status().Awaits != wire.Nothing {
					w.violate("the newcomer alone must say that it waits for the true end")
				}
				release(w)
				if w.await(w.absent); w.at(1).status().Awaits != wire.Nothing {
					w.violate("the newcomer takes part, and still asks for a person")
				}
				w.claimed("a.ark")
			})
		})
	}
}

func TestASilentSeatIsReplacedBesideThreeOthersWithNobodysWord(t *testing.T) {
	side(t, setOf(7, 8, 10, 11), func(w *world) {
		w.changeRoster(7, true)
		w.await(w.unanswered)
		w.await(w.absent)
		w.claimed("a.ark")
	})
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
			handsOver := func(f *signer.Frame) bool { return executor.RosterOf(f.Snapshot) == 2 }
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

// changeRosterAndCall gives a seat to a newcomer whom the honest outgoing party tells its true end. A scenario needs that if four of the
// staying seats are silent or cut off. The outgoing key then counts among the four faulty ones until a fifth honest seat has left its roster.
func (w *world) changeRosterAndCall(seat int) {
	w.outgoingCalls = true
	w.changeRoster(seat, true)
}
