package wire

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/record"
)

func TestAnAbridgedOutcomeIsRestored(t *testing.T) {
	outcome := func(kind cert.Kind, list record.Digest, epoch uint64) *Outcome {
		members := []cert.Member{{Header: &cert.Header{Epoch: epoch, Root: list}}}
		return &Outcome{Certified: &cert.Certified{Certificate: &cert.Quorum{Entry: cert.Entry{Kind: kind, Digest: list}, Members: members}}}
	}
	a, b, sharesPlaceWithA := record.Digest{1}, record.Digest{2}, record.Digest{1, 1}
	var operator, relay Abridger
	for _, step := range []struct {
		what     string
		outcome  *Outcome
		abridged bool
	}{
		{"a new list", outcome(cert.KindWinners, a, 0), false},
		{"another", outcome(cert.KindWinners, b, 0), false},
		{"the first again", outcome(cert.KindWinners, a, 0), true},
		{"an update", outcome(cert.KindFastPath, a, 0), false},
		{"a list that displaces the first", outcome(cert.KindWinners, sharesPlaceWithA, 0), false},
		{"the displaced list", outcome(cert.KindWinners, a, 0), false},
		{"that list in a later epoch", outcome(cert.KindWinners, a, 1), false},
		{"and again", outcome(cert.KindWinners, a, 1), true},
		{"a record in the ledger", &Outcome{Certified: new(cert.Certified)}, false},
	} {
		sent := operator.Abridge(step.outcome)
		if abridged := !reflect.DeepEqual(sent, step.outcome); abridged != step.abridged {
			t.Errorf("%s: abridged is %v", step.what, abridged)
		}
		if !reflect.DeepEqual(relay.Restore(sent), step.outcome) {
			t.Errorf("%s: it was not restored", step.what)
		}
	}
}

// Each signer has the bundle's runs at another place in its batch. One may also have left an update out, and so cut its runs elsewhere.
func TestFastPathCertificatesOfOneRunAreAbridged(t *testing.T) {
	const count, signers = 13, 9
	s, key := &Subtrees{Bundle: bundleOf(t, count)}, record.KeyFromSeed([32]byte{1})
	for lastSigned, most := range map[Selection]int{All(count): 3, All(count).Without(All(1)): count} {
		members := make([][]cert.Member, count)
		for seat := range signers {
			items := All(count)
			if seat == signers-1 {
				items = lastSigned
			}
			b := NewBatch(record.Digest{}, key, cert.Header{Seat: seat}, nil, bundleOf(t, 14+seat).Endorsement(All(14+seat)), s.Endorsement(items))
			for _, run := range b.Runs(1) {
				for i := range run.Items.Indexes() {
					members[i] = append(members[i], s.Member(run, i))
				}
			}
		}
		var operator, relay Abridger
		whole := 0
		for i := range lastSigned.Indexes() {
			r := s.Bundle.Updates[i]
			outcome := &Outcome{Certified: &cert.Certified{Record: r, Certificate: &cert.Quorum{Entry: cert.FastPathEntry(r), Members: members[i]}}}
			sent := encode(operator.Abridge(outcome))
			if 4*len(sent) > len(encode(outcome)) {
				whole++
			}
			if m, err := Decode(sent); err != nil || !bytes.Equal(encode(relay.Restore(m.(*Outcome))), encode(outcome)) {
				t.Errorf("the outcome of update %d was not restored: %v", i, err)
			}
		}
		if whole > most {
			t.Errorf("%d outcomes were sent whole, and %d would do", whole, most)
		}
	}
}
