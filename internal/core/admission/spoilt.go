package admission

import (
	"cmp"

	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/net/wire"
)

// refuseSpoilt turns away those who have brought the envelopes of this seat's bundle that five operators have found bad. They are fined for that
// refusal. Otherwise a mob could fill the lane, for free, with envelopes whose only good share is this seat's.
func (ac *Controller) refuseSpoilt(b *lanes.Bundle) {
	for i := range b.Spoilt().Indexes() {
		at := lanes.Item{Bundle: b, Index: i}
		if it := cmp.Or(ac.twins[at], ac.items.Get(at.Digest())); it != nil && it.via == at && it.wanted() {
			ac.turnAwayAll(it, wire.Spoilt)
			it.via = lanes.Item{}
		}
	}
}
