package report

import (
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestQuantilesRoundUpByUnderOnePercent(t *testing.T) {
	for us := int64(0); us < longest; us += us/50 + 1 {
		if up := top(bucket(us)); up < us || float64(up) > float64(us)*1.01 || bucket(up) != bucket(us) {
			t.Fatalf("%d µs is reported as %d", us, up)
		}
	}
}

// The parts have very different percentiles, which no average of them would give.
func TestPartsMergeThroughFiles(t *testing.T) {
	whole := New()
	for _, part := range []struct{ operations, ms int }{{985, 10}, {15, 900}} {
		recorder, r := NewRecorder(1, time.Minute), New()
		ticket := Ticket{Class: ClaimLost, Due: time.Second}
		for range part.operations {
			recorder.Offer(ticket)
			recorder.Complete(recorder.Move(ticket, ClaimWon), ticket.Due+time.Duration(part.ms)*time.Millisecond)
		}
		recorder.Offer(ticket)
		recorder.Offer(ticket)
		recorder.Refuse(ticket)
		r.AddPeriods(recorder.Periods())
		path := filepath.Join(t.TempDir(), "report.json")
		if err := r.Write(path); err != nil {
			t.Fatal(err)
		}
		back, err := Read(path)
		if err != nil {
			t.Fatal(err)
		}
		if err := whole.Merge(back); err != nil {
			t.Fatal(err)
		}
	}
	won, lost := whole.Phases[0].ClaimWon, whole.Phases[0].ClaimLost
	if won.Offered != 1000 || won.Completed != 1000 || won.P50 < 10 || won.P50 > 10.1 || won.P99 != 900 || whole.Headline != 900 {
		t.Errorf("won: %+v", won)
	}
	if lost.Offered != 4 || lost.Refused != 2 || lost.Unresolved != 2 {
		t.Errorf("lost: %+v", lost)
	}
	if len(whole.Series) != 2 || whole.Series[1].Completions["claim_won"] != 1000 {
		t.Errorf("series: %+v", whole.Series)
	}
}

func TestAPhaseGivesItsPartsApart(t *testing.T) {
	recorder, r := NewRecorder(1, time.Minute), New()
	for ms, ticket := range map[time.Duration]Ticket{
		100: {Class: ClaimUncontested, City: 3},
		200: {Class: ClaimUncontested, City: 3, OneShot: true},
		300: {Class: ClaimUncontested, City: 5},
		400: {Class: Update, Victim: true},
		500: {Class: Update},
	} {
		recorder.Offer(ticket)
		recorder.Complete(ticket, ms*time.Millisecond)
	}
	r.CPU.HonestOperator, r.Wire.Operators = 1, 1000
	r.AddPeriods(recorder.Periods())
	p := r.Phases[0]
	for what, got := range map[string][2]float64{
		"headline":            {r.Headline, 300},
		"one-shot claims":     {float64(p.OneShot.ClaimUncontested.Completed), 1},
		"city 3":              {p.Cities[3].ClaimUncontested.P99, 200},
		"updates":             {float64(p.Update.Completed), 2},
		"the victim's update": {p.VictimUpdate.Max, 400},
		"µs a write":          {r.PerWrite.OperatorMicroseconds, 200_000},
		"bytes a write":       {r.PerWrite.BytesBetweenOperators, 200},
	} {
		if got[0] != got[1] {
			t.Errorf("%s: %v, want %v", what, got[0], got[1])
		}
	}
}

// A registry that refuses its slow claims must not get a better headline for it.
func TestAHeadlineIsVoidIfOverOnePercentHadNoOutcome(t *testing.T) {
	for refused, void := range []bool{false, false, true} {
		recorder, r, ticket := NewRecorder(1, time.Minute), New(), Ticket{Class: ClaimLost}
		for i := range 100 {
			recorder.Offer(ticket)
			if i < refused {
				recorder.Refuse(ticket)
			} else {
				recorder.Complete(ticket, time.Millisecond)
			}
		}
		r.AddPeriods(recorder.Periods())
		if h := r.Headlines.All; h.Void != void || h.WithoutOutcome != int64(refused) {
			t.Errorf("with %d refused of 100: %+v", refused, h)
		}
	}
}

func TestTheLastLineSaysIfOverOnePercentWereSentLate(t *testing.T) {
	for late, said := range []bool{false, false, true} {
		recorder, r := NewRecorder(1, time.Minute), New()
		for range 100 {
			recorder.Offer(Ticket{Class: Lookup})
		}
		r.AddPeriods(recorder.Periods())
		r.Counts[SentLate] = uint64(late)
		var out strings.Builder
		r.Summary(&out)
		lines := strings.Split(strings.TrimSpace(out.String()), "\n")
		if last := lines[len(lines)-1]; strings.Contains(last, "50 ms late") != said {
			t.Errorf("with %d late of 100: %s", late, last)
		}
	}
}
