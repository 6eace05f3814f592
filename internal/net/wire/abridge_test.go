package wire

import (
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
		{"an update", outcome(cert.KindEarly, a, 0), false},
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
