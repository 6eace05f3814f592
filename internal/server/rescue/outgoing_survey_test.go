package rescue_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/server/rescue"
	"github.com/ark-registry/ark/record"
)

// A key that is on its way out votes until its epoch has ended, so its disk may be the only honest one that shows a saved write.
func TestTheSurveyOfAnOutgoingOperatorIsHeard(t *testing.T) {
	s := newScene()
	saved, outgoing := s.claim(1)[0], s.keys[0]
	s.win(saved, quorum, 0)
	s.rekey(0)
	survey := *s.Surveys[0]
	s.Surveys[0] = new(rescue.Survey)
	survey.Sign(s.v.ID(), outgoing)
	must(s.plan())
	s.Surveys = append(s.Surveys, &survey)
	p, err := rescue.NewPlan(s.v, s.Sources)
	if err != nil {
		t.Fatal(err)
	}
	if !slices.Contains(p.Carried[0], saved) {
		t.Errorf("the write is not carried over: %+v", p.Accounts[0])
	}
}

// Its survey must not be taken while the checkpoint that it shows is passed over in silence.
func TestAPlanDoesNotPassOverTheCheckpointOfAnOutgoingOperator(t *testing.T) {
	s := newScene()
	_, head := s.ledgerOf(s.claim(1)[0], quorum)
	outgoing := s.keys[0]
	s.rekey(0)
	survey := *s.Surveys[0]
	survey.Checkpoint = head
	survey.Sign(s.v.ID(), outgoing)
	must(s.plan())
	s.Surveys = append(s.Surveys, &survey)
	if _, err := rescue.NewPlan(s.v, s.Sources); err == nil || !strings.Contains(err.Error(), "get a copy of its ledger") {
		t.Errorf("want a demand for its ledger, got %v", err)
	}
}

// Eight keys of the first roster have halted, of which four may lie. Those, the outgoing operator and the four others could go on saving writes.
func TestANewcomerDoesNotHaltForTheOperatorBeforeIt(t *testing.T) {
	s := newScene()
	outgoing := s.keys[0]
	s.offline[0] = record.GenerateKey()
	s.Operators = slices.Clone(s.Operators)
	s.Operators[0].OfflineKey = s.offline[0].Public()
	s.rekey(0)
	must(s.plan())
	s.Surveys = s.Surveys[:9]
	if _, err := rescue.NewPlan(s.v, s.Sources); !errors.Is(err, rescue.ErrOutgoingOperator) {
		t.Error("with the newcomer as the ninth:", err)
	}
	despite := s.Sources
	despite.Despite.OutgoingOperator = true
	must(rescue.NewPlan(s.v, despite))

	survey := *s.Surveys[0]
	survey.Sign(s.v.ID(), outgoing)
	s.Surveys = append(s.Surveys, &survey)
	must(rescue.NewPlan(s.v, s.Sources))
}

func TestOnlyAPartyThatHasLostItsKeyHaltsForItWithAnother(t *testing.T) {
	for name, stranger := range map[string]bool{"the same party": false, "a stranger": true} {
		s := newScene()
		s.rekey(0) // Its party may still be running the old key.
		s.newKey(1)
		if stranger {
			s.Operators[1].OfflineKey = record.GenerateKey().Public()
		}
		s.Surveys = s.Surveys[:10]
		if _, err := s.plan(); errors.Is(err, rescue.ErrOutgoingOperator) != stranger {
			t.Errorf("the rescue gives a seat to %s, which is the ninth, and the error is %v", name, err)
		}
		s.Surveys = s.Surveys[:9]
		if _, err := s.plan(); !errors.Is(err, rescue.ErrOutgoingOperator) {
			t.Errorf("a party's new key is the ninth, and the error is %v", err)
		}
	}
}
