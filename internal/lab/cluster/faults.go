package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/ark-registry/ark/internal/child"
	"github.com/ark-registry/ark/internal/lab/packets"
	"github.com/ark-registry/ark/internal/lab/report"
	"github.com/ark-registry/ark/internal/lab/rig"
	"github.com/ark-registry/ark/internal/lab/workload"
	"github.com/ark-registry/ark/roster"
)

// Play starts the workload's liars and does its faults, each at its time after start, but none whose time is after end. It tells
// of each as it comes.
func (c *Cluster) Play(ctx context.Context, start time.Time, end time.Duration, tell func(string)) error {
	c.mu.Lock()
	c.began = start
	c.mu.Unlock()
	reach := func(at workload.Seconds) bool { return at.Duration() <= end && Sleep(ctx, start.Add(at.Duration())) }
	var liars sync.WaitGroup
	defer liars.Wait()
	for _, p := range c.processes {
		if role := c.Workload.Liar(p.Server.City()); role != nil {
			liars.Go(func() {
				begun := reach(role.From)
				if begun {
					c.order(p, func(o *Orders) { o.Lie = true })
				}
				over := role.Until > 0 && reach(role.Until)
				if over {
					c.order(p, func(o *Orders) { o.Relent = true })
				}
			})
		}
	}
	faults := slices.DeleteFunc(slices.Clone(c.Workload.Faults), func(f workload.Fault) bool { return f.At.Duration() > end })
	return inTurn(ctx, start, faults, func(f workload.Fault) error {
		tell(fmt.Sprint(f.Do, " ", f.Operators))
		return c.do(f)
	})
}

// inTurn does each fault at its time. On a starved machine some are late. The next then still waits for half of the
// time that was meant to lie between them, or a partition could shrink to nothing.
func inTurn(ctx context.Context, start time.Time, faults []workload.Fault, do func(workload.Fault) error) error {
	var last workload.Seconds
	for _, f := range faults {
		reached := Sleep(ctx, time.Now().Add((f.At-last).Duration()/2)) && Sleep(ctx, start.Add(f.At.Duration()))
		if !reached {
			break
		}
		if err := do(f); err != nil {
			return fmt.Errorf("%s at %g s: %w", f.Do, f.At, err)
		}
		last = f.At
	}
	return nil
}

// Sleep waits for a time, and reports whether that came before the end of ctx.
func Sleep(ctx context.Context, until time.Time) bool {
	select {
	case <-time.After(time.Until(until)):
		return true
	case <-ctx.Done():
		return false
	}
}

func (c *Cluster) do(f workload.Fault) error {
	c.harming.Lock()
	defer c.harming.Unlock()
	processes := c.seat(f.Operators...)
	switch f.Do {
	case workload.ReplaceKey:
		for _, seat := range f.Operators {
			c.replaceKey(seat)
		}
	case workload.Pause:
		rig.Pause(processes...)
	case workload.Resume:
		rig.Resume(processes...)
	case workload.Partition:
		return c.partition(setOf(f.Operators), setOf(f.Bridges))
	case workload.Heal:
		return c.partition(0, 0)
	case workload.Snapshot:
		return each(processes, c.snapshot)
	case workload.Kill:
		c.crash(f.Operators, "")
	case workload.Restart:
		c.crash(f.Operators, "")
		return c.restart(f.Operators)
	case workload.Wipe:
		running := slices.DeleteFunc(slices.Clone(f.Operators), c.dead)
		c.crash(f.Operators, "wiped")
		return errors.Join(each(processes, wipe), c.restart(running))
	case workload.Rollback:
		c.crash(f.Operators, "rolled back")
		return errors.Join(each(processes, rollBack), c.restart(f.Operators))
	}
	return nil
}

func each(processes []*process, do func(*process) error) (err error) {
	for _, p := range processes {
		err = errors.Join(err, do(p))
	}
	return err
}

func setOf(seats []int) (set roster.Set) {
	for _, seat := range seats {
		set = set.With(seat)
	}
	return set
}

func (c *Cluster) dead(seat int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.seat(seat)[0].input == nil
}

// crash kills operators, and notes what is about to be done to their disks.
func (c *Cluster) crash(seats []int, disk string) {
	rig.Kill(c.seat(seats...)...)
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, seat := range seats {
		c.recovering[seat], c.disks[seat] = nil, cmp.Or(disk, c.disks[seat])
	}
}

func (c *Cluster) restart(seats []int) error {
	c.mu.Lock()
	for _, seat := range seats {
		r := &report.Recovery{Operator: seat, At: time.Since(c.began).Seconds(), Disk: cmp.Or(c.disks[seat], "intact")}
		c.recovering[seat], c.recoveries, c.disks[seat] = r, append(c.recoveries, r), ""
	}
	c.mu.Unlock()
	return each(c.seat(seats...), c.start)
}

// partition cuts the operators of one side from the rest. Clients and standalone mirrors still reach all.
func (c *Cluster) partition(side, bridges roster.Set) error {
	var cuts packets.Cuts
	for seat := range (workload.Operators.All() &^ bridges).Seats() {
		cuts[seat] = side &^ bridges
		if side.Has(seat) {
			cuts[seat] = workload.Operators.All() &^ side &^ bridges
		}
	}
	if c.forwarder != nil {
		_, err := c.forwarder.ask(ForwarderOrders{Cuts: &cuts})
		return err
	}
	for _, p := range c.processes {
		if p.isOperator() {
			c.order(p, func(o *Orders) { o.Cut = cuts[p.Server.Seat] })
		}
	}
	return nil
}

func snapshotDir(p *process) string { return p.Server.Dir + ".snapshot" }

// snapshot copies a disk as it is at one moment. The process is paused only while its files are opened, and the copying
// goes on in the background. On a slow disk it would otherwise delay the next faults, and could shrink a partition to
// nothing.
func (c *Cluster) snapshot(p *process) error {
	running := slices.DeleteFunc(rig.Processes(p), (*child.Process).Paused)
	child.Pause(running...)
	image, err := openImage(p.Server.Dir)
	child.Resume(running...)
	if err != nil {
		return err
	}
	before := p.snapshotted
	p.snapshotted = sync.OnceValue(func() error {
		err := before()
		return errors.Join(err, os.RemoveAll(snapshotDir(p)), image.copyTo(snapshotDir(p)))
	})
	go p.snapshotted()
	return nil
}

func wipe(p *process) error { return rig.Disk(p.Server.Dir).Wipe() }

func rollBack(p *process) error {
	if err := p.snapshotted(); err != nil {
		return err
	}
	image, err := openImage(snapshotDir(p))
	if err != nil {
		return err
	}
	return errors.Join(wipe(p), image.copyTo(p.Server.Dir))
}

// Mend ends what the faults left: it heals the network, resumes the paused and restarts the dead.
func (c *Cluster) Mend() (err error) {
	c.harming.Lock()
	defer c.harming.Unlock()
	err = c.partition(0, 0)
	rig.Resume(c.processes...)
	for _, p := range c.processes {
		c.mu.Lock()
		dead := p.input == nil
		c.mu.Unlock()
		if dead {
			err = errors.Join(err, c.start(p))
		}
	}
	return err
}
