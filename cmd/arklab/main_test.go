package main

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/lab/check"
	"github.com/ark-registry/ark/internal/lab/cluster"
	"github.com/ark-registry/ark/internal/lab/report"
	"github.com/ark-registry/ark/internal/lab/workload"
)

// TestMain lets the test binary stand in for arklab when it is given a command.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		main()
		return
	}
	m.Run()
}

func arklab(t *testing.T, args ...string) (string, error) {
	var out bytes.Buffer
	cmd := root()
	cmd.SetArgs(args)
	cmd.SetOut(&out)
	cmd.SetErr(t.Output())
	err := cmd.ExecuteContext(t.Context())
	t.Log(out.String())
	return out.String(), err
}

// runBench returns the report, the history's path, and the command's verdict.
func runBench(t *testing.T, args ...string) (*report.Report, string, error) {
	dir := t.TempDir()
	path, history := filepath.Join(dir, "report.json"), filepath.Join(dir, "history.jsonl")
	_, verdict := arklab(t, append([]string{"bench", "--report", path, "--history", history, "--dir", filepath.Join(dir, "cluster")}, args...)...)
	r, err := report.Read(path)
	if err != nil {
		t.Fatal(verdict, err)
	}
	return r, history, verdict
}

// A machine with few cores cannot bear TestSmoke's usual rate. It may then refuse work, but must break no promise.
func TestSmokeOnAMachineThatCannotBearIt(t *testing.T) {
	if runtime.NumCPU() >= 4 {
		t.Skip("TestSmoke runs at this rate here")
	}
	for title, flags := range map[string][]string{"loopback": nil, "wan": {"--wan", "../../wan.json", "--mirrors", "2"}} {
		t.Run(title, func(t *testing.T) {
			_, history, verdict := runBench(t, append(flags, "../../workloads/smoke.json", "--scale", "0.25")...)
			if verdict != nil {
				t.Error(verdict)
			}
			if _, err := arklab(t, "check", history); err != nil {
				t.Error(err)
			}
		})
	}
}

// Nothing may be refused, so the machine must be able to bear the load. One with few cores has longer for the same operations.
func TestSmoke(t *testing.T) {
	w, err := workload.Read("../../workloads/smoke.json")
	if err != nil {
		t.Fatal(err)
	}
	smoke, scale := filepath.Join(t.TempDir(), "smoke.json"), 0.25
	if runtime.NumCPU() < 4 {
		const stretch = 4
		scale /= stretch
		w.Phases[0].Seconds *= stretch
		w.PreloadNames *= stretch
	}
	if err := cluster.WriteJSON(smoke, w); err != nil {
		t.Fatal(err)
	}
	for title, flags := range map[string][]string{"loopback": nil, "wan": {"--wan", "../../wan.json", "--mirrors", "2"}} {
		t.Run(title, func(t *testing.T) {
			r, history, verdict := runBench(t, append(flags, smoke, "--scale", fmt.Sprint(scale))...)
			if verdict != nil {
				t.Error(verdict)
			}
			for class := report.Lookup; class <= report.Update; class++ {
				// The liars may win every race, but some claims must have lost.
				if s := r.Phases[0].Of(class); s.Completed != s.Offered || s.Offered == 0 && class != report.ClaimWon {
					t.Errorf("%v: %d offered, %d refused, %d unresolved", class, s.Offered, s.Refused, s.Unresolved)
				}
			}
			for _, liar := range w.Liars {
				for _, behaviour := range liar.Behaviours {
					if r.Lies[behaviour] == 0 {
						t.Errorf("no lie was counted for %s", behaviour)
					}
				}
			}
			if r.DecidingRound["0"] == 0 || len(r.DecidingRound) < 2 {
				t.Errorf("deciding rounds: %v", r.DecidingRound)
			}
			if _, err := arklab(t, "check", history); err != nil {
				t.Error(err)
			}
		})
	}
}

// One liar more than the protocol tolerates must be enough to break it, or the liars and the checker prove nothing.
func TestFiveLiarsMakeTwoCertificates(t *testing.T) {
	r, history, verdict := runBench(t, "testdata/five-liars.json")
	if verdict == nil || !strings.Contains(strings.Join(r.Examples, "\n"), check.TwoCertificates) {
		t.Errorf("the run found %q", r.Examples)
	}
	if out, err := arklab(t, "check", history); err == nil || !strings.Contains(out, check.TwoCertificates) {
		t.Error("the history does not show two certificates")
	}
}

// Package gang tests each aim closely. This run has them in real processes, beside a mob of its own.
func TestDeterminedLiarsBreakNoPromiseAndLeaveNoEvidence(t *testing.T) {
	r, history, verdict := runBench(t, "testdata/determined.json")
	if verdict != nil || len(r.Convicted) > 0 {
		t.Errorf("the verdict is %v, and the convicted are %v", verdict, r.Convicted)
	}
	for _, aim := range []string{"steal", "rig", "delay", "freeze"} {
		if r.Lies[aim] == 0 {
			t.Errorf("no lie was counted for %s", aim)
		}
	}
	if _, err := arklab(t, "check", history); err != nil {
		t.Error(err)
	}
}
