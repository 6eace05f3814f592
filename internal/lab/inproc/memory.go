package inproc

import (
	"sync/atomic"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/epoch"
	"github.com/ark-registry/ark/internal/core/executor"
	"github.com/ark-registry/ark/internal/core/node"
	"github.com/ark-registry/ark/internal/lab/faultfs"
)

// A note is what a machine's memory knows of one disk, as package custody keeps it on a tmpfs.
type note struct {
	intact atomic.Bool
	last   atomic.Pointer[node.Grant]
}

func (c *Cluster) noteOf(fs *faultfs.Memory) *note {
	n, _ := c.notes.LoadOrStore(fs, new(note))
	return n.(*note)
}

func (n *note) keep(g *node.Grant) {
	if n.last.Store(g); g != nil && !g.Pending {
		n.intact.Store(true)
	}
}

func (n *note) grant() *node.Grant { return n.last.Load() }

// Unplug stops the machines of some operators, which then no longer know that their disks are intact.
func (c *Cluster) Unplug(seats ...int) {
	c.Stop(seats...)
	for _, seat := range seats {
		for _, fs := range c.Disks[seat] {
			c.notes.Delete(fs)
		}
	}
}

// Standing returns the epoch at the checkpoint of a running operator's first shard, or an empty one.
func (c *Cluster) Standing(seat int) *epoch.Epoch {
	s := c.running[seat][0].Stats().Snapshot
	if s == nil {
		return new(epoch.Epoch)
	}
	return &must(executor.Restore(&s.Checkpoint.Checkpoint, s.ExecutorState, cert.NewOperatorVerifier(c.Genesis))).Epoch
}

// Vouch is "ark operator vouch".
func (c *Cluster) Vouch(seats ...int) {
	for _, seat := range seats {
		for _, fs := range c.Disks[seat] {
			c.noteOf(fs).intact.Store(true)
		}
	}
}
