package rescue_test

import (
	"errors"
	"testing"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/server/rescue"
	"github.com/ark-registry/ark/internal/store/wal"
)

func TestASecondRescueDoesNotBringBackWhatTheFirstGaveUp(t *testing.T) {
	s := newScene()
	givenUp, saved := s.claim(2), s.claim(1)[0]
	s.win(givenUp[0], quorum, 0)
	s.markFirst(givenUp[1], quorum, 0)
	old := s.Surveys[0]
	s.Surveys[0] = new(rescue.Survey)
	s.apply()
	s.Surveys[0] = old
	if p := must(s.plan()); carries(p, givenUp[0]) || lists(p, givenUp[0]) {
		t.Errorf("%+v", p.Accounts[0])
	}
	s.win(saved, quorum, 1)
	if p := must(s.plan()); !carries(p, saved) || len(p.Accounts[0].GivenUp) > 0 {
		t.Errorf("it is a rival of a later write: %+v", p.Accounts[0])
	}
}

// haltWith returns seat 0's survey of a directory whose log has one frame.
func (s *scene) haltWith(fs *faultfs.Memory, frame *signer.Frame) *rescue.Survey {
	log, _, err := wal.Open(fs)
	must(0, err)
	must(0, errors.Join(log.Append(codec.Append(nil, frame), 0), log.Close()))
	return must(rescue.Halt(fs, s.v.Genesis(), 0, s.keys[0]))
}

func TestAnOperatorThatHasLostItsRostersSinceARescueIsHeard(t *testing.T) {
	s := newScene()
	s.apply()
	saved, restart := s.claim(1)[0], s.v.LastRestart(0)
	s.win(saved, quorum, 0)
	standing := signer.Standing{Roster: 2, Epoch: restart, Checkpoint: restart}
	s.Surveys[0] = s.haltWith(faultfs.NewMemory(), &signer.Frame{Standing: standing, Proofs: &s.Surveys[0].Proofs})
	if p := must(s.plan()); !carries(p, saved) {
		t.Errorf("its write is not carried over: %+v", p.Accounts[0])
	}
}
