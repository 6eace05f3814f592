package rescue_test

import (
	"errors"
	"testing"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/server/rescue"
	"github.com/ark-registry/ark/internal/store/members"
	"github.com/ark-registry/ark/internal/store/wal"
	"github.com/ark-registry/ark/record"
)

// rescuedOnce returns a scene after a rescue, of which every survey but seat 0's shows that its operator has heard.
func rescuedOnce() *scene {
	s := newScene()
	p := must(s.plan())
	s.sign(p)
	must(0, members.Halt(s.Ledgers[0], members.HaltNote{}))
	must(rescue.Apply(s.Ledgers[0], s.v, 0, p.Carried[0]))
	for _, survey := range s.Surveys[1:] {
		survey.Changes = s.v.Changes(0)
	}
	return s
}

func TestASecondRescueDoesNotBringBackWhatTheFirstGaveUp(t *testing.T) {
	for name, how := range map[string]word{"won": won, "early": early, "marked": marked} {
		s := rescuedOnce()
		givenUp := s.claim(1)[0]
		s.say(how, givenUp, 0)
		if p := must(s.plan()); carries(p, givenUp) || lists(p, givenUp) {
			t.Errorf("%s: %+v", name, p.Accounts[0])
		}
	}
}

func TestWhatARescueGaveUpIsNoRivalOfALaterWrite(t *testing.T) {
	for name, how := range map[string]word{"won": won, "marked": marked} {
		s := rescuedOnce()
		givenUp, saved := s.claim(1)[0], s.claim(1)[0]
		s.say(won, givenUp, 0)
		s.say(how, saved, 1)
		if p := must(s.plan()); !carries(p, saved) {
			t.Errorf("%s: the one that was given up is carried over: %v; %+v", name, carries(p, givenUp), p.Accounts[0])
		}
	}
}

// haltWith returns seat 0's survey of a directory whose log has one frame, in which r has won.
func (s *scene) haltWith(fs *faultfs.Memory, standing signer.Standing, r *record.Record) *rescue.Survey {
	log, _, err := wal.Open(fs)
	must(0, err)
	frame := &signer.Frame{Standing: standing, Winners: [][]*record.Record{{r}}}
	must(0, errors.Join(log.Append(codec.Append(nil, frame), 0), log.Close()))
	return must(rescue.Halt(fs, s.v.Genesis(), 0, s.keys[0]))
}

func TestAnOperatorThatHasLostItsRostersSinceARescueIsHeard(t *testing.T) {
	s := rescuedOnce()
	saved, restart := s.claim(1)[0], s.v.LastRestart(0)
	s.Surveys[0] = s.haltWith(faultfs.NewMemory(), signer.Standing{Roster: 2, Epoch: restart, Checkpoint: restart}, saved)
	if p := must(s.plan()); !carries(p, saved) {
		t.Errorf("its write is not carried over: %+v", p.Accounts[0])
	}
}

// A rescue may give up a change of roster, and take its version.
func TestASurveyLeavesOutWhatWasSaidUnderAChangeThatARescueGaveUp(t *testing.T) {
	s, fs := rescuedOnce(), faultfs.NewMemory()
	must(0, members.SaveRosters(fs, s.v.Changes(0)))
	if survey := s.haltWith(fs, signer.Standing{Roster: s.v.LastRescue(), Epoch: 7}, s.claim(1)[0]); len(survey.Won) > 0 {
		t.Error("it has a record from before the rescue")
	}
}
