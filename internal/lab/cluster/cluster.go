package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/ark-registry/ark/internal/child"
	"github.com/ark-registry/ark/internal/lab/report"
	"github.com/ark-registry/ark/internal/lab/rig"
	"github.com/ark-registry/ark/internal/lab/workload"
	"github.com/ark-registry/ark/roster"
	"golang.org/x/sync/errgroup"
)

// Config describes a cluster on this machine.
//
// Its switches are off by default. Their flags, in cmd/arklab/main.go, say what each gains and when to turn it on, and name the journal's
// entries.
type Config struct {
	Workload        *workload.Workload
	WANPath         string
	Packets         bool    // the links go through a forwarder of packets, in the namespace that packets.Isolate has made
	Loss            float64 // the percentage of the packets between cities that the forwarder loses
	Link            float64 // as in packets.Config
	Shards, Mirrors int
	Relays          bool     // as in ListRelays
	Lanes           float64  // as in Rules
	Dir             string   // must be empty
	PreloadCache    string   // where imports are kept; if "", they are built afresh
	Procs           int      // GOMAXPROCS of each process; 0 for a share of the machine
	Pin             int      // the cores that each honest operator has to itself, or 0
	Porters         bool     // as Server.Porter
	Trusted         []string // networks with no limits for each source
	// OnClaim hears of each record that a liar submits, and when.
	OnClaim func(Claim, time.Time)
}

// A Cluster is 13 operators, a process for each shard, and some standalone mirrors.
type Cluster struct {
	Config
	Genesis *roster.Genesis

	locks     []io.Closer
	forwarder *forwarder // nil on loopback
	processes []*process // operators by seat and shard, then mirrors
	clerk     *clerk
	cores     [workload.Operators][]int // that each has to itself, if any

	// harming keeps a fault and the hand-over of a seat from killing and starting processes at the same time.
	harming sync.Mutex

	mu         sync.Mutex
	began      time.Time
	crashes    []error
	disks      [workload.Operators]string // what has been done to each since it last ran
	recovering [workload.Operators]*report.Recovery
	recoveries []*report.Recovery
}

// GenesisPath is where clients find the genesis file.
func (c *Cluster) GenesisPath() string { return filepath.Join(c.Dir, "genesis.json") }

func (c *Cluster) workloadPath() string { return filepath.Join(c.Dir, "workload.json") }

// Start creates a registry with the workload's preload, and returns once all its servers are live. Liars are honest so far.
func Start(ctx context.Context, cfg Config) (*Cluster, error) {
	if cfg.Shards < 1 || cfg.Shards > roster.MaxShards || cfg.Mirrors < 0 {
		return nil, fmt.Errorf("a cluster has 1 to %d shards, and 0 or more mirrors", roster.MaxShards)
	}
	// Each process gets its share of the cores, and at least two or three threads for a burst. More would only spin, and wake
	// each other.
	processes := int(cfg.Workload.Size()) * cfg.Shards
	cfg.Procs = cmp.Or(cfg.Procs, max((runtime.NumCPU()+processes-1)/processes, min(3, max(2, runtime.NumCPU()/4))))
	c := &Cluster{Config: cfg}
	err := c.create(ctx)
	if err == nil {
		err = c.shareCores()
	}
	if err == nil && c.Packets {
		err = c.startForwarder()
	}
	for _, p := range c.processes {
		if err == nil {
			err = c.start(p)
		}
	}
	if err == nil {
		err = c.await(ctx, func() bool { return !slices.ContainsFunc(c.processes, func(p *process) bool { return !p.live() }) })
	}
	if err != nil {
		c.Stop()
		return nil, fmt.Errorf("starting the cluster: %w", err)
	}
	return c, nil
}

func (c *Cluster) create(ctx context.Context) error {
	if entries, _ := os.ReadDir(c.Dir); len(entries) > 0 {
		return fmt.Errorf("%s is not empty: remove it, or choose another directory", c.Dir)
	}
	operators := int(c.Workload.Size()) * c.Shards
	addrs, err := c.addresses()
	if err != nil {
		return err
	}
	c.Genesis, err = NewGenesis(c.Workload, c.Lanes, slices.Collect(slices.Chunk(addrs[:operators], c.Shards)), addrs[operators:])
	if err == nil && c.Relays {
		err = ListRelays(c.Genesis)
	}
	if err != nil {
		return err
	}
	c.clerk = newClerk(c.Genesis.Roster)
	imports := &Imports{c.Workload, c.Genesis, c.PreloadCache}
	if imports.Dir == "" {
		imports.Dir = filepath.Join(c.Dir, "import")
		defer os.RemoveAll(imports.Dir)
	}
	if err := errors.Join(os.MkdirAll(filepath.Join(c.Dir, "logs"), 0o755), imports.BuildAll(ctx)); err != nil {
		return err
	}
	var group errgroup.Group
	for i := range addrs {
		s := &Server{Workload: c.Workload, Genesis: c.Genesis, Seat: i / c.Shards, Shard: i % c.Shards, Mirror: max(i-operators, -1)}
		name := fmt.Sprintf("operator-%d-%d", s.Seat, s.Shard)
		if s.Mirror >= 0 {
			name = fmt.Sprint("mirror-", s.Mirror)
		}
		s.Dir = filepath.Join(c.Dir, name)
		c.processes = append(c.processes, &process{Server: s, name: name, snapshotted: func() error { return nil }})
		group.Go(func() error { return s.Init(ctx, imports) })
	}
	return errors.Join(group.Wait(), WriteJSON(c.GenesisPath(), c.Genesis), WriteJSON(c.workloadPath(), c.Workload))
}

var errTimeout = errors.New("timed out")

// await polls a condition, under the lock, for as long as loading or fetching the preload could take.
func (c *Cluster) await(ctx context.Context, done func() bool) error {
	limit := time.Now().Add(time.Minute + time.Duration(c.Workload.PreloadNames)*20*time.Microsecond)
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		c.mu.Lock()
		ok := done()
		crashed := slices.ContainsFunc(c.processes, func(p *process) bool { return p.input == nil })
		c.mu.Unlock()
		switch {
		case ok:
			return nil
		case crashed:
			return c.Crashes()
		case time.Now().After(limit):
			return errTimeout
		}
	}
	return ctx.Err()
}

// Crashes tells of the processes that stopped by themselves, and of the changes of roster that failed.
func (c *Cluster) Crashes() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return errors.Join(c.crashes...)
}

// Stop ends every process. The directory stays.
func (c *Cluster) Stop() {
	if c.clerk != nil {
		c.clerk.finish(0)
	}
	rig.Kill(c.processes...)
	for _, p := range c.processes {
		p.snapshotted() // only a rollback cares whether it failed
	}
	if c.forwarder != nil {
		child.Kill(c.forwarder.Process)
	}
	for _, lock := range c.locks {
		lock.Close()
	}
	c.locks = nil
}

// seat returns the processes of some operators.
func (c *Cluster) seat(seats ...int) (processes []*process) {
	for _, seat := range seats {
		processes = append(processes, c.processes[seat*c.Shards:][:c.Shards]...)
	}
	return processes
}

func (c *Cluster) honest(p *process) bool { return c.Workload.Liar(p.Server.City()) == nil }

// Profile starts profiles, in dir, of one honest operator that no fault is aimed at and one honest mirror.
func (c *Cluster) Profile(dir string) (stop func()) {
	aimedAt := func(p *process) (faults int) {
		for _, f := range c.Workload.Faults {
			if p.isOperator() && slices.Contains(f.Operators, p.Server.Seat) {
				faults++
			}
		}
		return faults
	}
	var chosen []*process
	for _, kind := range []string{"operator", "mirror"} {
		fit := slices.DeleteFunc(slices.Clone(c.processes), func(p *process) bool { return !c.honest(p) || p.isOperator() != (kind == "operator") })
		if len(fit) > 0 {
			p := slices.MinFunc(fit, func(a, b *process) int { return aimedAt(a) - aimedAt(b) })
			c.order(p, func(o *Orders) { o.Profile = filepath.Join(dir, kind) })
			chosen = append(chosen, p)
		}
	}
	return func() {
		for _, p := range chosen {
			c.order(p, func(o *Orders) { o.Profile = "" })
		}
	}
}

// Report adds the lies, the changes of roster, the recoveries, and the memory and disk of the largest honest operator, all shards
// together, and mirror. The cluster must have been stopped.
func (c *Cluster) Report(r *report.Report) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var memory, stored [workload.Operators]float64
	for _, p := range c.processes {
		t, size := p.total(), float64(diskBytes(p.Server.Dir))
		r.Lies.Add(t.Lies)
		if seat := p.Server.Seat; !p.isOperator() {
			r.PeakRSS.Mirror, r.Disk.Mirror = max(r.PeakRSS.Mirror, t.PeakRSS), max(r.Disk.Mirror, size)
		} else if c.honest(p) {
			memory[seat], stored[seat] = memory[seat]+t.PeakRSS, stored[seat]+size
		}
	}
	r.PeakRSS.Operator, r.Disk.Operator = slices.Max(memory[:]), slices.Max(stored[:])
	for _, change := range c.clerk.changes {
		r.RosterChanges = append(r.RosterChanges, *change)
	}
	for _, recovery := range c.recoveries {
		r.Recoveries = append(r.Recoveries, *recovery)
	}
}

// Converge waits until, in each shard, every honest operator is live at one checkpoint. It returns the last word of each
// operator process, by seat and shard, with nil for a liar's.
func (c *Cluster) Converge(ctx context.Context) (seats [][]*Stats) {
	c.await(ctx, func() bool {
		seats = make([][]*Stats, c.Workload.Size())
		same, first := true, map[int]*Stats{}
		for _, p := range c.processes {
			if p.isOperator() && c.honest(p) {
				stats := p.stats
				seats[p.Server.Seat] = append(seats[p.Server.Seat], &stats)
				first[p.Server.Shard] = cmp.Or(first[p.Server.Shard], &stats)
				same = same && p.live() && stats.Digest == first[p.Server.Shard].Digest
			}
		}
		return same
	})
	return seats
}
