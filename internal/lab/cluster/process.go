package cluster

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"github.com/ark-registry/ark/internal/lab/report"
	"github.com/ark-registry/ark/internal/net/wire"
)

// A process is one server through all its lives. The cluster's lock guards it.
type process struct {
	Server *Server // only describes it
	name   string
	orders Orders
	life   *life // nil while it is dead
	stats  Stats // of this life
	past   Stats // totals of the lives before
}

type life struct {
	cmd    *exec.Cmd
	orders io.Writer
	killed bool
	paused bool
	ended  chan struct{}
}

func (p *process) isOperator() bool { return p.Server.Mirror < 0 }

func (p *process) live() bool { return p.life != nil && p.stats.State == wire.Live.String() }

// total adds up all the process's lives.
func (p *process) total() Stats {
	t := Stats{Wire: p.past.Wire + p.stats.Wire, CPU: p.past.CPU + p.stats.CPU, PeakRSS: max(p.past.PeakRSS, p.stats.PeakRSS), Lies: report.Counts{}}
	t.Lies.Add(p.past.Lies)
	t.Lies.Add(p.stats.Lies)
	return t
}

func (c *Cluster) logPath(p *process) string { return filepath.Join(c.Dir, "logs", p.name+".log") }

func (c *Cluster) command(p *process) (*exec.Cmd, error) {
	self, err := os.Executable()
	args := []string{"node", "--seat", strconv.Itoa(p.Server.Seat), "--shard", strconv.Itoa(p.Server.Shard)}
	if !p.isOperator() {
		args = []string{"mirror", "--index", strconv.Itoa(p.Server.Mirror)}
	}
	args = append(args, c.workloadPath(), "--supervised", "--genesis", c.GenesisPath(), "--dir", p.Server.Dir, "--wan", c.WANPath)
	for _, network := range c.Trusted {
		args = append(args, "--trusted", network)
	}
	if _, statErr := os.Stat("/proc/self/exe"); statErr == nil {
		self = "/proc/self/exe" // the same program, even if its file has been rebuilt since
	}
	cmd := exec.Command(self, args...)
	cmd.Args[0], cmd.SysProcAttr = os.Args[0], childAttributes
	cmd.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", c.Procs))
	return cmd, err
}

// start gives a dead process a new life.
func (c *Cluster) start(p *process) error {
	cmd, err := c.command(p)
	if err != nil {
		return err
	}
	log, err := os.OpenFile(c.logPath(p), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd.Stderr = log
	orders, err := cmd.StdinPipe()
	if err != nil {
		return err
	}
	events, err := cmd.StdoutPipe()
	if err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	l := &life{cmd: cmd, orders: orders, ended: make(chan struct{})}
	c.order(p, func(*Orders) { p.life = l })
	go c.watch(p, l, events)
	return nil
}

// order changes a process's orders, which it gets again at each restart.
func (c *Cluster) order(p *process, change func(*Orders)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if change(&p.orders); p.life != nil {
		json.NewEncoder(p.life.orders).Encode(p.orders) // fails only if it has died, which watch reports
	}
}

// watch follows one life to its end.
func (c *Cluster) watch(p *process, l *life, events io.Reader) {
	defer close(l.ended)
	for decoder := json.NewDecoder(events); ; {
		var e event
		if decoder.Decode(&e) != nil {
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
	err := l.cmd.Wait()
	c.mu.Lock()
	defer c.mu.Unlock()
	p.life, p.past, p.stats = nil, p.total(), Stats{}
	if !l.killed {
		c.crashes = append(c.crashes, fmt.Errorf("%s stopped by itself (%v): see %s", p.name, err, c.logPath(p)))
	}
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
		if r.Finished = finished; finished {
			c.recovering[seat] = nil
		}
	}
}

func (c *Cluster) signal(processes []*process, signal syscall.Signal) (lives []*life) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, p := range processes {
		if l := p.life; l != nil {
			l.killed, l.paused = l.killed || signal == syscall.SIGKILL, signal == syscall.SIGSTOP
			l.cmd.Process.Signal(signal)
			lives = append(lives, l)
		}
	}
	return lives
}

// kill ends processes at one moment, and waits until they are gone.
func (c *Cluster) kill(processes []*process) {
	for _, l := range c.signal(processes, syscall.SIGKILL) {
		<-l.ended
	}
}
