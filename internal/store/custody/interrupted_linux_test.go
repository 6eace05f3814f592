package custody

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/knownbug"
	"github.com/ark-registry/ark/internal/store/members"
	"github.com/ark-registry/ark/record"
)

// failAt has a step fail as it replaces a file of the guard.
func (m *machine) failAt(file string, step func(*Dir) error) {
	obstacle := filepath.Join(m.Guard, file+".new")
	m.check(os.MkdirAll(filepath.Join(obstacle, "full"), 0o700))
	if m.do(step) == nil {
		m.t.Fatal("the step does not write", file)
	}
	m.check(os.RemoveAll(obstacle))
}

func TestAMoveInThatIsInterruptedMayBeRepeated(t *testing.T) {
	m, _ := moveOut(t)
	m.recreate(m.firstSegment())
	m.check(os.Chtimes(m.firstSegment(), time.Time{}, time.Now().Add(-time.Minute))) // as cp -a leaves it
	m.failAt("progress", (*Dir).MoveIn)
	m.check(m.do((*Dir).MoveIn))
	m.wantFrames(3)
}

func TestAnInterruptedStartOfOneKeyLeavesTheOtherItsLog(t *testing.T) {
	old, next := newMachine(t), newMachine(t)
	old.run(3)
	time.Sleep(20 * time.Millisecond) // Files that are made within one tick of the kernel's clock have one birth.
	next.Guard, next.key = old.Guard, record.GenerateKey().Public()
	withOneFrameOn(next, (*Dir).Prepare, (*Dir).Declare)
	next.failAt("paused", (*Dir).Begin)
	next.wantFrames(1)
	old.failAt("paused", (*Dir).Begin)
	old.wantFrames(3)
	next.wantFrames(1)
}

// haltUnmounted halts a stopped key while the volume with its directory and its guard is absent.
func haltUnmounted(t *testing.T) *machine {
	m := provenMachine(t)
	m.stop()
	m.Notice = filepath.Join(t.TempDir(), "0.toml.halted")
	standIn := *m
	standIn.Data, standIn.Guard = t.TempDir(), t.TempDir()
	m.check(standIn.do((*Dir).NoteHalt))
	m.check(standIn.do((*Dir).PostNotice))
	return m
}

func (m *machine) isHalted() bool {
	return errors.Is(m.do(func(d *Dir) error { return members.CheckNotHalted(d) }), members.ErrHalted)
}

func TestAVolumeThatWasAbsentWithItsKeepIsHaltedWhenItReturns(t *testing.T) {
	m := haltUnmounted(t)
	if !m.isHalted() {
		t.Fatal("the key has given a survey, and could run on")
	}
	if m.check(os.Remove(filepath.Join(m.Data, "halted"))); m.isHalted() {
		t.Error("the halt cannot be called off")
	}
	m.wantFrames(3)
}

func TestAVolumeThatWasAbsentWithItsKeepIsHaltedAfterABootToo(t *testing.T) {
	m := haltUnmounted(t)
	if m.boot(); !m.isHalted() {
		t.Fatal("the key has given a survey, and could run on")
	}
	if m.check(os.Remove(filepath.Join(m.Data, "halted"))); m.isHalted() {
		t.Error("the halt cannot be called off")
	}
	m.wantFrames(3)
}

func TestANoticeHaltsNoDirectoryThatIsBegunAfterIt(t *testing.T) {
	m := haltUnmounted(t)
	m.boot()
	m.Data, m.Guard = t.TempDir(), t.TempDir()
	if m.run(1); m.isHalted() {
		t.Error("the directory that has replaced a lost one is halted")
	}
	if m.check(os.Truncate(filepath.Join(m.Data, "heeded"), 40)); m.isHalted() {
		t.Error("a damaged file halts the directory")
	}
	m.Data, m.key = t.TempDir(), record.GenerateKey().Public()
	if withOneFrameOn(m, (*Dir).Prepare, (*Dir).Declare).isHalted() {
		t.Error("a new key's directory is halted")
	}
}

// A party halts on a machine whose disk is lost, and takes part in the rescue on another. Long afterwards it moves back.
func TestAnOldHaltDoesNotStopADirectoryThatMovesIn(t *testing.T) {
	knownbug.Expect(t, "old-halt-stops-a-moved-directory", "the directory that has moved in is halted")
	first := newMachine(t)
	first.Notice = filepath.Join(t.TempDir(), "0.toml.halted")
	first.check(first.do((*Dir).NoteHalt))
	first.check(first.do((*Dir).PostNotice))

	second := newMachine(t)
	second.run(3)
	second.check(second.do((*Dir).MoveOut))
	first.rewind(first.Data, second.backUp(second.Data))
	first.check(first.do((*Dir).MoveIn))
	halted := first.isHalted()
	first.check(os.RemoveAll(filepath.Join(first.Data, "halted")))
	if first.wantFrames(3); halted && !t.Failed() {
		t.Error("the directory that has moved in is halted")
	}
}

func TestTwoKeysThatShareAKeepRunAndHaltInAnyOrder(t *testing.T) {
	const steps = 3
	for order := range 1 << (2 * steps) {
		old, next := newMachine(t), newMachine(t)
		old.run(3)
		time.Sleep(20 * time.Millisecond) // Files that are made within one tick of the kernel's clock have one birth.
		next.Guard, next.key = old.Guard, record.GenerateKey().Public()
		withOneFrameOn(next, (*Dir).Prepare, (*Dir).Declare)
		for step := range steps {
			choice := order >> (2 * step)
			if m := []*machine{old, next}[choice&1]; choice&2 == 0 {
				m.run(0)
			} else {
				m.check(m.do((*Dir).NoteHalt))
			}
			for _, m := range []*machine{old, next} {
				if found, err := Inspect(m.Paths, m.key); err != nil || found.Verdict() != Current {
					t.Fatalf("after step %d of order %06b, a key has lost its log: %+v, %v", step, order, found, err)
				}
			}
		}
	}
}
