package rescue_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/ark-registry/ark/internal/server/rescue"
	"github.com/ark-registry/ark/record"
)

func TestAPlanWaitsForEveryPartyThatIsNotDeclaredLost(t *testing.T) {
	s := newScene()
	saved := s.claim(1)[0]
	s.win(saved, quorum, 12)
	must(s.plan())
	last := s.Surveys[12]
	s.Surveys, s.Lost = s.Surveys[:11], 0
	for _, lost := range []int{0, 11} {
		if s.Lost = s.Lost.With(lost); !errors.Is(second(s.plan()), rescue.ErrMissingSurvey) {
			t.Fatalf("the plan goes on without seat 12, with %v declared lost", s.Lost)
		}
	}
	s.Surveys = append(s.Surveys, last)
	p := must(rescue.NewPlan(s.v, s.Sources))
	if !carries(p, saved) || !slices.Equal(slices.Collect(p.Accounts[0].Lost.Seats()), []int{11}) {
		t.Errorf("with its survey, the plan has %+v", p.Accounts[0])
	}
}

func TestAPlanWaitsForAKeyThatHasJustBeenReplaced(t *testing.T) {
	s := newScene()
	outgoing, survey := s.keys[0], new(rescue.Survey)
	s.rekey(0)
	if s.Lost = 0; !errors.Is(second(s.plan()), rescue.ErrMissingSurvey) {
		t.Error("the plan goes on without the outgoing key")
	}
	survey.Sign(s.v.ID(), outgoing)
	s.Surveys = append(s.Surveys, survey)
	must(rescue.NewPlan(s.v, s.Sources))
}

func TestAPartyThatARescueSeatsDoesNotSpeakForTheDiskOfTheOneBefore(t *testing.T) {
	s := newScene()
	s.Lost = 0
	s.newKey(4)
	must(s.plan()) // The same party has lost its operator key.
	s.Operators[4].OfflineKey = record.GenerateKey().Public()
	if _, err := s.plan(); !errors.Is(err, rescue.ErrMissingSurvey) {
		t.Errorf("the plan goes on without the party that is replaced: %v", err)
	}
}

func second[T any](_ T, err error) error { return err }
