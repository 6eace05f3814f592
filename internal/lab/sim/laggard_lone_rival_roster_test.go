package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// freshVersion makes a lookup on one side, and judges the answer as a reader does.
func (w *world) freshVersion(reader *cert.Verifier, name string) (uint64, error) {
	ask, answer := &cert.Ask{Names: []record.NameHash{record.HashName(name)}}, new(cert.Answer)
	var err error
	answer.Checkpoint, answer.Items, err = w.serving()[0].ledger.Prove(ask.Names)
	must(0, err)
	question := &cert.Question{Asks: []cert.ShortAsk{ask.Short()}, Checkpoint: answer.Checkpoint.Number}
	for _, m := range w.serving() {
		answer.Statements = append(answer.Statements, m.node.Statement(question))
	}
	reading, err := reader.Answer(ask, answer)
	if err == nil {
		_, err = reading.Fresh(&answer.Items[0])
	}
	if err != nil || answer.Items[0].Record == nil {
		return 0, err
	}
	return answer.Items[0].Record.Version, nil
}

// Four honest operators are cut off while the other nine replace the key of seat 1. Once that key is retired, it and the four liars make
// a quorum of the first roster with those four, and certify another second roster. Each branch has only that one change.
func TestAttackWithOneRetiredKeyAndALoneRival(t *testing.T) {
	playLoneRivals(t, func(t *testing.T, genuine, forged *world) {
		reader := must(cert.NewReader(genuine.cast.genesis))
		must(0, reader.Follow(forged.at(7).verifier.Changes(0)...))
		verdict := reader.Follow(genuine.at(0).verifier.Changes(0)...)
		if _, err := genuine.freshVersion(reader, "a.ark"); verdict != nil || err != nil {
			t.Errorf("a reader answers the true change with %q, and an honest lookup with %q", verdict, err)
		}
		if forged.absent() == "" {
			if version, err := forged.freshVersion(reader, "a.ark"); err == nil {
				t.Errorf("a reader that has been shown the true change takes version %d of a.ark for fresh, though version 1 is saved", version)
			}
		}
	})
}

// The four operators should take the true change as well.
func TestLaggardsThatHaveCertifiedALoneRivalTakeTheTrueChange(t *testing.T) {
	playLoneRivals(t, func(t *testing.T, genuine, forged *world) {
		if err := forged.at(7).node.Verify(&wire.Rosters{Changes: genuine.at(0).verifier.Changes(0)}); err != nil {
			t.Errorf("%v, which was only cut off, takes the bearer of the true change for a liar: %v", forged.at(7), err)
		}
	})
}

// A server verifies a message off the loop, which may have gone over to the true change by the time that it receives
// it.
func TestAHeartbeatThatWasVerifiedUnderARivalCostsALaggardNothing(t *testing.T) {
	playLoneRivals(t, func(t *testing.T, genuine, forged *world) {
		laggard := forged.at(7)
		queued := &wire.Heartbeat{Run: 1, Serial: 1, Roster: 2, Headers: []*cert.Header{laggard.last}}
		must(0, laggard.node.Verify(queued))
		must(0, laggard.verifier.Follow(genuine.at(0).verifier.Changes(0)...))
		laggard.node.Tick()
		if laggard.node.Receive(8, queued); laggard.node.Stats().Lost {
			t.Errorf("%v has given up its memory", laggard)
		}
	})
}

// This is beyond the bound of four faulty keys. The newcomer has been let in by hand while four operators were cut off, so the outgoing
// key still counts when it joins the four liars. If the rival replaces a signer of the true change, each accounts for the other. The four
// then stay out, but no reader that has heard of the true change takes their word, and neither does the true side.
func TestADroppedReplacementThatFiveKeysHaveCertifiedDeceivesNoReader(t *testing.T) {
	genuine := side(t, setOf(7, 8, 10, 11), func(w *world) {
		w.changeRosterAndCall(1)
		w.await(w.unanswered)
		w.await(w.absent)
		w.claimed("a.ark")
	})
	replaceALiar := func(w *world, _ *record.Record) *record.Record {
		first := w.cast.genesis.Roster
		return must(must(first.Replace(3, w.cast.operator(impostor))).Sign(w.cast.id, first.Record, w.cast.offline...))
	}
	forged := certifyRival(t, setOf(0, 2, 4, 5), replaceALiar, genuine.changes[0], 0)
	truth, rival := genuine.at(0).verifier.Changes(0), forged.at(7).verifier.Changes(0)
	for _, heard := range [][2][]*cert.Certified{{truth, rival}, {rival, truth}} {
		reader := must(cert.NewReader(genuine.cast.genesis))
		must(0, reader.Follow(heard[0]...))
		if err := reader.Follow(heard[1]...); !errors.Is(err, cert.ErrForked) || reader.Certified(forged.proof(record.RosterName)) == nil {
			t.Errorf("a reader that has heard both changes does not stop: %v", err)
		}
	}
	handed := must(cert.NewReader(genuine.cast.genesis, truth...))
	if handed.Follow(rival...) == nil || handed.Certified(genuine.proof("a.ark")) != nil {
		t.Error("a reader that was handed the true change does not keep to it")
	}
	if v := genuine.at(0).verifier; v.Follow(rival...) == nil || v.Roster().Record.Digest() != truth[0].Record.Digest() {
		t.Error("an operator of the true side goes over to the rival")
	}
}

// A replacement is signed and dropped. Its version is then spent on a change that replaces no key, before any key is replaced. Four
// operators are cut off throughout, and the retired key and the liars have them certify the dropped one. They must return by themselves.
func TestLaggardsReturnFromADroppedReplacementWhoseVersionWasSpent(t *testing.T) {
	t.Parallel()
	const outgoing = 1
	informed, cutOff := setOf(0, 2, 4, 5), setOf(7, 8, 10, 11)
	for _, dropped := range []int{2, 3} { // an honest signer of the true changes, and a liar
		t.Run(fmt.Sprint("of seat ", dropped), func(t *testing.T) {
			t.Parallel()
			side(t, cutOff, func(w *world) {
				w.amendRules()
				w.await(w.unanswered)
				w.await(w.absent)
				w.changeRosterAndCall(outgoing)
				w.await(w.unanswered)
				w.await(w.absent)
				saved := w.claimed("a.ark")
				w.pass(3 * time.Second)
				forged := certifyRival(t, informed, func(f *world, _ *record.Record) *record.Record {
					first := f.cast.genesis.Roster
					return must(must(first.Replace(dropped, f.cast.operator(impostor))).Sign(f.cast.id, first.Record, f.cast.offline...))
				}, nil, 0)
				w.assume(forged.at(7).verifier.Roster().Version() == 2)

				for seat := range followers.With(outgoing).Seats() {
					w.machines[seat].switchOff()
				}
				laggards := w.bringOverAndTell(forged, cutOff)
				w.awaitReturn(laggards, saved)
				w.claimed("b.ark")
			})
		})
	}
}

// Beside silent liars the shard needs all four, for a claim and for the next change of roster.
func TestLaggardsReturnFromALoneRival(t *testing.T) {
	t.Parallel()
	const outgoing = 1
	informed, cutOff := setOf(0, 2, 4, 5), setOf(7, 8, 10, 11)
	for name, makeRival := range loneRivals {
		for _, claims := range []int{0, 12} {
			t.Run(fmt.Sprint(name, ", and ", claims, " claims"), func(t *testing.T) {
				t.Parallel()
				side(t, cutOff, func(w *world) {
					w.changeRosterAndCall(outgoing)
					w.await(w.unanswered)
					w.await(w.absent)
					saved := w.claimed("a.ark")
					w.until(func() bool { return w.at(0).node.Stats().TakenUp == 2 })
					forged := certifyRival(t, informed, makeRival, w.changes[0], claims)

					for seat := range followers.With(outgoing).Seats() {
						w.machines[seat].switchOff()
					}
					var laggards []*machine
					for seat := range cutOff.Seats() {
						laggards = append(laggards, w.bringOver(forged.at(seat)))
					}
					for _, m := range laggards { // A server asks each seat for all its changes, whenever it connects.
						w.until(func() bool { return m.node != nil })
						must(0, m.verifier.Follow(w.at(0).verifier.Changes(0)...))
					}
					w.awaitReturn(laggards, saved)
					w.claimed("b.ark")
					w.amendRules()
					w.await(func() string {
						if slices.ContainsFunc(laggards, func(m *machine) bool { return m.node.Stats().TakenUp < 3 }) {
							return "the next change has not been taken up"
						}
						return ""
					})
				})
			})
		}
	}
}

// playLoneRivals plays both sides of that partition for each kind of rival, and has them judged.
func playLoneRivals(t *testing.T, judge func(t *testing.T, genuine, forged *world)) {
	const outgoing = 1
	informed, cutOff := setOf(0, 2, 4, 5), setOf(7, 8, 10, 11)
	for name, makeRival := range loneRivals {
		t.Run(name, func(t *testing.T) {
			genuine := side(t, cutOff, func(w *world) {
				w.changeRosterAndCall(outgoing)
				w.await(w.unanswered)
				w.await(w.absent)
				w.claimed("a.ark")
			})
			judge(t, genuine, certifyRival(t, informed, makeRival, genuine.changes[0], 0))
		})
	}
}

// certifyRival plays the side of those who are cut off. They certify a rival of the genuine change, after so many claims.
func certifyRival(t *testing.T, absent roster.Set, makeRival rivalMaker, genuine *record.Record, claims int) *world {
	return side(t, absent, func(w *world) {
		for range claims {
			w.claimed(w.coin(0))
		}
		rival := makeRival(w, genuine)
		w.changes = append(w.changes, w.referee.meet(rival, true))
		w.insist(rival)
		w.await(w.unanswered)
		w.pass(5_000 * ms)
	})
}

type rivalMaker func(w *world, genuine *record.Record) *record.Record

var loneRivals = map[string]rivalMaker{
	"the same change with a liar's share in place of another": func(w *world, genuine *record.Record) *record.Record {
		first := w.cast.genesis.Roster.Record
		shares := slices.Clone(genuine.Shares)
		for liar := range followers.Seats() {
			key := w.cast.offline[liar]
			at := slices.Index(first.Owner.Keys, key.Public())
			if !slices.ContainsFunc(shares, func(s record.OwnerSignature) bool { return s.Key == at }) {
				shares[0] = record.OwnerSignature{Key: at, Signature: key.Sign(genuine.Content.Message(w.cast.id))}
				break
			}
		}
		slices.SortFunc(shares, func(a, b record.OwnerSignature) int { return a.Key - b.Key })
		return must(genuine.Content.With(shares))
	},
	"a change of rules that was signed and dropped": func(w *world, _ *record.Record) *record.Record {
		rules, first := w.rules, w.cast.genesis.Roster
		rules.ClaimBytes++
		return must(must(first.Amend(rules)).Sign(w.cast.id, first.Record, w.cast.offline...))
	},
}

// bringOverAndTell brings over the machines of some seats from a forged world, and shows each the true changes of roster.
func (w *world) bringOverAndTell(forged *world, seats roster.Set) (laggards []*machine) {
	for seat := range seats.Seats() {
		laggards = append(laggards, w.bringOver(forged.at(seat)))
	}
	for _, m := range laggards {
		w.until(func() bool { return m.node != nil })
		must(0, m.verifier.Follow(w.at(0).verifier.Changes(0)...))
	}
	return laggards
}
