package report

import (
	"strings"
	"testing"
	"time"
)

func TestAMachinesSecondsAreSharedOut(t *testing.T) {
	earlier := parseReading(10, "cpu  1000 0 200 5000 10 0 50 0 0 0\ncpu0 1 1 1 1", "1000000 9 0 0 0 0 0 0 2000000 9 0 4 0 0 0 0")
	later := parseReading(16, "cpu  1500 100 400 5500 30 0 150 180 0 0\ncpu0 2 2 2 2", "41000000 9 0 7 0 0 0 0 92000000 9 0 24 0 0 0 0")
	got := later.Since(earlier, 2)
	got.Disk, got.Withheld = float64(int(10*got.Disk+0.5)), float64(int(10*got.Withheld+0.5)) // in tenths
	if want := (Machine{Own: 3, Other: 1.5, Disk: 1, Withheld: 9, Idle: 2.5, Out: 45, In: 20, Dropped: 10}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestABreakdownNamesTheLastMachineOfEachRow(t *testing.T) {
	whole, stages := New(), Stages{}
	for seat := 4; seat < 13; seat++ {
		took := float64(100 * (1 + (seat+5)%9)) // Seat 12 takes longest, and seat 4 least.
		stages.Operators = append(stages.Operators, OperatorStages{Seat: seat, Times: []StageTime{{"fold", took, 1000 - took}}})
	}
	for number := range 2 {
		recorder, part := NewRecorder(1, time.Minute), New()
		ticket := Ticket{Class: ClaimUncontested}
		recorder.Offer(ticket)
		recorder.Leave(ticket, time.Duration(10+20*number)*time.Millisecond)
		part.AddPeriods(recorder.Periods())
		part.AddLeaving(recorder.Leaving())
		part.Machines = []Machine{{Role: LoadPart, Number: number, Withheld: float64(2 - number)}}
		if err := whole.Merge(part); err != nil {
			t.Fatal(err)
		}
	}
	whole.Stages = []Stages{stages}
	var out strings.Builder
	whole.Breakdown(&out)
	text := strings.Join(strings.Fields(out.String()), " ")
	for _, want := range []string{"until a claim leaves 10 30 30 30 0", "fold 500 800 900 12 500 800 900 4", "cores withheld by the host 1.0 2.0 2.0 0"} {
		if !strings.Contains(text, want) {
			t.Errorf("%q is missing from\n%s", want, &out)
		}
	}
}
