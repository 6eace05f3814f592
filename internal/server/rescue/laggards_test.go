package rescue_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/server/rescue"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/internal/store/members"
	"github.com/ark-registry/ark/internal/store/wal"
	"github.com/ark-registry/ark/record"
)

// In these scenes, seats 5 to 8 have been cut off since before the key of seat 4 was replaced. With that key, the liars have misled
// them under the old roster. The others have gone on under the new.
var misled, informed = quorum, []int{0, 1, 2, 3, 4, 9, 10, 11, 12}

// reach has some seats' surveys show a checkpoint of the present roster, and hands in its ledger.
func (s *scene) reach(signers []int, seats ...int) {
	key := record.GenerateKey()
	dir, k := s.ledgerOf(must(record.Content{Name: "b.ark", Version: 1, Owner: record.Sole(key.Public())}.Sign(s.v.ID(), nil, key)), signers)
	s.Ledgers = append(s.Ledgers, dir)
	for _, seat := range seats {
		s.Surveys[seat].Checkpoint = k
	}
}

// The owner's claim was saved under the new roster, after its last checkpoint. The laggards have endorsed a thief's claim, and an update of it.
func TestMisledLaggardsTakeNoSavedNameInARescue(t *testing.T) {
	for name, c := range map[string]struct{ certified, surveyed, ownersCertificate, noCheckpoint bool }{
		"there are certificates of the theft":            {certified: true},
		"the owner has a certificate too":                {certified: true, ownersCertificate: true},
		"a laggard's survey shows the theft":             {surveyed: true},
		"that laggard's survey has no checkpoint at all": {surveyed: true, noCheckpoint: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene()
			saved, stolen := s.claim(1)[0], s.claim(2)
			if !c.noCheckpoint {
				s.reach(misled, 5)
			}
			for _, r := range stolen {
				if c.certified {
					s.handIn(r, misled)
				}
				if c.surveyed {
					s.say(won, r, append(liars, 5)...)
				}
			}
			s.rekey(4)
			s.reach(informed, informed...)
			s.say(won, saved, 0, 1, 2, 3, 4)
			if c.ownersCertificate {
				s.handIn(saved, informed)
			}
			if p := must(s.plan()); !carries(p, saved) {
				t.Errorf("the saved claim is lost, and the thief's is carried over: %v; %+v", carries(p, stolen[0]), p.Accounts[0])
			}
		})
	}
}

func TestALaggardDoesNotHelpTheLiarsToOutrankFourSurvivors(t *testing.T) {
	s := newScene()
	saved, stolen := s.claim(1)[0], s.claim(1)[0]
	s.reach(misled, 5)
	s.rekey(4)
	s.reach(informed, informed...)
	s.say(won, saved, survivors...)
	s.say(won, stolen, append(liars, 5)...)
	if p := must(s.plan()); carries(p, stolen) || !lists(p, saved) {
		t.Errorf("the thief's claim is carried over: %v; %+v", carries(p, stolen), p.Accounts[0])
	}
}

// No checkpoint was certified under the new roster, so nothing shows that the old one's certificates are forged. They may be true.
func TestWhatRetiredKeysCouldHaveBroughtAboutSettlesNoSlotUnlisted(t *testing.T) {
	for name, show := range map[string]func(*scene, *record.Record){
		"certificates": func(s *scene, r *record.Record) { s.handIn(r, misled) },
		"surveys":      func(s *scene, r *record.Record) { s.say(won, r, append(liars, 5)...) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene()
			saved, stolen := s.claim(1)[0], s.claim(2)
			s.reach(quorum, 0, 5)
			show(s, stolen[0])
			show(s, stolen[1])
			s.rekey(4)
			s.say(won, saved, 0)
			if p := must(s.plan()); !lists(p, saved) || p.Accounts[0].Certified > 0 {
				t.Errorf("the plan is sure of the thief's claim: %+v", p.Accounts[0])
			}
			s.handIn(saved, informed)
			if p := must(s.plan()); !carries(p, saved) {
				t.Errorf("the owner's certificate does not save its claim: %+v", p.Accounts[0])
			}
		})
	}
}

// Its ledger is still at the old roster's last checkpoint, but it has voted under the new.
func TestTheEndorsementOfAnOperatorThatIsBehindIsNotLost(t *testing.T) {
	s := newScene()
	saved := s.claim(1)[0]
	s.reach(quorum, 0)
	s.rekey(4)
	s.reach(informed, 1)
	s.say(won, saved, 0)
	if p := must(s.plan()); !carries(p, saved) {
		t.Errorf("the claim is not carried over: %+v", p.Accounts[0])
	}
}

// A laggard has since caught up with the new roster, and its log still has what it was led to endorse under the old.
func TestASurveyStandsByNoEndorsementFromBeforeTheRosterOfItsCheckpoint(t *testing.T) {
	s := newScene()
	stolen, saved := s.claim(1)[0], s.claim(1)[0]
	s.rekey(4)
	s.reach(informed)
	dir := s.Ledgers[1]
	must(0, members.SaveRosters(dir, s.v.Changes(0)))
	log, _, err := wal.Open(dir)
	must(0, err)
	for i, r := range []*record.Record{stolen, saved} {
		n := uint64(i + 1)
		must(0, log.Append(codec.Append(nil, &signer.Frame{Serial: n, Since: n, Standing: signer.Standing{Roster: n}, Winners: [][]*record.Record{{r}}}), 0))
	}
	must(0, log.Close())
	survey := must(rescue.Halt(dir, s.v.Genesis(), 0, s.keys[5]))
	if len(survey.Won) != 1 || survey.Won[0].Digest() != saved.Digest() || len(survey.Marked) != 1 {
		t.Errorf("the survey has %d winners, and %d records that are only marked", len(survey.Won), len(survey.Marked))
	}
}

// The laggards have certified a ledger with the thief's claim, at a higher number than the old roster's true last checkpoint.
func TestAPlanDoesNotStartFromALedgerOfMisledLaggardsInSilence(t *testing.T) {
	forge := func() (*scene, *record.Record) {
		s := newScene()
		s.Ledgers = append(s.Ledgers, s.forgedLedger(s.claim(1)[0]))
		return s, s.claim(1)[0]
	}
	t.Run("a survey shows the true checkpoint", func(t *testing.T) {
		s, saved := forge()
		dir, k := s.ledgerOf(saved, informed)
		s.Ledgers, s.Surveys[0].Checkpoint = append(s.Ledgers, dir), k
		s.rekey(4)
		if _, err := s.plan(); !errors.Is(err, rescue.ErrNewerCheckpoint) {
			t.Error("the plan is not refused:", err)
		}
		s.Ledgers, s.Despite.NewerCheckpoint = slices.Delete(s.Ledgers, 1, 2), true
		if p := must(s.plan()); p.Restarts[0].Checkpoint.Prev != k.Digest() {
			t.Errorf("without the forged ledger, the plan starts from checkpoint %d", p.Restarts[0].From)
		}
	})
	t.Run("a survey shows the saved claim", func(t *testing.T) {
		s, saved := forge()
		s.rekey(4)
		s.say(won, saved, 0)
		if p := must(s.plan()); !lists(p, saved) {
			t.Errorf("the slot is not listed: %+v", p.Accounts[0])
		}
	})
}

func TestATrueLedgerWithARetiredSignerContradictsNothingThatItHolds(t *testing.T) {
	s := newScene()
	own := s.claim(2)
	dir, first := s.ledgerOf(own[0], quorum)
	l := must(ledger.Open(dir, s.v, 0))
	update := must(l.Prepare(own[1:]))
	must(0, errors.Join(l.Commit(update, s.quorum(update.Checkpoint.Entry(), quorum)), l.Close()))
	s.Ledgers, s.Surveys[0].Checkpoint = append(s.Ledgers, dir), first
	s.say(won, own[0], 0)
	s.handIn(own[1], quorum)
	s.rekey(4)
	if a := must(s.plan()).Accounts[0]; len(a.GivenUp) > 0 || len(a.PassedOver) > 0 {
		t.Errorf("the plan has doubts: %+v", a)
	}
}

// A theft must not hide among the lost races of the last seconds, nor among whatever a liar makes up.
func TestTheLoserOfARaceIsToldFromARecordThatMayHaveBeenSaved(t *testing.T) {
	s := newScene()
	own := s.claim(2)
	dir, _ := s.ledgerOf(own[0], quorum)
	l := must(ledger.Open(dir, s.v, 0))
	update := must(l.Prepare(own[1:]))
	must(0, errors.Join(l.Commit(update, s.quorum(update.Checkpoint.Entry(), quorum)), l.Close()))
	s.Ledgers = append(s.Ledgers, dir)
	s.rekey(4)
	wantListed := func(what string, count int, asALoser bool) {
		t.Helper()
		listed := must(s.plan()).Accounts[0].GivenUp
		if len(listed) != count || count > 0 && strings.Contains(fmt.Sprint(listed), "lost a race") != asALoser {
			t.Errorf("with %s the plan lists %v", what, listed)
		}
	}
	rival := own[0].Next()
	rival.Data = []byte("another")
	s.say(won, must(rival.With(own[1].Shares)), 0)
	wantListed("a record that its owner has not signed", 0, false)
	signed := must(rival.Sign(s.v.ID(), own[0], s.owners[own[0].Digest()]))
	s.say(marked, signed, 1)
	wantListed("one that was only marked good", 1, true)
	s.say(won, signed, 1)
	wantListed("one that a fold has taken", 1, false)
}

// sceneWithTwoVersions has a ledger with two versions of one name, and returns those too.
func sceneWithTwoVersions() (*scene, []*record.Record) {
	s := newScene()
	own := s.claim(2)
	dir, _ := s.ledgerOf(own[0], quorum)
	l := must(ledger.Open(dir, s.v, 0))
	update := must(l.Prepare(own[1:]))
	must(0, errors.Join(l.Commit(update, s.quorum(update.Checkpoint.Entry(), quorum)), l.Close()))
	s.Ledgers = append(s.Ledgers, dir)
	return s, own
}

// Nothing shows who may sign a record that follows an unknown version, so any one liar can make one up for any slot.
func TestARecordThatFollowsNoKeptVersionIsNotListedAsATheftAndHidesNone(t *testing.T) {
	s, own := sceneWithTwoVersions()
	s.rekey(4)
	wantListed := func(what, words string) {
		t.Helper()
		if listed := must(s.plan()).Accounts[0].GivenUp; len(listed) != 1 || !strings.Contains(listed[0].Why, words) {
			t.Errorf("with %s the plan lists %v", what, listed)
		}
	}
	rival := own[0].Next()
	rival.Data = []byte("another")
	orphan := rival
	orphan.Prev = record.Digest{31: 1} // which sorts it before the other
	s.say(won, must(orphan.With(own[1].Shares)), 0)
	wantListed("a liar's record", "a liar may have made it up")
	s.say(won, must(rival.Sign(s.v.ID(), own[0], s.owners[own[0].Digest()])), 1)
	wantListed("an owner's record beside it", "the checkpoint that is kept has another record")
}

func TestACertifiedRecordThatFollowsNoKeptVersionIsListedAsAPossibleTheft(t *testing.T) {
	s, own := sceneWithTwoVersions()
	orphan := own[0].Next()
	orphan.Prev = record.Digest{1}
	s.handIn(must(orphan.With(own[1].Shares)), quorum)
	s.rekey(4)
	if listed := must(s.plan()).Accounts[0].GivenUp; len(listed) != 1 || !strings.Contains(listed[0].Why, "the checkpoint that is kept has another record") {
		t.Errorf("the plan lists %v", listed)
	}
}
