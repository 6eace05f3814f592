package rescue_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/server/rescue"
	"github.com/ark-registry/ark/internal/store/frozen"
	"github.com/ark-registry/ark/internal/store/members"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// newUnamendedScene has a roster under which operators may have run a release that stored no proofs.
func newUnamendedScene() *scene {
	rules := roster.DefaultRules()
	rules.Revision = roster.Revision2
	return newSceneUnder(rules)
}

func (s *scene) endorse(r *record.Record, seats ...int) {
	for _, seat := range seats {
		s.Surveys[seat].Endorsed = append(s.Surveys[seat].Endorsed, r)
	}
}

func TestALogWithoutProofsLosesNothing(t *testing.T) {
	s := newUnamendedScene()
	own := s.claim(3)
	s.Surveys[0] = s.haltWith(faultfs.NewMemory(), &signer.Frame{
		Standing: signer.Standing{Roster: 1}, Winners: [][]*record.Record{own[:1]},
		Marks: []signer.Mark{{Record: own[1], FastPath: true}, {Record: own[2], First: true}},
	})
	if p := must(s.plan()); !carries(p, own[2]) || p.Accounts[0].Unproven != 3 {
		t.Errorf("%+v", p.Accounts[0])
	}
}

func TestWhatIsCarriedOverOnAPartysWord(t *testing.T) {
	type records = []*record.Record
	for _, c := range []carrying{
		{"a proof, against four words", 1, 0, func(s *scene, own records, rival *record.Record) {
			s.win(own[0], quorum, 0)
			s.endorse(rival, liars...)
		}},
		{"an owner's certificate, which settles the version before too", 2, 0, func(s *scene, own records, rival *record.Record) {
			s.endorse(own[0], 0)
			s.endorse(rival, liars...)
			s.handIn(own[1], quorum)
		}},
		{"an endorsement, against good marks", 2, 1, func(s *scene, own records, _ *record.Record) {
			s.handIn(own[0], quorum)
			s.endorse(own[1], 0)
			s.Surveys[9].Marked = records{s.otherUpdate(own[0])}
		}},
		{"a rival that its owner did not sign", 1, 0, func(s *scene, own records, rival *record.Record) {
			s.endorse(own[0], 0)
			s.endorse(must(rival.With(own[0].Shares)), liars...)
		}},
	} {
		t.Run(c.name, func(t *testing.T) { c.check(t, newUnamendedScene()) })
	}
}

func TestTwoWordsStopAPlanUntilTheCertificateComes(t *testing.T) {
	s := newUnamendedScene()
	saved, rival := s.claim(1)[0], s.claim(1)[0]
	s.endorse(saved, 0)
	s.endorse(rival, liars...)
	if _, err := s.plan(); !errors.Is(err, rescue.ErrRivals) || !strings.Contains(err.Error(), s.keys[12].Public().Checksummed()) {
		t.Fatal("the parties are not told whose surveys differ:", err)
	}
	s.Despite.Rivals = true
	if p := must(s.plan()); carries(p, rival) || !lists(p, saved) {
		t.Errorf("when told to go on: %+v", p.Accounts[0])
	}
	s.Despite.Rivals = false
	if s.handIn(saved, quorum); !carries(must(s.plan()), saved) {
		t.Error("the certificate does not settle it")
	}
}

func TestAWordFromBeforeARescueIsNotHeard(t *testing.T) {
	s := newUnamendedScene()
	givenUp := s.claim(1)[0]
	s.apply()
	s.Surveys[0].Changes = nil
	if s.endorse(givenUp, 0); carries(must(s.plan()), givenUp) {
		t.Error("an operator that has missed the rescue brings back what that gave up")
	}
}

// A laggard has since caught up with the new roster, and its log still has what it was led to endorse under the old.
func TestASurveyStandsByNoWordFromBeforeTheRosterOfItsCheckpoint(t *testing.T) {
	s := newUnamendedScene()
	stolen, saved := s.claim(1)[0], s.claim(1)[0]
	s.rekey(4)
	s.reach(informed, 5)
	s.Surveys[5].AddFrames(s.v, []*signer.Frame{
		{Standing: signer.Standing{Roster: 2}, Winners: [][]*record.Record{{saved}}},
		{Standing: signer.Standing{Roster: 1}, Winners: [][]*record.Record{{stolen}}},
	})
	if p := must(s.plan()); !carries(p, saved) {
		t.Errorf("%+v", p.Accounts[0])
	}
}

func TestLiarsCannotPlantAMarker(t *testing.T) {
	s := newUnamendedScene()
	marker := must(frozen.Rescue{Version: 2, Shards: 1}.Marker(s.v.ID(), frozen.Some))
	if !errors.Is(marker.Verify(s.v.ID(), nil), record.ErrBadName) {
		t.Errorf("operators would take a claim of %s", marker.Name)
	}
	if s.endorse(marker, liars...); carries(must(s.plan()), marker) {
		t.Error("a survey has planted it")
	}
}

// A rescue may give up a change of roster, and take its version.
func TestASurveyLeavesOutWhatWasSaidUnderAChangeThatARescueGaveUp(t *testing.T) {
	s := newUnamendedScene()
	s.apply()
	for epoch, want := range map[uint64]int{7: 0, s.v.LastRestart(0): 1} {
		fs := faultfs.NewMemory()
		must(0, members.SaveRosters(fs, s.v.Changes(0)))
		frame := &signer.Frame{Standing: signer.Standing{Roster: s.v.LastRescue(), Epoch: epoch}, Winners: [][]*record.Record{s.claim(1)}}
		if survey := s.haltWith(fs, frame); len(survey.Endorsed) != want {
			t.Errorf("it has %d records of epoch %d", len(survey.Endorsed), epoch)
		}
	}
}
