package cluster

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"time"

	"github.com/ark-registry/ark/internal/child"
	"github.com/ark-registry/ark/internal/lab/report"
	"github.com/ark-registry/ark/internal/lab/rig"
	"github.com/ark-registry/ark/internal/net/wire"
)

// A process is one server, across all its restarts, each of which begins a life. The cluster's lock guards it.
type process struct {
	rig.Node
	Server  *Server // only describes it
	name    string
	keyPath string // of a newcomer to the seat; it is guarded by the lock for harming
	// snapshotted waits until the last snapshot of its disk is complete. The lock for harming guards it too.
	snapshotted func() error
	orders      Orders
	input       io.Writer // takes its orders; nil while it is dead
	stats       Stats     // of this life
	past        Stats     // totals of the lives before
}

func (p *process) isOperator() bool { return p.Server.Mirror < 0 }

func (p *process) live() bool { return p.input != nil && p.stats.State == wire.Live.String() }

// total adds up all the process's lives.
func (p *process) total() Stats {
	t := Stats{Wire: p.past.Wire + p.stats.Wire, CPU: p.past.CPU + p.stats.CPU, PeakRSS: max(p.past.PeakRSS, p.stats.PeakRSS), Lies: report.Counts{}}
	t.Started, t.Core, t.Strain, t.Machine = p.stats.Started, p.stats.Core, p.stats.Strain, p.stats.Machine // of this life alone
	t.Work = p.past.Work.plus(p.stats.Work)
	t.Lies.Add(p.past.Lies)
	t.Lies.Add(p.stats.Lies)
	t.Causes.Add(p.past.Causes)
	t.Causes.Add(p.stats.Causes)
	return t
}

func (c *Cluster) logPath(name string) string { return filepath.Join(c.Dir, "logs", name+".log") }

func (c *Cluster) command(p *process) *exec.Cmd {
	args := []string{"node", "--seat", strconv.Itoa(p.Server.Seat), "--shard", strconv.Itoa(p.Server.Shard)}
	if !p.isOperator() {
		args = []string{"mirror", "--index", strconv.Itoa(p.Server.Mirror)}
	}
	args = append(args, c.workloadPath(), "--supervised", "--genesis", c.GenesisPath(), "--dir", p.Server.Dir, "--wan", c.WANPath)
	if p.isOperator() {
		args = append(args, fmt.Sprint("--porter=", c.Porters))
	}
	for _, network := range c.Trusted {
		args = append(args, "--trusted", network)
	}
	if p.keyPath != "" {
		args = append(args, "--key", p.keyPath)
	}
	if c.Packets {
		args = append(args, "--network", "packets")
	}
	cmd := onCores(child.Self(args...), c.coresOf(p))
	cmd.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", cmp.Or(len(c.coresOf(p)), c.Procs)))
	return cmd
}

// converse connects pipes to a child that takes orders on its standard input, and answers on its standard output. It
// then calls start, which must start cmd.
func converse(cmd *exec.Cmd, start func(orders io.Writer, answers io.ReadCloser) error) error {
	orders, err := cmd.StdinPipe()
	if err != nil {
		return err
	}
	// StdoutPipe would close when the child ends, and so lose its last words.
	answers, childsEnd, err := os.Pipe()
	if err != nil {
		return err
	}
	defer childsEnd.Close()
	cmd.Stdout = childsEnd
	if err = start(orders, answers); err != nil {
		answers.Close()
	}
	return err
}

// start gives a dead process a new life.
func (c *Cluster) start(p *process) error {
	cmd := c.command(p)
	return converse(cmd, func(orders io.Writer, events io.ReadCloser) error {
		c.order(p, func(*Orders) { p.input = orders }) // They wait in the pipe.
		err := p.Start(cmd, c.logPath(p.name), func(life *child.Process) { c.watch(p, life, events) })
		if err != nil {
			c.order(p, func(*Orders) { p.input = nil })
		}
		return err
	})
}

// order changes a process's orders, which it gets again at each restart.
func (c *Cluster) order(p *process, change func(*Orders)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change(&p.orders)
	if p.input != nil {
		json.NewEncoder(p.input).Encode(p.orders) // fails only if it has died, which watch reports
	}
}

// watch follows one life to its end.
func (c *Cluster) watch(p *process, life *child.Process, events io.ReadCloser) {
	defer events.Close()
	for decoder := json.NewDecoder(events); ; {
		var e event
		if err := decoder.Decode(&e); err != nil {
			break
		}
		if e.Claim != nil && c.OnClaim != nil {
			c.OnClaim(*e.Claim, e.Time)
		}
		if e.Stats != nil {
			c.update(p, *e.Stats)
		}
	}
	io.Copy(io.Discard, events)
	err := life.Crash()
	c.mu.Lock()
	defer c.mu.Unlock()
	p.input, p.past, p.stats = nil, p.total(), Stats{}
	if err != nil {
		log := c.logPath(p.name)
		c.crashes = append(c.crashes, fmt.Errorf("%s stopped by itself (%v): see %s, which ends: %s", p.name, err, log, lastLine(log)))
	}
}

// lastLine returns the end of a log, which may be gone by the time that someone reads of the crash.
func lastLine(path string) []byte {
	text, _ := os.ReadFile(path)
	text = bytes.TrimSpace(text)
	return text[bytes.LastIndexByte(text, '\n')+1:]
}

func (c *Cluster) update(p *process, stats Stats) {
	c.mu.Lock()
	defer c.mu.Unlock()
	p.stats = stats
	if seat := p.Server.Seat; p.isOperator() && c.recovering[seat] != nil {
		r, finished := c.recovering[seat], true
		r.Seconds, r.Bytes = time.Since(c.began).Seconds()-r.At, 0
		for _, shard := range c.seat(seat) {
			r.Bytes, finished = r.Bytes+shard.stats.Fetched, finished && shard.live()
		}
		r.Finished = finished
		if finished {
			c.recovering[seat] = nil
		}
	}
}
