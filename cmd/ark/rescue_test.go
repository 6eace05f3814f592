package main

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/child"
	"github.com/ark-registry/ark/internal/lab/cluster"
	"github.com/ark-registry/ark/internal/lab/liar"
	"github.com/ark-registry/ark/internal/lab/workload"
	"github.com/ark-registry/ark/internal/server/rescue"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

var (
	rescueWriters = flag.Int("rescue-writers", 8, "how many owners write at once in TestRescue")
	rescueShards  = flag.Int("rescue-shards", 1, "how many shards the registry of TestRescue has")
)

// The parties of TestRescue, by seat. The first of those who lose their disks loses its key too.
var survivors, wiped, liars = []int{0, 1, 2, 3}, []int{4, 5, 6, 7, 8}, []int{9, 10, 11, 12}

const rescueWorkload = `{"name": "rescue", "seed": 1, "liars": [
	{"operator": 9, "behaviours": ["equivocate", "replay"]}, {"operator": 10, "behaviours": ["forge", "stale"]},
	{"operator": 11, "behaviours": ["equivocate", "erase"]}, {"operator": 12, "behaviours": ["replay", "forge"]}]}`

// TestRescue follows the runbook with real processes. Owners write throughout, four operators lie, and five others are killed
// at once and lose their disks.
func TestRescue(t *testing.T) {
	if testing.Short() {
		t.Skip("runs a cluster of processes")
	}
	t.Parallel()
	d := newDrill(t)
	honest, all := slices.Concat(survivors, wiped), slices.Concat(survivors, wiped, liars)
	d.start(all...)
	d.eventually("claim", "early", "@ TXT old", "--key", "offline-0.key", "--out", "early.cert")
	load := startLoad(t, d.genesis)
	load.await(20 * *rescueWriters)

	child.Kill(d.processes(wiped...)...)
	for _, seat := range wiped {
		must(0, os.RemoveAll(d.path("data-%d", seat)))
	}
	d.ark(6, "status")
	d.ark(1, "rescue", "halt", "--collect=0", "-c", "0-0.toml", "--out", "too-soon")
	child.Stop(time.Minute, d.processes(slices.Concat(survivors, liars)...)...)
	d.ark(0, "keygen", "new.key")
	must(0, os.Rename(d.path("new.key"), d.path("operator-4.key")))
	seatFile := []string{"operator", "seat", "--name", "reborn", "--country", "NO", "--key", "operator-4.key", "--offline-key", "offline-4.key", "--out", "reborn.json"}
	for _, addr := range d.genesis.Roster.Operators[4].Addrs {
		seatFile = append(seatFile, "--addr", addr)
	}
	d.ark(0, seatFile...)

	// The last liar gives no survey, and goes on under the old roster.
	plan := []string{"rescue", "plan", "--replace", "operator-4=reborn.json", "--lost", "12"}
	var codes []string
	for _, seat := range all[:12] {
		for shard := range *rescueShards {
			survey := fmt.Sprintf("%d-%d.survey", seat, shard)
			said := d.ark(0, "rescue", "halt", "--collect=0", "-c", fmt.Sprintf("%d-%d.toml", seat, shard), "--out", survey)
			if slices.Contains(wiped, seat) && !bytes.Contains(said, []byte("no complete log")) {
				t.Errorf("halting an empty directory says only: %s", said)
			}
			codes = append(codes, strings.Fields(string(regexp.MustCompile(`--halt-code \w+`).Find(said)))...)
			if slices.Contains(liars, seat) {
				must(0, liar.SurveyFile(d.path("%s", survey), d.path("operator-%d.key", seat), d.genesis.ID(), load.lastNames()...))
			}
			plan = append(plan, survey, "--ledger", d.data(seat, shard))
		}
	}
	d.ark(2, "operator", "run", "-c", "0-0.toml")
	d.start(12)
	sign := func(wantCode int, file string, seat int) {
		d.ark(wantCode, append([]string{"rescue", "sign", file, "--key", fmt.Sprintf("offline-%d.key", seat)}, codes...)...)
	}
	var signed []string
	for _, seat := range honest {
		signed = append(signed, fmt.Sprint("plan-", seat))
		shown := d.ark(0, append(plan, "--out", signed[seat])...)
		sign(0, signed[seat], seat)
		if seat == 0 {
			t.Logf("%s", shown)
		}
	}
	d.ark(2, append(plan, "--out", "offline-12.key")...) // and the next command can still read that key
	sign(5, "plan-0", 12)
	d.ark(0, "operator", "seat", "--name", "moved", "--country", "NO", "--key", "operator-0.key", "--offline-key", "offline-0.key", "--out", "moved.json",
		"--addr", strings.Join(d.genesis.Roster.Operators[0].Addrs, ","))
	d.ark(0, append(plan, "--replace", "0=moved.json", "--out", "rival")...)
	sign(5, "rival", 0)
	d.ark(5, append([]string{"rescue", "apply", "-c", "0-0.toml"}, signed[:8]...)...)
	var made struct {
		From   []uint64         `json:"from_checkpoints"`
		Shards []rescue.Account `json:"shards"`
	}
	must(0, json.Unmarshal(d.ark(0, "rescue", "sign", "plan-0", "--review", "--json"), &made))
	for shard := range *rescueShards {
		d.apply(all[:12], shard, made.From[shard], signed)
	}

	d.start(all[:12]...)
	load.awaitRescued(20 * *rescueWriters)
	load.stop()
	load.check(made.Shards)
	if status := d.eventually("status"); !bytes.Contains(status, []byte("rescued      at roster 2")) {
		t.Errorf("the status does not show the rescue:\n%s", status)
	}
	d.ark(9, "verify", "--offline", "early.cert")
	d.eventually("renew", "early.cert")
	d.awaitExit(3, "set", "early", "@ TXT new", "--key", "offline-0.key") // what was seen before a rescue may not be what is there
	d.ark(0, "verify", "early.cert", "--home", "stranger")
	d.eventually("audit", "--home", "auditor")
	var found struct{ Evidence []struct{ Seat int } }
	must(0, json.Unmarshal(d.eventually("evidence", "--json"), &found))
	for _, e := range found.Evidence {
		if !slices.Contains(liars, e.Seat) {
			t.Errorf("honest operator %d is convicted", e.Seat)
		}
	}

	// An operator that has voted since, and then loses its disk, must not declare once more that it has signed nothing.
	child.Kill(d.processes(0)...)
	must(0, os.RemoveAll(d.data(0, 0)))
	d.ark(0, "rescue", "halt", "--collect=0", "-c", "0-0.toml", "--out", "again.survey")
	if _, code, said := d.try(append([]string{"rescue", "apply", "-c", "0-0.toml"}, signed...)...); code != 5 || !strings.Contains(said, `delete the file "halted"`) {
		t.Errorf("the rescue is applied again: %s", said)
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A drill is a registry of real processes. The honest run "ark", and the liars "arklab".
type drill struct {
	t       *testing.T
	dir     string
	genesis *roster.Genesis
	running [13][]*child.Process
}

func newDrill(t *testing.T) *drill {
	d := &drill{t: t, dir: t.TempDir()}
	if out, err := exec.Command("go", "build", "-o", d.path("arklab"), "../arklab").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	t.Cleanup(func() { child.Kill(slices.Concat(d.running[:]...)...) })
	must(0, os.WriteFile(d.path("workload.json"), []byte(rescueWorkload), 0o644))
	w := must(workload.Read(d.path("workload.json")))
	// An address of its own lets several copies of the test use the same ports.
	pid, addrs := os.Getpid(), make([][]string, 13)
	for i := range 13 * *rescueShards {
		addrs[i%13] = append(addrs[i%13], fmt.Sprintf("127.%d.%d.%d:%d", 128+pid>>16, byte(pid>>8), byte(pid), 9300+i))
	}
	d.genesis = must(cluster.NewGenesis(w, 1, addrs, nil))
	must(0, cluster.WriteJSON(d.path("genesis.json"), d.genesis))
	for seat := range 13 {
		for _, kind := range []string{"operator", "offline"} {
			seed := w.Key("@"+kind, uint64(seat)).Seed()
			block := pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(ed25519.NewKeyFromSeed(seed[:])))}
			must(0, os.WriteFile(d.path("%s-%d.key", kind, seat), pem.EncodeToMemory(&block), 0o600))
		}
		for shard, addr := range addrs[seat] {
			config := fmt.Sprintf("genesis = 'genesis.json'\nkey = 'operator-%d.key'\ndata = %q\nshard = %d\nlisten = %q\n[limits]\ntrusted = ['127.0.0.0/8']\n",
				seat, d.data(seat, shard), shard, addr)
			must(0, os.WriteFile(d.path("%d-%d.toml", seat, shard), []byte(config), 0o644))
			d.ark(0, "operator", "init", "-c", fmt.Sprintf("%d-%d.toml", seat, shard))
		}
	}
	return d
}

func (d *drill) path(format string, args ...any) string {
	return filepath.Join(d.dir, fmt.Sprintf(format, args...))
}

func (d *drill) data(seat, shard int) string { return d.path("data-%d/%d", seat, shard) }

func (d *drill) command(program string, args ...string) *exec.Cmd {
	cmd := exec.Command(program, args...)
	cmd.Dir, cmd.Env = d.dir, append(os.Environ(), "ARK_HOME="+d.path("home"), "ARK_GENESIS="+d.path("genesis.json"))
	return cmd
}

// try runs "ark", and returns its standard output and exit code, and all that it said for a report.
func (d *drill) try(args ...string) (stdout []byte, code int, said string) {
	var stderr bytes.Buffer
	cmd := d.command("ark", args...)
	cmd.Stderr = &stderr
	stdout, err := cmd.Output()
	return stdout, cmd.ProcessState.ExitCode(), fmt.Sprintf("ark %s: %v\n%s%s", strings.Join(args, " "), err, stdout, &stderr)
}

func (d *drill) ark(wantCode int, args ...string) []byte {
	d.t.Helper()
	stdout, code, said := d.try(args...)
	if code != wantCode {
		d.t.Fatalf("want exit code %d from %s", wantCode, said)
	}
	return stdout
}

// patience bounds each wait of the drill, so that a stall fails the test before "go test" gives up.
const patience = 3 * time.Minute

func (d *drill) eventually(args ...string) []byte {
	d.t.Helper()
	return d.awaitExit(0, args...)
}

// awaitExit repeats a command for as long as too few operators answer it.
func (d *drill) awaitExit(wantCode int, args ...string) []byte {
	d.t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(200 * time.Millisecond) {
		stdout, code, said := d.try(args...)
		if code == wantCode {
			return stdout
		}
		if code != 6 && code != 7 || time.Now().After(deadline) {
			d.t.Fatal(said)
		}
	}
}

func (d *drill) start(seats ...int) {
	for _, seat := range seats {
		d.running[seat] = nil
		for shard := range *rescueShards {
			cmd := d.command("ark", "operator", "run", "-c", fmt.Sprintf("%d-%d.toml", seat, shard))
			if slices.Contains(liars, seat) {
				cmd = d.command(d.path("arklab"), "node", "workload.json", "--seat", fmt.Sprint(seat), "--shard", fmt.Sprint(shard),
					"--dir", d.data(seat, shard), "--trusted", "127.0.0.0/8")
			}
			d.running[seat] = append(d.running[seat], must(child.Start(cmd, d.path("%d-%d.log", seat, shard))))
		}
	}
}

func (d *drill) processes(seats ...int) (processes []*child.Process) {
	for _, seat := range seats {
		processes = append(processes, d.running[seat]...)
	}
	return processes
}

// apply applies the plan in one shard. One of those with no disk is given a copy of the ledger, and the rest must fetch theirs.
func (d *drill) apply(seats []int, shard int, from uint64, signed []string) {
	args := func(seat int) []string {
		lied := fmt.Sprint("--despite-unsurveyed=", slices.Contains(liars, seat))
		return append([]string{"rescue", "apply", lied, "-c", fmt.Sprintf("%d-%d.toml", seat, shard)}, signed...)
	}
	if !slices.ContainsFunc(slices.Concat(survivors, liars[:3]), func(holder int) bool {
		_, code, _ := d.try(append(args(wiped[1]), "--ledger", d.data(holder, shard))...)
		return code == 0
	}) {
		d.t.Fatalf("nobody's ledger can be copied, at checkpoint %d", from)
	}
	for _, seat := range seats {
		d.ark(0, args(seat)...)
	}
	d.ark(0, append(args(seats[0]), "--ledger", d.data(seats[0], shard))...) // as it was named for the plan
}

// A load is owners who each claim a name, update it twice, and go on to the next. They share a client, which nobody tells of the rescue.
type load struct {
	t      *testing.T
	client *client.Client
	stop   func()

	mu      sync.Mutex
	saved   []*cert.Certified
	rescued int // how many of those are from after the rescue
}

func startLoad(t *testing.T, genesis *roster.Genesis) *load {
	l := &load{t: t, client: must(client.Dial(t.Context(), client.Config{Genesis: genesis, Memory: client.NoMemory}))}
	ctx, cancel := context.WithCancel(t.Context())
	var owners sync.WaitGroup
	l.stop = func() { cancel(); owners.Wait() }
	t.Cleanup(func() { l.stop(); l.client.Close() })
	for owner := range *rescueWriters {
		owners.Go(func() {
			for i := 0; ctx.Err() == nil; i++ {
				l.write(ctx, fmt.Sprintf("owner-%d-%d.ark", owner, i))
			}
		})
	}
	return l
}

// proof returns the certificate that a write rests on, or nil if that is a rescue's checkpoint.
func proof(c *cert.Certified) *cert.Quorum {
	if c.Certificate != nil {
		return c.Certificate
	}
	return c.Checkpoint.Certificate
}

func beforeRescue(c *cert.Certified) bool {
	return proof(c) != nil && proof(c).Members[0].Header.Roster == 1
}

func (l *load) write(ctx context.Context, name string) {
	key := record.GenerateKey()
	var prev *record.Record
	for next := (record.Content{Name: name, Version: 1, Owner: record.Sole(key.Public())}); next.Version <= 3; next = prev.Next() {
		attempt, cancel := context.WithTimeout(ctx, 10*time.Second)
		outcome, err := l.client.Save(attempt, must(next.Sign(l.client.Verifier().ID(), prev, key)))
		cancel()
		if err != nil {
			time.Sleep(50 * time.Millisecond)
			return
		}
		prev = outcome.Certified.Record
		l.mu.Lock()
		l.saved = append(l.saved, outcome.Certified)
		if !beforeRescue(outcome.Certified) {
			l.rescued++
		}
		l.mu.Unlock()
	}
}

func (l *load) await(count int) { l.until(func() bool { return len(l.saved) >= count }) }

func (l *load) awaitRescued(count int) { l.until(func() bool { return l.rescued >= count }) }

func (l *load) until(enough func() bool) {
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		l.mu.Lock()
		done := enough()
		l.mu.Unlock()
		if done {
			return
		}
	}
	l.t.Fatal("too few writes are saved")
}

// check wants every saved write in the registry. One may be missing only if it is from before the rescue, and no honest
// signer of its certificate kept its disk. The liars' surveys must have added nothing.
func (l *load) check(accounts []rescue.Account) {
	for _, account := range accounts {
		if account.Unproven > 0 {
			l.t.Errorf("the plan carries over writes without proofs: %+v", account)
		}
	}
	var missing atomic.Int64
	var checks errgroup.Group
	checks.SetLimit(64)
	for _, saved := range l.saved {
		checks.Go(func() error {
			err := l.renew(saved.Record)
			if !errors.Is(err, client.ErrLost) && !errors.Is(err, client.ErrNotCertified) {
				return err
			}
			missing.Add(1)
			if !beforeRescue(saved) || slices.ContainsFunc(survivors, proof(saved).Signers().Has) {
				return fmt.Errorf("%s version %d is missing: %w", saved.Record.Name, saved.Record.Version, err)
			}
			return nil
		})
	}
	if err := checks.Wait(); err != nil {
		l.t.Error(err)
	}
	l.t.Logf("%d writes were saved before the rescue, and %d after it; %d are missing", len(l.saved)-l.rescued, l.rescued, missing.Load())
}

// lastNames returns those of the newest saved writes, and one that is free.
func (l *load) lastNames() []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	names := []string{"free.ark"}
	for _, saved := range l.saved[max(len(l.saved)-100, 0):] {
		names = append(names, saved.Record.Name)
	}
	return names
}

// renew asks the registry to prove a record again, until it has an answer.
func (l *load) renew(r *record.Record) error {
	ctx, cancel := context.WithTimeout(l.t.Context(), patience)
	defer cancel()
	for {
		_, err := l.client.Renew(ctx, r)
		if err == nil || errors.Is(err, client.ErrLost) || errors.Is(err, client.ErrNotCertified) || ctx.Err() != nil {
			return err
		}
		time.Sleep(50 * time.Millisecond)
	}
}
