package sim

import (
	"slices"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/knownbug"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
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
	knownbug.Expect(t, "misled-laggards", "takes the bearer of the true change for a liar")
	playLoneRivals(t, func(t *testing.T, genuine, forged *world) {
		if err := forged.at(7).node.Verify(&wire.Rosters{Changes: genuine.at(0).verifier.Changes(0)}); err != nil {
			t.Errorf("%v, which was only cut off, takes the bearer of the true change for a liar: %v", forged.at(7), err)
		}
	})
}

// playLoneRivals plays both sides of that partition for each kind of rival, and has them judged.
func playLoneRivals(t *testing.T, judge func(t *testing.T, genuine, forged *world)) {
	const outgoing = 1
	informed, cutOff := setOf(0, 2, 4, 5), setOf(7, 8, 10, 11)
	rivals := map[string]func(w *world, genuine *record.Record) *record.Record{
		"the same change with a liar's share in place of another": func(w *world, genuine *record.Record) *record.Record {
			first := w.cast.genesis.Roster.Record
			shares := slices.Clone(genuine.Shares)
			for liar := range followers.Seats() {
				key := w.cast.offline[liar]
				at := slices.Index(first.Owner.Keys, key.Public())
				if !slices.ContainsFunc(shares, func(s record.Share) bool { return s.Key == at }) {
					shares[0] = record.Share{Key: at, Signature: key.Sign(genuine.Content.Message(w.cast.id))}
					break
				}
			}
			slices.SortFunc(shares, func(a, b record.Share) int { return a.Key - b.Key })
			return must(genuine.Content.With(shares))
		},
		"a change of rules that was signed and dropped": func(w *world, _ *record.Record) *record.Record {
			rules, first := w.rules, w.cast.genesis.Roster
			rules.ClaimBytes++
			return must(must(first.Amend(rules)).Sign(w.cast.id, first.Record, w.cast.offline...))
		},
	}
	for name, makeRival := range rivals {
		t.Run(name, func(t *testing.T) {
			genuine := side(t, cutOff, func(w *world) {
				w.changeRoster(outgoing, true)
				w.await(w.unanswered)
				w.await(w.absent)
				w.claimed("a.ark")
			})
			forged := side(t, informed, func(w *world) {
				rival := makeRival(w, genuine.changes[0])
				w.changes = append(w.changes, w.referee.meet(rival, true))
				w.insist(rival)
				w.await(w.unanswered)
				w.pass(5_000 * ms)
			})
			judge(t, genuine, forged)
		})
	}
}
