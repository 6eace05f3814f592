package rescue_test

import (
	"errors"
	"maps"
	"slices"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/server/rescue"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/internal/store/members"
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
func run(fs disk.FS, proofs ...*cert.Quorum) {
	s, memory, err := signer.Open(signer.Config{FS: fs})
	must(0, err)
	defer s.Close()
	for _, proof := range proofs {
		s.KeepProof(func() *cert.Quorum { return proof })
	}
	must(0, s.Seal(0, wire.Starting, memory.Standing, nil, nil).Store())
}

func halted() *faultfs.Memory {
	fs := faultfs.NewMemory()
	must(0, signer.Init(fs))
	run(fs)
	must(0, members.Halt(fs))
	return fs
}

const firstSegment = "wal-0000000000000000"

// damageLog spoils the log's first frame, and returns what the file then holds.
func damageLog(fs *faultfs.Memory) string {
	fs.Flip(firstSegment, 520)
	return fs.Contents()[firstSegment]
}

func TestASurveyHasTheProofsInTheLog(t *testing.T) {
	s, fs := newScene(), halted()
	run(fs, s.quorum(cert.Entry{Kind: cert.Vote, Round: 1}, quorum))
	if survey := must(rescue.Halt(fs, s.v.Genesis(), 0, s.keys[0])); len(survey.Proofs) != 1 {
		t.Errorf("it has %d", len(survey.Proofs))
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
	run(damaged)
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
	run(fs)
	log := fs.Contents()[firstSegment]
	if reached, err := p.apply(fs, p.copied); !reached || !errors.Is(err, rescue.ErrApplied) || fs.Contents()[firstSegment] != log {
		t.Errorf("reached: %v, %v; or else the log has changed", reached, err)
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
