package custody

import (
	"errors"
	"os"
	"strings"
	"testing"
)

// move takes steps such as "out A, in B". A is this place, and B is another with the same guard.
func (m *machine) move(steps string) {
	a, b := m, *m
	b.Data = m.t.TempDir()
	for step := range strings.SplitSeq(steps, ", ") {
		verb, name, _ := strings.Cut(step, " ")
		switch place := map[string]*machine{"A": a, "B": &b}[name]; verb {
		case "out":
			m.check(place.do((*Dir).MoveOut))
		case "in":
			m.check(place.do((*Dir).MoveIn))
		case "copy":
			b.rewind(b.Data, a.backUp(a.Data))
		case "start":
			place.run(0)
		}
	}
}

func TestOnlyAStartMakesTheOriginalOfAMoveOld(t *testing.T) {
	for steps, frames := range map[string]int{
		"out A, copy, in B, out B, in A":              3,
		"out A, copy, in B, out B, in B, out B, in A": 3,
		"out A, copy, in B, in A, in B":               3,
		"out A, in B, out B, in A":                    3,
		"out B, in A":                                 3,
		"out A, copy, in B, start B, out B, in A":     0,
		"out A, in B, start B, out B, in A":           0,
	} {
		t.Run(steps, func(t *testing.T) {
			m := newMachine(t)
			m.run(3)
			m.move(steps)
			m.wantFrames(frames)
		})
	}
}

func TestNoMoveExcusesASnapshotThatLacksAFrame(t *testing.T) {
	for _, steps := range []string{"out A", "out B", "out A, in B", "out A, in B, out B", "out A, copy, in B, out B"} {
		t.Run(steps, func(t *testing.T) {
			m := newMachine(t)
			old := m.outrunABackup()
			m.move(steps)
			m.rewind(m.Data, old)
			m.move("in A")
			m.wantFrames(0)
		})
	}
}

// cuts are what an interrupted copy may leave of the log's file: nothing, or its beginning.
var cuts = []func(path string) error{os.Remove, func(path string) error { return os.Truncate(path, 200) }}

// moveInCutShort returns a new machine, on which an interrupted copy has been moved in and then deleted.
func moveInCutShort(t *testing.T, carried backup, cut func(string) error) *machine {
	m := newMachine(t)
	m.rewind(m.Data, carried)
	m.check(errors.Join(cut(m.firstSegment()), m.do((*Dir).MoveIn), os.RemoveAll(m.Data)))
	return m
}

func TestACopyThatWasCutShortMayBeMadeAndMovedInAgain(t *testing.T) {
	for _, cut := range cuts {
		_, carried := moveOut(t)
		m := moveInCutShort(t, carried, cut)
		for _, want := range []int{3, 0} { // The first start makes that copy an old one.
			m.rewind(m.Data, carried)
			m.check(m.do((*Dir).MoveIn))
			m.wantFrames(want)
		}
	}
}

func TestACopyThatWasCutShortExcusesNoShorterLog(t *testing.T) {
	for _, cut := range cuts {
		old := newMachine(t)
		old.start()
		old.write(2)
		shorter := old.backUp(old.Data)
		old.write(1)
		old.stop()
		old.check(old.do((*Dir).MoveOut))
		m := moveInCutShort(t, old.backUp(old.Data), cut)
		m.rewind(m.Data, shorter)
		// The guard must show it, since not every file system shows that files are copies.
		if found, err := Inspect(m.Paths, m.key); err != nil || found.Verdict() != Copied || strings.Contains(found.Restored, "cop") {
			t.Errorf("%+v, %v", found, err)
		}
	}
}
