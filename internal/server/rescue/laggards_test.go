package rescue_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/epoch"
	"github.com/ark-registry/ark/internal/server/rescue"
	"github.com/ark-registry/ark/internal/store/ledger"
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
					s.win(r, misled, append(liars, 5)...)
				}
			}
			s.rekey(4)
			s.reach(informed, informed...)
			s.win(saved, informed, 0)
			if c.ownersCertificate {
				s.handIn(saved, informed)
			}
			if p := must(s.plan()); !carries(p, saved) {
				t.Errorf("the saved claim is lost, and the thief's is carried over: %v; %+v", carries(p, stolen[0]), p.Accounts[0])
			}
		})
	}
}

// No checkpoint was certified under the new roster, so nothing shows which of the old one's proofs are forged.
func TestWhatRetiredKeysCouldHaveBroughtAboutSettlesNoSlot(t *testing.T) {
	for name, show := range map[string]func(*scene, *record.Record){
		"certificates": func(s *scene, r *record.Record) { s.handIn(r, misled) },
		"another log":  func(s *scene, r *record.Record) { s.win(r, misled, append(liars, 5)...) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene()
			saved, stolen := s.claim(1)[0], s.claim(2)
			s.reach(quorum, 0, 5)
			s.win(saved, informed, 0)
			s.tip = nil
			show(s, stolen[0])
			show(s, stolen[1])
			s.rekey(4)
			if _, err := s.plan(); !errors.Is(err, rescue.ErrRivals) {
				t.Fatal("the plan is not refused for that:", err)
			}
			s.Despite.Rivals = true
			if p := must(s.plan()); carries(p, stolen[0]) || !lists(p, saved) && len(p.Accounts[0].PassedOver) == 0 {
				t.Errorf("the plan is sure of the thief's claim: %+v", p.Accounts[0])
			}
			s.handIn(saved, informed)
			if p := must(s.plan()); !carries(p, saved) {
				t.Errorf("the owner's renewed certificate does not save its claim: %+v", p.Accounts[0])
			}
		})
	}
}

// The executor trusts an update that nine have marked good, and misled operators may not have checked it against the true record.
func TestAForgedLogTakesNoNameFromItsOwner(t *testing.T) {
	s, thief := newScene(), record.GenerateKey()
	own := s.claim(2)
	dir, _ := s.ledgerOf(own[0], quorum)
	next := own[0].Next()
	next.Owner = record.Sole(thief.Public())
	theft := must(next.With(own[1].Shares))
	s.Ledgers = append(s.Ledgers, dir)
	s.win(theft, misled, liars...)
	s.rekey(4)
	if p := must(s.plan()); carries(p, theft) {
		t.Error("a record is carried over that its owner has not signed")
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
	t.Run("a survey has the certificate of the saved claim", func(t *testing.T) {
		s, saved := forge()
		s.Surveys[0].Certificates = []*cert.Certified{s.certified(saved, informed)}
		s.rekey(4)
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
	s.handIn(own[0], quorum)
	s.handIn(own[1], quorum)
	s.rekey(4)
	if a := must(s.plan()).Accounts[0]; len(a.GivenUp) > 0 || len(a.PassedOver) > 0 {
		t.Errorf("the plan has doubts: %+v", a)
	}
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

// Its ledger is still at the old roster's last checkpoint, but it has voted under the new.
func TestTheEndorsementOfAnOperatorThatIsBehindIsNotLost(t *testing.T) {
	s := newScene()
	own := s.claim(2)
	s.state.Epoch = epoch.Epoch{Number: 1, Roster: 2}
	s.reach(quorum, 0)
	s.rekey(4)
	s.win(own[0], informed, 0)
	s.markFirst(own[1], informed, 0)
	if p := must(s.plan()); !carries(p, own[0]) || !carries(p, own[1]) {
		t.Errorf("its writes are not carried over: %+v", p.Accounts[0])
	}
}
