package fastpath

import (
	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/net/wire"
)

// Cost implements lanes.Marker. An update that is already marked or settled needs no check, and costs only its length.
// Finding out whether a slot is settled can take a walk of the ledger's tree, so that is done only in a backlog.
func (ms *Marks) Cost(b *lanes.Bundle) (cost int) {
	ms.warm(b.Updates, ownMark)
	for _, r := range b.Updates {
		if ms.marks.Get(r.Digest()) != nil || !b.Prompt && ms.names.Settled(r.Slot()) {
			cost += len(r.Bytes())
		} else {
			cost += wire.UpdateCost(r)
		}
	}
	return cost
}
