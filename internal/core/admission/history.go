package admission

import (
	"cmp"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// Unfiled returns a page of a name's versions that the ledger does not have yet, from a slot's downwards. Each is certified, or comes before
// one that is, so no rival can take its place. There are none unless the operator has the certificate of that slot or a later one.
func (ac *Controller) Unfiled(from record.Slot) (page []*record.Record) {
	if ac.parts == nil {
		return nil
	}
	certified := cmp.Or(ac.parts.Marks.Certificate(from), ac.parts.Executor.Certificate(from))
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
	for r := certified.Record; r != nil; r = ac.parts.Marks.Record(prev) {
		if prev = r.Prev; !add(r) {
			return page
		}
	}
	for r := range ac.parts.Executor.Unfiled(from.Name) {
		if r.Digest() != prev {
			continue
		}
		if prev = r.Prev; !add(r) {
			break
		}
	}
	return page
}
