package main

import (
	"encoding/xml"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/lab/report"
	"github.com/ark-registry/ark/roster"
)

// siegeInParts writes the reports of two parts, and returns a pattern for them. In city 0 thieves make claims take 3 s, and a tenth are
// refused. In city 1 they take half a second, and one in 100 is never resolved.
func siegeInParts(t *testing.T) string {
	dir := t.TempDir()
	for city, latency := range []time.Duration{3 * time.Second, 500 * time.Millisecond} {
		recorder, r := report.NewRecorder(1, time.Minute), report.New()
		recorder.SetDelayed(roster.Set(0).With(0))
		for i := range 400 {
			ticket := report.Ticket{Class: report.ClaimUncontested, City: city, Due: time.Duration(i) * 10 * time.Millisecond}
			switch recorder.Offer(ticket); {
			case city == 0 && i%10 == 0:
				recorder.Refuse(ticket)
			case city == 1 && i%100 == 0:
			default:
				recorder.Complete(ticket, ticket.Due+latency)
			}
		}
		r.Workload, r.Seconds, r.PhaseEnds, r.DelayedCities, r.Hardware = "siege", 4, []float64{4}, []int{0}, []string{"any"}
		r.AddMarks(report.Mark{What: "attack", At: 1, Until: 3})
		r.AddPeriods(recorder.Periods())
		if err := r.Write(filepath.Join(dir, fmt.Sprint("r", city, ".json"))); err != nil {
			t.Fatal(err)
		}
	}
	return filepath.Join(dir, "r*.json")
}

func TestVerdictOfPartsWithAndWithoutTheThievesCities(t *testing.T) {
	const want = `run phase         claims updates lookups victims  refused unresolved
one 1               3000       -       -       -    5.00%          4
one 1 undelayed      500       -       -       -    0.00%          4  parts 2
`
	if got, err := arklab(t, "verdict", "one="+siegeInParts(t)); err != nil || got != want {
		t.Errorf("%v, and\n%s\nin place of\n%s", err, got, want)
	}
}

// inShards writes the reports of two parts of a run in which shard k takes k+1 seconds, and returns a pattern for them. The last shard
// leaves one claim in ten unresolved.
func inShards(t *testing.T, shards int) string {
	dir := t.TempDir()
	for part := range 2 {
		recorder, r := report.NewRecorder(1, time.Minute), report.New()
		recorder.SetShards(shards)
		for i := range 100 * shards {
			ticket := report.Ticket{Class: report.ClaimUncontested, Shard: i / 100}
			recorder.Offer(ticket)
			if ticket.Shard < shards-1 || i%10 > 0 {
				recorder.Complete(ticket, time.Duration(ticket.Shard+1)*time.Second)
			}
		}
		r.Workload, r.Shards, r.Seconds, r.PhaseEnds, r.Hardware = "curve", shards, 2, []float64{2}, []string{"any"}
		r.AddPeriods(recorder.Periods())
		if err := r.Write(filepath.Join(dir, fmt.Sprint("r", part, ".json"))); err != nil {
			t.Fatal(err)
		}
	}
	return filepath.Join(dir, "r*.json")
}

func TestPartsAreMergedByShard(t *testing.T) {
	parts, _ := filepath.Glob(inShards(t, 3))
	got, err := arklab(t, append([]string{"merge"}, parts...)...)
	for _, want := range []string{"claims' p99 by shard: 1000 2000 3000\n", "refused or unresolved by shard: 0 0 20\n"} {
		if err != nil || !strings.Contains(got, want) {
			t.Errorf("%v, and no %q in\n%s", err, want, got)
		}
	}
}

func TestCurveOfRunsWithMoreShards(t *testing.T) {
	one, out := inShards(t, 1), filepath.Join(t.TempDir(), "curve.svg")
	const want = "| 1 | 100 | 90.00% | 1,000 | 1,000 | 1,000 |\n| 4 | 400 | 97.50% | 2,007 | 4,000 | 4,000 |\n"
	if got, err := arklab(t, "curve", inShards(t, 4), one, "--out", out); err != nil || !strings.HasSuffix(got, want) {
		t.Errorf("%v, and\n%s\nwhich should end in\n%s", err, got, want)
	}
	if svg, _ := os.ReadFile(out); !strings.Contains(string(svg), ">100 for each shard<") {
		t.Errorf("the picture lacks its title: %s", svg)
	}
	for _, other := range []string{one, siegeInParts(t)} {
		if _, err := arklab(t, "curve", one, other, "--out", out); err == nil {
			t.Errorf("%s and %s make a curve", one, other)
		}
	}
}

func TestPlotOfParts(t *testing.T) {
	parts, out := siegeInParts(t), filepath.Join(t.TempDir(), "plot.svg")
	words := func(args ...string) []string {
		if _, err := arklab(t, append([]string{"plot", "--out", out}, args...)...); err != nil {
			t.Fatal(err)
		}
		var svg struct {
			Text []string `xml:"g>text"`
		}
		if data, _ := os.ReadFile(out); xml.Unmarshal(data, &svg) != nil {
			t.Fatalf("this is not XML: %s", data)
		}
		return svg.Text
	}
	all := words("Q & A="+parts, "--mark", "2=killed")
	for _, want := range []string{"Q & A", "attack", "killed", "claims p99", "2,000", "refused", "unresolved"} {
		if !slices.Contains(all, want) {
			t.Errorf("the plot lacks %q: %q", want, all)
		}
	}
	if text := strings.Join(all, " "); strings.Count(text, "attack") != 1 || strings.Contains(text, "ookups") {
		t.Errorf("the attack is not marked once, or there are lookups: %q", all)
	}
	if undelayed := words(parts, "--undelayed"); slices.Contains(undelayed, "2,000") || slices.Contains(undelayed, "refused") {
		t.Errorf("the thieves' city shows: %q", undelayed)
	}
	if _, err := arklab(t, "plot", "--out", out, parts, "--mark", "3-2=paused"); err == nil {
		t.Error("a mark may end before it begins")
	}
}
