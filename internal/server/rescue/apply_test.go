package rescue_test

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/server/rescue"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/internal/store/members"
	"github.com/ark-registry/ark/internal/store/wal"
	"github.com/ark-registry/ark/record"
)

// A signedPlan keeps a checkpoint that is in one copy of the ledger only, and carries over one write.
type signedPlan struct {
	*scene
	plan   *rescue.Plan
	copied disk.FS
}

func newSignedPlan() signedPlan {
	s := newScene()
	own := s.claim(2)
	copied, _ := s.ledgerOf(own[0], quorum)
	s.Ledgers = append(s.Ledgers, copied)
	s.handIn(own[1], quorum)
	plan := must(s.plan())
	s.sign(plan)
	return signedPlan{s, plan, copied}
}

func (p signedPlan) apply(fs, copied disk.FS) (bool, error) {
	return rescue.Apply(fs, p.v, 0, p.plan.Carried[0], copied)
}

// run adds a frame to the log, as an operator does once it has started.
func run(fs disk.FS, f signer.Frame) {
	frames := must(signer.Frames(fs))
	last := frames[len(frames)-1]
	f.Standing, f.Serial = last.Standing, last.Serial+1
	log, _, err := wal.Open(fs)
	must(0, err)
	must(0, errors.Join(log.Append(codec.Append(nil, &f), f.Serial), log.Close()))
}

func halted() *faultfs.Memory {
	fs := faultfs.NewMemory()
	must(0, signer.Init(fs))
	run(fs, signer.Frame{})
	must(0, members.Halt(fs, members.HaltNote{}))
	return fs
}

const firstSegment = "wal-0000000000000000"

// damageLog spoils the log's first frame, and returns what the file then holds.
func damageLog(fs *faultfs.Memory) string {
	fs.Flip(firstSegment, 520)
	return fs.Contents()[firstSegment]
}

// A service manager may well have started the operator once more, which sets a damaged log aside.
func TestADamagedFrameCostsASurveyOnlyThatFrame(t *testing.T) {
	s, fs := newScene(), halted()
	own := s.claim(3)
	var ends []int
	for _, r := range own {
		run(fs, signer.Frame{Proofs: &signer.Proofs{Before: []*record.Record{r}}})
		ends = append(ends, len(fs.Contents()[firstSegment]))
	}
	fs.Flip(firstSegment, int64(ends[0]+6)) // in the length of the second
	for _, when := range []string{"before", "after"} {
		survey := must(rescue.Halt(fs, s.v.Genesis(), 0, s.keys[0]))
		if len(survey.Proofs.Before) != 2 || survey.Proofs.Before[0].Version != 1 || survey.Proofs.Before[1].Version != 3 || survey.Remembers {
			t.Errorf("%s the log is set aside, the survey has %d records, and claims a whole log: %v", when, len(survey.Proofs.Before), survey.Remembers)
		}
		must(0, wal.SetAside(fs))
	}
}

func TestASurveyLeavesOutWhatAnEarlierRescueSettled(t *testing.T) {
	p, fs := newSignedPlan(), halted()
	run(fs, signer.Frame{Proofs: &signer.Proofs{Before: p.claim(1)}})
	damageLog(fs)
	must(p.apply(fs, nil))
	if survey := must(rescue.Halt(fs, p.v.Genesis(), 0, p.keys[0])); len(survey.Proofs.Before) > 0 {
		t.Error("it has a record from the log that was set aside")
	}
}

// To tell this operator to start would send its administrator round in a circle, since it is halted. To release it could undo another rescue's fence.
func TestApplySaysThatAnOperatorHasHaltedAgain(t *testing.T) {
	p, fs := newSignedPlan(), halted()
	must(p.apply(fs, p.copied))
	run(fs, signer.Frame{})
	must(rescue.Halt(fs, p.v.Genesis(), 0, p.keys[0]))
	for _, copied := range []disk.FS{nil, p.copied} {
		if _, err := p.apply(fs, copied); !errors.Is(err, rescue.ErrHaltedAgain) || members.CheckNotHalted(fs) == nil {
			t.Error(err)
		}
	}
}

func TestApplySetsADamagedLogAside(t *testing.T) {
	p, fs := newSignedPlan(), halted()
	damaged := damageLog(fs)
	must(p.apply(fs, nil))
	if !slices.Contains(slices.Collect(maps.Values(fs.Contents())), damaged) {
		t.Errorf("it is in none of %v", must(fs.List()))
	}
}

// Applying declares that the key has signed nothing under the rescue's roster, and a log that is gone cannot show otherwise.
func TestApplyDoesNotHideMemoryThatWasLostSince(t *testing.T) {
	p, damaged := newSignedPlan(), halted()
	must(p.apply(damaged, p.copied))
	run(damaged, signer.Frame{})
	damageLog(damaged)
	for name, fs := range map[string]disk.FS{"a damaged log": damaged, "a new disk": faultfs.NewMemory()} {
		if _, err := p.apply(fs, p.copied); !errors.Is(err, rescue.ErrNotHalted) {
			t.Errorf("with %s: %v", name, err)
		}
	}
}

// If the only server with the ledger is a liar's, the others start, get no pages, and must still be able to use their copies.
func TestTheLedgerCanBeSuppliedAfterTheStart(t *testing.T) {
	p, fs := newSignedPlan(), halted()
	must(p.apply(fs, nil))
	run(fs, signer.Frame{})
	log := fs.Contents()[firstSegment]
	if reached, err := p.apply(fs, p.copied); !reached || !errors.Is(err, rescue.ErrApplied) || fs.Contents()[firstSegment] != log {
		t.Errorf("reached: %v, %v; or else the log has changed", reached, err)
	}
}

// An operator that waits for pages has written nothing to its log, but its rollback guard knows that it has started, and lets it apply the
// plan no more once it is halted.
func TestSupplyingTheLedgerNeverHaltsTheOperatorAgain(t *testing.T) {
	p, fs := newSignedPlan(), halted()
	must(p.apply(fs, nil))
	if _, err := p.apply(fs, faultfs.NewMemory()); err == nil || members.CheckNotHalted(fs) != nil {
		t.Fatalf("a directory without the ledger was named: %v; and then: %v", err, members.CheckNotHalted(fs))
	}
	for step, err := 1, faultfs.ErrInjected; err != nil; step++ {
		fs := fs.Clone()
		fs.FailStep(step, faultfs.Lost)
		_, err = p.apply(fs, p.copied)
		fs.Crash(nil)
		if fs = fs.Clone(); members.CheckNotHalted(fs) != nil || !must(p.apply(fs, p.copied)) {
			t.Fatalf("after a crash at step %d it is halted, or cannot be given the ledger", step)
		}
	}
}

// newDamagedPair returns a signed plan and two damaged copies of its ledger. The first has a page in another's place, and has halted. The second
// has all the pages, and a bad byte in its checkpoint.
func newDamagedPair() (p signedPlan, strayPage, badCheckpoint *faultfs.Memory) {
	s := newScene()
	own := s.claim(2)
	dir, _ := s.ledgerOf(own[0], quorum)
	whole := dir.(*faultfs.Memory)
	secondPage := len(whole.Contents()["ledger-pages"])
	l := must(ledger.Open(whole, s.v, 0))
	update := must(l.Prepare(own[1:]))
	must(0, errors.Join(l.Commit(update, s.quorum(update.Checkpoint.Entry(), quorum)), l.Close()))

	strayPage, badCheckpoint = whole.Clone(), whole.Clone()
	pages := whole.Contents()["ledger-pages"]
	firstPage := strings.Index(pages, "\n") + 1
	strayPage.Put("ledger-pages", pages[:firstPage]+pages[secondPage:]+pages[secondPage:])
	must(0, members.Halt(strayPage, members.HaltNote{}))
	badCheckpoint.Flip("ledger-checkpoint", 60)

	s.Ledgers = []disk.FS{strayPage, badCheckpoint}
	plan := must(s.plan())
	s.sign(plan)
	return signedPlan{scene: s, plan: plan}, strayPage, badCheckpoint
}

func TestApplyMendsItsOwnLedgerFromACopyThatHasNoCheckpoint(t *testing.T) {
	p, own, copied := newDamagedPair()
	if reached, err := p.apply(own, copied); !reached || err != nil {
		t.Errorf("the plan was made from these two, but applying it reaches the restart: %v, %v", reached, err)
	}
}

func TestApplySaysWhatIsWrongWithEachLedger(t *testing.T) {
	p, own, _ := newDamagedPair()
	_, err := p.apply(own, faultfs.NewMemory())
	for _, want := range []string{"is at checkpoint 0", "its pages are not those of checkpoint 2"} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q is not in: %v", want, err)
		}
	}
}

func TestApplySurvivesACrashAtEveryStep(t *testing.T) {
	p, before := newSignedPlan(), halted()
	for _, how := range []faultfs.Failure{faultfs.Lost, faultfs.Kept} {
		for step, err := 1, faultfs.ErrInjected; err != nil; step++ {
			fs := before.Clone()
			fs.FailStep(step, how)
			_, err = p.apply(fs, p.copied)
			fs.Crash(nil)
			fs = fs.Clone()
			if members.CheckNotHalted(fs) != nil {
				must(p.apply(fs, p.copied))
			}
			l, frames := must(ledger.Open(fs, p.v, 0)), must(signer.Frames(fs))
			if l.Checkpoint().Checkpoint != p.plan.Restarts[0].Checkpoint || len(frames) != 1 || frames[0].Roster != 2 {
				t.Fatalf("after a crash at step %d: checkpoint %d, and the log %+v", step, l.Checkpoint().Number, frames)
			}
		}
	}
}

// The operator has followed a change that no survey showed, and the rescue has taken that change's version.
func TestAnOperatorUnderAChangeThatTheRescueGivesUpIsToldSo(t *testing.T) {
	s := newScene()
	first, fs := s.v.Roster(), halted()
	change := must(must(first.Amend(first.Rules)).Sign(s.v.ID(), first.Record, s.offline...))
	must(0, members.SaveRosters(fs, []*cert.Certified{s.certified(change, quorum)}))
	p := must(s.plan())
	s.sign(p)
	before := fs.Contents()
	if _, err := rescue.Apply(fs, s.v, 0, p.Carried[0]); !errors.Is(err, rescue.ErrOtherChange) || !maps.Equal(fs.Contents(), before) {
		t.Error("it should be refused for that, and left alone:", err)
	}
}

// The advice for one change, which is to start the operator, would stop every client that reached it.
func TestAnOperatorUnderTwoChangesThatTheRescueGivesUpIsToldApart(t *testing.T) {
	s := newScene()
	own, fs := cert.NewVerifier(s.v.Genesis()), halted()
	for range 2 {
		present, elsewhere := own.Roster(), *s
		elsewhere.v = own
		change := must(must(present.Amend(present.Rules)).Sign(own.ID(), present.Record, s.offline...))
		must(0, own.Follow(elsewhere.certified(change, quorum)))
	}
	must(0, members.SaveRosters(fs, own.Changes(0)))
	p := must(s.plan())
	s.sign(p)
	before := fs.Contents()
	if _, err := rescue.Apply(fs, s.v, 0, p.Carried[0]); !errors.Is(err, rescue.ErrOtherChain) || !maps.Equal(fs.Contents(), before) {
		t.Error("it should be refused for that, and left alone:", err)
	}
}

// Anyone can work the restart out from the surveys. This liar takes a copy of the ledger on to it, and signs that alone.
func TestARestartIsNotTakenWithALiarsCertificate(t *testing.T) {
	p, fs := newSignedPlan(), halted()
	spoilt := p.copied.(*faultfs.Memory).Clone()
	l := must(ledger.Open(spoilt, p.v, 0))
	update := must(l.Prepare(p.plan.Carried[0]))
	update.Checkpoint = p.plan.Restarts[0].Checkpoint
	must(0, errors.Join(l.Commit(update, p.quorum(update.Checkpoint.Entry(), liars[:1])), l.Close()))

	if !must(rescue.Apply(fs, p.v, 0, p.plan.Carried[0], spoilt, p.copied)) {
		t.Fatal("the ledger has not reached the restart")
	}
	if err := p.v.Checkpoint(must(ledger.Stored(fs, p.v)), 0); err != nil {
		t.Error("the operator's checkpoint does not verify:", err)
	}
}
