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
	runs [roster.MaxSeats][]wire.SignedRun // only appended to, so copies may share them
	size roster.Size
}

// copy returns proofs that another goroutine may use, since the two share nothing that either will change.
func (p *proofs) copy() proofs {
	return proofs{Subtrees: wire.Subtrees{Bundle: p.Bundle}, runs: p.runs, size: p.size}
}

// quorumOf builds the certificate of an item that nine have endorsed.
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

// Certified is some updates that have been certified on the fast path together. It may be handed to one goroutine off
// the loop.
type Certified struct {
	updates []*record.Record
	items   wire.Selection // which of the updates are certified
	proofs  proofs
	// made has the certificates that have been assembled, by index, or the one that a peer has shown. They are kept
	// because every mirror asks for the same few.
	made map[int]*cert.Certified
}

// Slots returns the slots of the certified updates, and the indexes by which the other methods take them.
func (c *Certified) Slots() (slots []record.Slot, indexes []int) {
	slots, indexes = make([]record.Slot, 0, c.items.Len()), make([]int, 0, c.items.Len())
	for i := range c.items.Indexes() {
		slots, indexes = append(slots, c.updates[i].Slot()), append(indexes, i)
	}
	return slots, indexes
}

// Record returns one of the updates.
func (c *Certified) Record(index int) *record.Record { return c.updates[index] }

// IsCertified is always true. It lets the notifier treat this type like the executor's lists of winners.
func (c *Certified) IsCertified() bool { return true }

// Certificate returns the update at an index with its certificate, which it builds on first use.
func (c *Certified) Certificate(index int) *cert.Certified {
	if c.made == nil {
		c.made = map[int]*cert.Certified{}
	}
	if c.made[index] == nil {
		c.made[index] = &cert.Certified{Record: c.updates[index], Certificate: c.proofs.quorumOf(index)}
	}
	return c.made[index]
}
