package main

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/child"
	"github.com/ark-registry/ark/internal/lab/cluster"
	"github.com/ark-registry/ark/internal/lab/report"
	"github.com/ark-registry/ark/internal/lab/workload"
)

// The servers have no supervisor, as on machines of their own, so the load has to ask them what its writes have cost.
func TestAMergedReportHasTheServersCosts(t *testing.T) {
	dir, host := t.TempDir(), fmt.Sprintf("127.0.%d.%d", 2+rand.IntN(250), 1+rand.IntN(250))
	in := func(name string) string { return filepath.Join(dir, name) }
	const text = `{"name": "apart", "seed": 1, "preload_names": 20, "phases": [{"seconds": 3, "fresh_claims_per_s": 10, "updates_per_s": 5}],
		"liars": [{"operator": 5, "behaviours": ["withhold"]}]}`
	if err := os.WriteFile(in("w.json"), []byte(text), 0o644); err != nil {
		t.Fatal(err)
	}
	run := func(args ...string) {
		if _, err := arklab(t, args...); err != nil {
			t.Fatal(err)
		}
	}
	run("genesis", in("w.json"), "--hosts", host, "--out", in("genesis.json"), "--preload-cache", in("cache"))
	for seat := range int(workload.Operators) {
		cmd := child.Self("node", in("w.json"), "--genesis", in("genesis.json"), "--seat", fmt.Sprint(seat), "--dir", in(fmt.Sprint(seat)), "--init", "--preload-cache", in("cache"))
		cmd.Env = append(os.Environ(), "GOMAXPROCS=2")
		p, err := child.Start(cmd, in(fmt.Sprint(seat, ".log")))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { child.Kill(p) })
	}
	for seat, limit := 0, time.Now().Add(2*time.Minute); seat < int(workload.Operators); time.Sleep(20 * time.Millisecond) {
		var account cluster.Stats
		if reply, err := http.Get(fmt.Sprintf("http://%s:%d", host, 8300+seat)); err == nil {
			json.NewDecoder(reply.Body).Decode(&account)
			reply.Body.Close()
		}
		if account.State == "live" {
			seat++
		} else if time.Now().After(limit) {
			t.Fatalf("operator %d is %q", seat, account.State)
		}
	}
	run("bench", in("w.json"), "--genesis", in("genesis.json"), "--report", in("part.json"))
	run("merge", in("part.json"), "--report", in("whole.json"))
	r, err := report.Read(in("whole.json"))
	if err != nil {
		t.Fatal(err)
	}
	if r.PerWrite.OperatorMicroseconds <= 0 || r.PerWrite.BytesBetweenOperators <= 0 || r.DecidingRound[report.Folded] == 0 || r.Lies["withhold"] == 0 {
		t.Errorf("per write %+v, deciding rounds %v, lies %v", r.PerWrite, r.DecidingRound, r.Lies)
	}
	const honest = int(workload.Operators) - 1
	if len(r.Stages[0].Operators) != honest || len(r.Machines) != honest+1 || r.Leaving[0].Completed != r.Phases[0].ClaimUncontested.Completed {
		t.Errorf("stages %+v, machines %+v, and %d claims left their clients", r.Stages, r.Machines, r.Leaving[0].Completed)
	}
}
