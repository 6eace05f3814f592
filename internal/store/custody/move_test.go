package custody

import (
	"strings"
	"testing"
)

// move takes steps such as "out A, in B". A is this place, and B is another with the same keep.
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
			m.start()
			m.write(2)
			old := m.backUp(m.Data)
			m.write(1)
			m.stop()
			m.move(steps)
			m.rewind(m.Data, old)
			m.move("in A")
			m.wantFrames(0)
		})
	}
}
