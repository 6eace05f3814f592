package load

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/lab/check"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/lab/report"
	"github.com/ark-registry/ark/internal/lab/wan"
	"github.com/ark-registry/ark/internal/lab/workload"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A door notes the addresses from which clients reach the operators.
type door struct {
	mu   sync.Mutex
	seen map[netip.Addr]bool
}

func (d *door) wrap(*inproc.Cluster, inproc.Server) func(transport.Conn) transport.Conn {
	return func(conn transport.Conn) transport.Conn {
		d.mu.Lock()
		defer d.mu.Unlock()
		addr := netip.MustParseAddrPort(conn.Remote().Addr.String()).Addr()
		if _, isHost := wan.HostAt(addr.As4()); isHost {
			d.seen[addr] = true
		}
		return conn
	}
}

func (d *door) addresses() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.seen)
}

func watchedCluster(t *testing.T) (*roster.Genesis, *door) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux answers at every loopback address")
	}
	d := &door{seen: map[netip.Addr]bool{}}
	return inproc.Start(t, inproc.Options{Wrap: d.wrap}).Genesis, d
}

func newLoad(t *testing.T, genesis *roster.Genesis, text string) *Load {
	t.Helper()
	w, err := workload.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	checker := check.New(check.Config{Registry: genesis.ID()})
	l, err := New(t.Context(), Config{Workload: w, Genesis: genesis, Network: wan.New(nil, genesis), Part: Part{Count: 1}, Tag: "t", Checker: checker})
	if err != nil {
		t.Fatal(err)
	}
	return l
}

// finish offers the load from start on, and returns the report of a run that broke no promise.
func finish(t *testing.T, l *Load, start time.Time, gang record.PublicKey) *report.Report {
	t.Helper()
	l.Run(t.Context(), start)
	if err := l.Drain(t.Context()); err != nil {
		t.Fatal(err)
	}
	r := report.New()
	r.AddPeriods(l.Recorder.Periods())
	r.FinalLookups = l.Sweep(t.Context())
	l.Tally(r, gang)
	if count, examples := l.Checker.Violations(); count > 0 {
		t.Error(examples)
	}
	return r
}

func TestEveryClientHasAnAddressAndOneShotsLeave(t *testing.T) {
	genesis, door := watchedCluster(t)
	l := newLoad(t, genesis, `{"clients": 10, "phases": [
		{"seconds": 1, "lookups_per_s": 40, "fresh_claims_per_s": 20, "one_shot_write_share": 0.5, "one_shot_lookup_share": 0.25}]}`)
	if err := l.Connect(t.Context()); err != nil {
		t.Fatal(err)
	}
	p := finish(t, l, time.Now(), record.PublicKey{}).Phases[0]
	if p.Lookup.Completed != 40 || p.ClaimUncontested.Completed != 20 {
		t.Errorf("completed %d lookups and %d claims", p.Lookup.Completed, p.ClaimUncontested.Completed)
	}
	lookups, claims := p.OneShot.Lookup.Completed, p.OneShot.ClaimUncontested.Completed
	if lookups == 0 || lookups >= 20 || claims == 0 || claims == 20 {
		t.Errorf("%d lookups and %d claims were one-shot", lookups, claims)
	}
	if got := door.addresses(); got != 10+int(lookups+claims) {
		t.Errorf("10 long-lived clients and %d one-shot clients came from %d addresses", lookups+claims, got)
	}
	for limit := time.Now().Add(time.Minute); l.sockets.open.Load() > 10*int64(genesis.Roster.Size()); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(limit) {
			t.Fatalf("%d sockets are still open", l.sockets.open.Load())
		}
	}
}

func TestTheftsAndRiggedRacesAreCounted(t *testing.T) {
	genesis := inproc.Start(t, inproc.Options{}).Genesis
	l := newLoad(t, genesis, `{"clients": 4, "liars": [{"behaviours": ["rig"]}], "phases": [
		{"seconds": 0.1, "fresh_claims_per_s": 50}, {"seconds": 0.1, "contested_claims_per_s": 90, "claimants_per_name": 3}]}`)
	l.Submit = true // so that the claimants send the very records that are saved for them below
	var drawn atomic.Int64
	l.freshName = func() string { return workload.Name("new-", int(drawn.Add(1))) }
	gang, stranger := record.GenerateKey(), record.GenerateKey()
	first := func(name string, key record.PrivateKey, holder uint64) {
		claim := workload.Sign(l.id, l.claimContent(name, holder, key.Public()), key)
		if _, err := l.Client().Save(t.Context(), claim); err != nil {
			t.Fatal(err)
		}
	}
	first(workload.Name("new-", 1), gang, 0)
	first(workload.Name("new-", 2), stranger, 0)
	for _, friendThenRival := range []int{0, 4} {
		name, holder := l.claimant(1, friendThenRival)
		first(name, l.Workload.Key(name, holder), holder)
	}
	name, _ := l.claimant(1, 6)
	first(name, gang, 0)

	r := finish(t, l, time.Now(), gang.Public())
	if r.Stolen != 2 || r.WonByLiars != 2 || r.Phases[0].Races.Total != 0 || r.Phases[1].Races.Score != (report.Score{Total: 3, WonByGang: 2}) {
		t.Errorf("stolen %d, won by liars %d, races %+v", r.Stolen, r.WonByLiars, r.Phases[1].Races)
	}
	if r.FinalLookups != (report.FinalLookups{Answered: 8}) {
		t.Errorf("final lookups: %+v", r.FinalLookups)
	}
}

func TestUncontestedNamesDoNotFollowFromTheWorkload(t *testing.T) {
	genesis := inproc.Start(t, inproc.Options{}).Genesis
	const text = `{"seed": 1, "phases": [{"seconds": 1, "fresh_claims_per_s": 1}]}`
	a, b := newLoad(t, genesis, text).freshName(), newLoad(t, genesis, text).freshName()
	if a == b {
		t.Errorf("two runs both claim %s", a)
	}
}

func TestClientsAreSpreadAndShareTheLoadByZipf(t *testing.T) {
	l := newLoad(t, inproc.Start(t, inproc.Options{}).Genesis, `{"clients": 12}`)
	if len(l.cities) != 4 || slices.ContainsFunc(l.cities, func(c *city) bool { return len(c.clients) != 3 }) {
		t.Fatalf("%d cities, the first with %d clients", len(l.cities), len(l.cities[0].clients))
	}
	const draws = 110_000
	home, random := l.cities[1], rand.New(rand.NewPCG(1, 2))
	var got [3]float64
	for range draws {
		got[slices.Index(home.clients, home.resident(random).client)]++
	}
	for rank, want := range []float64{60_000, 30_000, 20_000} {
		if math.Abs(got[rank]-want) > 1000 {
			t.Errorf("the clients did %v operations", got)
		}
	}
}

// The number of Poisson arrivals in a window varies by as much as its mean. Evenly spaced ones would not vary at all.
func TestArrivalsArePoisson(t *testing.T) {
	const windows, mean = 10_000, 20
	a := arrivals{random: rand.New(rand.NewPCG(1, 2)), last: time.Second, end: time.Second + windows*time.Millisecond, left: windows * mean}
	var counts [windows]float64
	for last := a.last; a.left > 0; {
		at := a.next()
		if at < last {
			t.Fatalf("%v came after %v", at, last)
		}
		last = at
		counts[(at-time.Second)/time.Millisecond]++
	}
	var variance float64
	for _, n := range counts {
		variance += (n - mean) * (n - mean) / windows
	}
	if math.Abs(variance-mean) > 1 {
		t.Errorf("the variance is %.1f, and the mean %d", variance, mean)
	}
}

func TestRunningOutOfSocketsIsBlamedOnTheGenerator(t *testing.T) {
	l := new(Load)
	l.sockets.limit = 1
	dial := l.sockets.counted(func(context.Context, string) (net.Conn, error) {
		conn, _ := net.Pipe()
		return conn, nil
	})
	conn, err := dial(t.Context(), "")
	if err != nil || len(l.Notes()) > 0 {
		t.Fatal(err, l.Notes())
	}
	if _, err := dial(t.Context(), ""); !errors.Is(err, errNoSocket) || l.sockets.spare() || len(l.Notes()) != 1 {
		t.Errorf("beyond the limit: %v, %q", err, l.Notes())
	}
	conn.Close()
	conn.Close()
	if open := l.sockets.open.Load(); open != 0 {
		t.Errorf("%d sockets are open", open)
	}
}

// Each kind of garbage has to reach the check that it is meant for, wherever the record's layout puts its fields.
func TestGarbageIsWrongInTheWayIntended(t *testing.T) {
	key, registry := record.GenerateKey(), record.Digest{1}
	rec, _ := record.Content{Name: "good.ark", Version: 1, Owner: record.Sole(key.Public())}.Sign(registry, nil, key)
	for how, want := range [spoilings]error{
		cutShort: record.ErrMalformed, trailingByte: record.ErrMalformed, badName: record.ErrBadName,
		flippedSignature: record.ErrBadSignature, strangersSignature: record.ErrBadSignature,
	} {
		spoilt, err := record.Parse(spoil(rec, registry, how))
		if err == nil {
			err = spoilt.Verify(registry, nil)
		}
		if !errors.Is(err, want) {
			t.Errorf("garbage of kind %d: %v, want %v", how, err, want)
		}
	}
}
