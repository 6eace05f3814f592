package report

import (
	"path/filepath"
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
