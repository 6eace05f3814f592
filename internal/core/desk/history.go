package desk

import (
	"cmp"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// Unfiled returns a page of a name's versions that the ledger does not have yet, from a slot's downwards. Each is certified, or comes before
// one that is, so no rival can take its place. There are none unless the operator has the certificate of that slot or a later one.
func (d *Desk) Unfiled(from record.Slot) (page []*record.Record) {
	if d.parts == nil {
		return nil
	}
	certified := cmp.Or(d.parts.Marks.Certificate(from), d.parts.Fold.Certificate(from))
	if certified == nil {
		return nil
	}
	add := func(r *record.Record) (hasRoom bool) {
		if r.Version <= from.Version {
			page = append(page, r)
		}
		return len(page) < wire.MaxHistory
	}
	var prev record.Digest
	for r := certified.Record; r != nil; r = d.parts.Marks.Record(prev) {
		if prev = r.Prev; !add(r) {
			return page
		}
	}
	for r := range d.parts.Fold.Unfiled(from.Name) {
		if r.Digest() != prev {
			continue
		}
		if prev = r.Prev; !add(r) {
			break
		}
	}
	return page
}
