package desk

import (
	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// Peek sends the client the newest certified record of a name that this operator has.
func (d *Desk) Peek(c Client, m *wire.Peek) {
	var newest *cert.Certified
	next := record.Slot{Name: m.Name, Version: d.Ledger.Newest(m.Name).Slot.Version + 1}
	for ; d.Slots.Winner(next) != nil; next.Version++ {
		newest = d.Slots.Outcome(next)
	}
	busy := d.refusal(record.Digest{}, wire.NotReady)
	busy.ID = m.ID
	begun := d.prove(c, m.Name, func(k *cert.CertifiedCheckpoint, item cert.Item) {
		if k == nil {
			c.Send(busy)
			return
		}
		if newest != nil && newest.Record.Version > item.Version() {
			item.Record, item.Certificate = newest.Record, newest.Certificate
		}
		c.Send(&wire.Answer{ID: m.ID, Answer: cert.Answer{Checkpoint: k, Items: []cert.Item{item}}})
	})
	if !begun {
		busy.Reason = wire.Overloaded
		c.Send(busy)
	}
}

// proveOutcome answers for a slot that is in the ledger, and reports whether the client's source had room for that.
func (d *Desk) proveOutcome(c Client, id record.Slot) bool {
	return d.prove(c, id.Name, func(k *cert.CertifiedCheckpoint, item cert.Item) {
		if item.Version() >= id.Version {
			c.Send(&wire.Outcome{Slot: id, Certified: &cert.Certified{Record: item.Record, Checkpoint: k, Path: item.Path}})
		}
	})
}

// prove reads a name from the ledger and calls reply, beside the core, unless the client's source has no room. The checkpoint
// is nil while the ledger catches up.
func (d *Desk) prove(c Client, name record.NameHash, reply func(*cert.CertifiedCheckpoint, cert.Item)) (begun bool) {
	source := c.Source()
	if !d.holdings.take(source, proofBytes) {
		return false
	}
	d.Background(func() error {
		k, items, err := d.Ledger.Prove([]record.NameHash{name})
		if err != nil {
			k, items = nil, make([]cert.Item, 1)
		}
		reply(k, items[0])
		return world.UnlessBusy(err)
	}, func() { d.holdings.give(source, proofBytes) })
	return true
}
