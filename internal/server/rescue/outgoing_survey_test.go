package rescue_test

import (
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
	s.rekey(0)
	survey := *s.Surveys[0]
	survey.Won = []*record.Record{saved}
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
