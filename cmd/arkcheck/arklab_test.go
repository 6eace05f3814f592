package main

import (
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/lab/history"
	"github.com/ark-registry/ark/internal/lab/judge"
	labreport "github.com/ark-registry/ark/internal/lab/report"
	"github.com/ark-registry/ark/internal/lab/rig"
)

func buildArklab(t *testing.T) (path string) {
	if testing.Short() {
		t.Skip("runs a cluster of processes")
	}
	path = filepath.Join(t.TempDir(), "arklab")
	if err := rig.Build(t.Context(), "arklab", path, nil); err != nil {
		t.Fatal(err)
	}
	return path
}

// benchHistory runs a workload of arklab's tests, and returns its history and arklab's own verdict.
func benchHistory(t *testing.T, workload string, flags ...string) (*history.History, error) {
	path := filepath.Join(t.TempDir(), "history.jsonl")
	args := []string{"bench", "../arklab/testdata/" + workload, "--history", path, "--history-proofs", "--dir", filepath.Join(t.TempDir(), "cluster")}
	out, verdict := exec.Command(buildArklab(t), append(args, flags...)...).CombinedOutput()
	t.Logf("%s", out)
	h, err := history.Read(path)
	if err != nil {
		t.Fatal(err)
	}
	return h, verdict
}

// judged returns the verdict on a history without the events that omit picks.
func judged(t *testing.T, h *history.History, omit func(history.Event) bool) judge.Verdict {
	v, err := judge.Check(&history.History{Header: h.Header, Events: slices.DeleteFunc(slices.Clone(h.Events), omit)})
	if err != nil {
		t.Fatal(err)
	}
	return v
}

func nothing(history.Event) bool { return false }

func TestItJudgesArklabsRunWithShardsMirrorsAndANewRoster(t *testing.T) {
	reportPath := filepath.Join(t.TempDir(), "report.json")
	h, err := benchHistory(t, "every-fault.json", "--shards", "2", "--mirrors", "2", "--report", reportPath)
	if err != nil {
		t.Error(err)
	}
	r, err := labreport.Read(reportPath)
	if err != nil || len(r.RosterChanges) != 1 {
		t.Fatalf("the report has no change of roster: %v", err)
	}
	v := judged(t, h, nothing)
	t.Log("checked:", v.Checked)
	if len(v.Broken) > 0 {
		t.Errorf("broken: %q", v.Broken)
	}
	for _, p := range []judge.Promise{judge.Certified, judge.Durable, judge.OneRecord, judge.OwnerSigned, judge.Fresh, judge.Linearizable,
		judge.Progress, judge.Innocent, judge.EqualRoots} {
		if v.Checked[p] < 10 {
			t.Errorf("%s was checked %d times", p, v.Checked[p])
		}
	}

	// The verdict must rest on the history: on the change of roster for the certificates of writes that began after it, which
	// only a very slow machine lacks, and on the last listings.
	changed := time.Duration((r.RosterChanges[0].At + r.RosterChanges[0].Seconds + 2) * float64(time.Second))
	writtenSince := slices.ContainsFunc(h.Events, func(e history.Event) bool { return e.Outcome == history.Saved && e.Start > changed })
	if writtenSince && judged(t, h, func(e history.Event) bool { return e.Kind == history.Roster }).Broken[judge.Certified] == nil {
		t.Error("no certificate depends on the change of roster")
	}
	if slices.ContainsFunc(h.Events, func(e history.Event) bool { return e.Decided() && !e.Imported() && e.KnownRoster == 0 }) {
		t.Error("a write does not say which roster its client knew, so a retired key would pass in its certificate")
	}
	if judged(t, h, func(e history.Event) bool { return e.Kind == history.Versions }).Broken[judge.Durable] == nil {
		t.Error("a history without listings passed as durable")
	}
	change := h.Events[slices.IndexFunc(h.Events, func(e history.Event) bool { return e.Kind == history.Roster })]
	change.Proof[len(change.Proof)/2] ^= 1
	if judged(t, h, nothing).Broken[judge.Certified] == nil {
		t.Error("a damaged change of roster passed")
	}
}

func TestItFindsWhatFiveLiarsDoInArklabsRun(t *testing.T) {
	h, _ := benchHistory(t, "five-liars.json")
	if v := judged(t, h, nothing); v.Broken[judge.OneRecord] == nil {
		t.Errorf("it found only %q", v.Broken)
	}
}
