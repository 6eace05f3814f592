package rescue_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/server/rescue"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/internal/store/members"
	"github.com/ark-registry/ark/record"
)

// An operator that has lost its disk can be led by retired keys to sign a forged checkpoint under the first roster, which then has
// five signers that are still seated. However high its number, it must not outrank a checkpoint of a later roster.
func TestAPlanPrefersTheCheckpointOfTheLaterRoster(t *testing.T) {
	s := newScene()
	forged := s.forgedLedger(s.claim(1)[0])
	s.rekey(4, 5, 6, 7)
	genuine, head := s.ledgerOf(s.claim(1)[0], quorum)
	s.Ledgers, s.Surveys[0].Checkpoint = append(s.Ledgers, forged, genuine), head
	if p := must(s.plan()); p.Restarts[0].Checkpoint.Prev != head.Digest() {
		t.Errorf("the plan starts from the forged checkpoint %d", p.Restarts[0].From)
	}
}

// forgedLedger returns a ledger that holds r at checkpoint 1000, which the quorum of the scene's present roster has signed.
func (s *scene) forgedLedger(r *record.Record) *faultfs.Memory {
	forged := faultfs.NewMemory()
	l := must(ledger.Open(forged, s.v, 0))
	update := must(l.Prepare([]*record.Record{r}))
	update.Checkpoint.Number = 1000
	return must(forged, errors.Join(l.Commit(update, s.quorum(update.Checkpoint.Entry(), quorum)), l.Close()))
}

// Only the forger hands in a ledger, but an honest survey shows a checkpoint of the later roster, with a lower number.
func TestAPlanDoesNotStartFromAForgedLedgerForWantOfAnother(t *testing.T) {
	s := newScene()
	s.Ledgers = append(s.Ledgers, s.forgedLedger(s.claim(1)[0]))
	s.rekey(4, 5, 6, 7)
	_, s.Surveys[0].Checkpoint = s.ledgerOf(s.claim(1)[0], quorum)
	if _, err := s.plan(); !errors.Is(err, rescue.ErrNewerCheckpoint) {
		t.Error("the plan is not refused for that:", err)
	}
}

// The survey that shows the forged checkpoint may be an honest operator's, whom the plan needs.
func TestAForgedCheckpointNeitherStopsAPlanNorProvesAThiefsClaim(t *testing.T) {
	s := newScene()
	saved, stolen := s.claim(1)[0], s.claim(1)[0]
	theft := s.proven(stolen, s.forgedLedger(stolen))
	s.rekey(4, 5, 6, 7)
	genuine, _ := s.ledgerOf(must(record.Content{Name: "b.ark", Version: 1, Owner: saved.Owner}.With(nil)), quorum)
	s.Ledgers, s.Surveys[8].Checkpoint, s.Certificates = append(s.Ledgers, genuine), theft.Checkpoint, []*cert.Certified{theft}
	s.win(saved, quorum, 0)
	if p := must(s.plan()); !carries(p, saved) {
		t.Errorf("the saved claim is not carried over: %+v", p.Accounts[0])
	}
}

func TestApplyReplacesAForgedLedger(t *testing.T) {
	p := newSignedPlan()
	first := *p.scene
	first.v = cert.NewVerifier(p.v.Genesis())
	fs := first.forgedLedger(p.claim(1)[0])
	must(0, members.Halt(fs, members.HaltNote{}))
	if !must(p.apply(fs, p.copied)) {
		t.Error("the ledger does not reach the restart")
	}
}

// branch returns a chain in which the scene's keys give some seats to others, and leaves the scene as it is.
func (s *scene) branch(seats ...int) []*cert.Certified {
	other := *s
	other.v, other.keys = cert.NewVerifier(s.v.Genesis()), slices.Clone(s.keys)
	other.rekey(seats...)
	return other.v.Changes(0)
}

// The forged chain leaves the honest operators their seats, so their surveys verify under it too.
func TestAPlanIsNotDeceivedByTheChainThatItReadsFirst(t *testing.T) {
	for _, forgedLength := range []int{2, 3} {
		for _, forgedFirst := range []bool{true, false} {
			s := newScene()
			chains := [][]*cert.Certified{s.branch(11, 12), s.branch(liars[:forgedLength]...)}
			if forgedFirst {
				slices.Reverse(chains)
			}
			s.Surveys = s.Surveys[:9]
			s.Surveys[0].Changes, s.Surveys[1].Changes = chains[0], chains[1]
			if _, err := s.plan(); !errors.Is(err, rescue.ErrTwoChains) {
				t.Errorf("with a forged chain of %d, read first: %v, the plan gives %v", forgedLength, forgedFirst, err)
			}
		}
	}
}

// The changes are in the last source that is read, and they retire five of the forged checkpoint's signers.
func TestAPlanLearnsAllChangesBeforeItJudgesAnything(t *testing.T) {
	s := newScene()
	forged, first := s.forgedLedger(s.claim(1)[0]), s.Operators
	s.rekey(4, 5, 6, 7, 8)
	genuine, head := s.ledgerOf(s.claim(1)[0], quorum)
	must(0, members.SaveRosters(genuine, s.v.Changes(0)))
	s.Ledgers, s.Operators, s.v = []disk.FS{forged, genuine}, first, cert.NewVerifier(s.v.Genesis())
	if p := must(s.plan()); p.Restarts[0].Checkpoint.Prev != head.Digest() || p.Roster.Operators[4].Key != s.keys[4].Public() {
		t.Errorf("the plan makes roster %d, from checkpoint %d", p.Roster.Version(), p.Restarts[0].From)
	}
}

func TestTheChangesThatWereHandedOutSettleWhichChainIsTrue(t *testing.T) {
	s := newScene()
	genuine, forged := s.branch(11, 12), s.branch(9, 10, 11)
	s.Surveys = s.Surveys[:9]
	s.Surveys[0].Changes = forged
	s.v = must(cert.NewReader(s.v.Genesis(), genuine...))
	s.Operators = s.v.Roster().Operators
	if p := must(s.plan()); p.Roster.Record.Prev != genuine[1].Record.Digest() {
		t.Error("the plan does not follow the true chain")
	}
}

// One change can have a rival that needs no retired offline key. It gives way to a longer chain, and ties with a single change.
func TestASingleRivalChangeStopsAPlanOnlyIfItCouldBeTrue(t *testing.T) {
	for length, want := range map[int]error{1: rescue.ErrTwoChains, 2: nil} {
		s := newScene()
		s.Surveys = s.Surveys[:9]
		s.Surveys[0].Changes, s.Surveys[1].Changes = s.branch(12), s.branch(liars[:length]...)
		if _, err := s.plan(); !errors.Is(err, want) {
			t.Errorf("beside a chain of %d: %v", length, err)
		}
	}
}

// The one honest survey has lost its changes of roster. Its checkpoint does not verify under the forged ones, and has a lower number.
func TestACheckpointOfAnotherChainStopsAPlan(t *testing.T) {
	s := newScene()
	forger := *s
	forger.v, forger.keys = cert.NewVerifier(s.v.Genesis()), slices.Clone(s.keys)
	forger.rekey(11, 12)
	s.rekey(9, 10)
	_, s.Surveys[0].Checkpoint = s.ledgerOf(s.claim(1)[0], quorum)
	forger.Ledgers = []disk.FS{forger.forgedLedger(s.claim(1)[0])}
	if _, err := forger.plan(); !errors.Is(err, rescue.ErrNewerCheckpoint) {
		t.Error("the plan is not refused for that:", err)
	}
}
