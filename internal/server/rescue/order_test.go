package rescue_test

import (
	"errors"
	"reflect"
	"slices"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/server/rescue"
)

// wantOneOutcome fails the test unless the sources give the same plan, or the same refusal, when they are read backwards.
func (s *scene) wantOneOutcome(t *testing.T) error {
	t.Helper()
	for seat, survey := range s.Surveys {
		survey.Sign(s.v.ID(), s.keys[seat])
	}
	outcome := func() ([]any, error) {
		p, err := rescue.NewPlan(must(cert.NewReader(s.v.Genesis(), s.v.Changes(0)...)), s.Sources)
		if err != nil {
			return nil, err
		}
		return []any{p.Restarts, p.Accounts}, nil
	}
	forwards, err := outcome()
	slices.Reverse(s.Surveys)
	slices.Reverse(s.Certificates)
	slices.Reverse(s.Ledgers)
	if backwards, other := outcome(); !reflect.DeepEqual(forwards, backwards) {
		t.Errorf("one order gives %+v (%v), and the other %+v (%v)", forwards, err, backwards, other)
	}
	return err
}

func TestTheOrderOfTwoLedgersOfOneAgeDoesNotChooseBetweenThem(t *testing.T) {
	s := newScene()
	one, _ := s.ledgerOf(s.claim(1)[0], quorum)
	other, _ := s.ledgerOf(s.claim(1)[0], quorum)
	s.Ledgers, s.Despite.NewerCheckpoint = append(s.Ledgers, one, other), true
	s.rekey(4)
	must(0, s.wantOneOutcome(t))
}

func TestTheOrderOfTwoCertifiedChangesDoesNotChooseBetweenThem(t *testing.T) {
	s := newScene()
	s.Surveys = s.Surveys[:9]
	s.Certificates = slices.Concat(s.branch(11), s.branch(12))
	if err := s.wantOneOutcome(t); !errors.Is(err, rescue.ErrTwoChains) {
		t.Error("the plan is not refused for that:", err)
	}
}

// One survey proves the change by its own certificate, and another by a checkpoint that no ledger has.
func TestTheOrderOfTwoProofsOfOneChangeDoesNotMatter(t *testing.T) {
	s := newScene()
	s.Surveys, s.Despite.NewerCheckpoint = s.Surveys[:9], true
	s.Surveys[0].Changes = s.branch(12)
	change := s.Surveys[0].Changes[0].Record
	dir, _ := s.ledgerOf(change, quorum)
	s.Surveys[1].Changes = []*cert.Certified{s.proven(change, dir)}
	must(0, s.wantOneOutcome(t))
}
