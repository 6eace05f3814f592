package fastpath

import (
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// proofs are each seat's fast-path endorsements of one bundle's updates.
type proofs struct {
	wire.Subtrees
	runs [roster.MaxSeats][]wire.SignedRun // which are only appended to
	size roster.Size
}

// copy shares nothing that either will change.
func (p *proofs) copy() proofs {
	return proofs{Subtrees: wire.Subtrees{Bundle: p.Bundle}, runs: p.runs, size: p.size}
}

// quorumOf is for an item that nine have endorsed.
func (p *proofs) quorumOf(item int) *cert.Quorum {
	q := &cert.Quorum{Entry: cert.FastPathEntry(p.Bundle.Updates[item]), Members: make([]cert.Member, 0, p.size.Quorum())}
	for _, runs := range &p.runs {
		at := slices.IndexFunc(runs, func(run wire.SignedRun) bool { return run.Items.Has(item) })
		if at >= 0 && len(q.Members) < p.size.Quorum() {
			q.Members = append(q.Members, p.Member(runs[at], item))
		}
	}
	return q
}

// Certified is some updates that have been certified on the fast path together. It may be handed to one goroutine beside the core.
type Certified struct {
	updates []*record.Record
	items   wire.Selection // of those
	proofs  proofs
	// made has the certificates that have been put together, by index, or the one that a peer has shown. Every mirror asks for the same few.
	made map[int]*cert.Certified
}

// Slots returns those of the updates, and the indexes that the other methods take.
func (c *Certified) Slots() (slots []record.Slot, indexes []int) {
	slots, indexes = make([]record.Slot, 0, c.items.Len()), make([]int, 0, c.items.Len())
	for i := range c.items.Indexes() {
		slots, indexes = append(slots, c.updates[i].Slot()), append(indexes, i)
	}
	return slots, indexes
}

// Record returns one of the updates.
func (c *Certified) Record(index int) *record.Record { return c.updates[index] }

// IsCertified is always true.
func (c *Certified) IsCertified() bool { return true }

// Certificate puts one together.
func (c *Certified) Certificate(index int) *cert.Certified {
	if c.made == nil {
		c.made = map[int]*cert.Certified{}
	}
	if c.made[index] == nil {
		c.made[index] = &cert.Certified{Record: c.updates[index], Certificate: c.proofs.quorumOf(index)}
	}
	return c.made[index]
}
