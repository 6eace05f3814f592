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

// startServer starts a server of the workload and the genesis file in dir, for the first time.
func startServer(t *testing.T, dir, name string, args ...string) *child.Process {
	in := func(name string) string { return filepath.Join(dir, name) }
	cmd := child.Self(append(args, in("w.json"), "--genesis", in("genesis.json"), "--dir", in(name), "--init")...)
	cmd.Env = append(os.Environ(), "GOMAXPROCS=2")
	p, err := child.Start(cmd, in(name+".log"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { child.Kill(p) })
	return p
}

// awaitLive waits for the server that has so many ports above the first.
func awaitLive(t *testing.T, host string, number int) {
	var account cluster.Stats
	for limit := time.Now().Add(2 * time.Minute); account.State != "live"; time.Sleep(20 * time.Millisecond) {
		if time.Now().After(limit) {
			t.Fatalf("server %d is %q", number, account.State)
		}
		if reply, err := http.Get(fmt.Sprintf("http://%s:%d", host, 8300+number)); err == nil {
			json.NewDecoder(reply.Body).Decode(&account)
			reply.Body.Close()
		}
	}
}

func TestANewKeyAndAMirrorOfOneShardOnSeparateMachines(t *testing.T) {
	const seats, shards, seat = int(workload.Operators), 2, 3
	dir, host := t.TempDir(), fmt.Sprintf("127.1.%d.%d", rand.IntN(250), 1+rand.IntN(250))
	w, genesis := filepath.Join(dir, "w.json"), filepath.Join(dir, "genesis.json")
	if err := os.WriteFile(w, []byte(`{"name": "apart", "seed": 1}`), 0o644); err != nil {
		t.Fatal(err)
	}
	if _, err := arklab(t, "genesis", w, "--hosts", host, "--mirror-hosts", host, "--shards", fmt.Sprint(shards), "--out", genesis); err != nil {
		t.Fatal(err)
	}
	if _, err := arklab(t, "mirror", w, "--genesis", genesis, "--dir", dir, "--shard", "0,2"); err == nil {
		t.Error("a mirror follows a shard that the registry lacks")
	}
	var servers []*child.Process
	for i := range seats * shards {
		servers = append(servers, startServer(t, dir, fmt.Sprint(i), "node", "--seat", fmt.Sprint(i%seats), "--shard", fmt.Sprint(i/seats), "--porter=false"))
	}
	startServer(t, dir, "mirror", "mirror", "--shard", "1")
	for i := range seats*shards + 1 {
		awaitLive(t, host, i)
	}
	if kept, _ := filepath.Glob(filepath.Join(dir, "mirror", "shard-*")); len(kept) != 1 || filepath.Base(kept[0]) != "shard-1" {
		t.Errorf("the mirror keeps %q", kept)
	}
	for shard := range shards { // Each of the seat's machines makes the same change.
		if _, err := arklab(t, "new-key", w, "--genesis", genesis, "--seat", fmt.Sprint(seat)); err != nil {
			t.Fatal(err)
		}
		child.Kill(servers[shard*seats+seat])
		startServer(t, dir, fmt.Sprint("new-", shard), "node", "--seat", fmt.Sprint(seat), "--shard", fmt.Sprint(shard), "--second-key", "--porter=false")
		awaitLive(t, host, shard*seats+seat)
	}
}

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
		startServer(t, dir, fmt.Sprint(seat), "node", "--seat", fmt.Sprint(seat), "--preload-cache", in("cache"))
	}
	for seat := range int(workload.Operators) {
		awaitLive(t, host, seat)
	}
	run("bench", in("w.json"), "--genesis", in("genesis.json"), "--report", in("part.json"))
	run("merge", in("part.json"), "--report", in("whole.json"))
	r, err := report.Read(in("whole.json"))
	if err != nil {
		t.Fatal(err)
	}
	if r.PerWrite.OperatorMicroseconds <= 0 || r.PerWrite.BytesBetweenOperators <= 0 || r.DecidingRound[report.Executed] == 0 || r.Lies["withhold"] == 0 {
		t.Errorf("per write %+v, deciding rounds %v, lies %v", r.PerWrite, r.DecidingRound, r.Lies)
	}
	const honest = int(workload.Operators) - 1
	if len(r.Stages[0].Operators) != honest || len(r.Machines) != honest+1 || r.Leaving[0].Completed != r.Phases[0].ClaimUncontested.Completed {
		t.Errorf("stages %+v, machines %+v, and %d claims left their clients", r.Stages, r.Machines, r.Leaving[0].Completed)
	}
}
