package admission

import (
	"cmp"

	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/net/wire"
)

// refuseSpoilt refuses the clients that have brought those envelopes of this seat's bundle which five operators have
// found bad. Their sources are fined for that refusal. Otherwise a mob could fill the lane for free, with envelopes
// whose only good share is this seat's.
func (ac *Controller) refuseSpoilt(b *lanes.Bundle) {
	for i := range b.Spoilt().Indexes() {
		at := lanes.Item{Bundle: b, Index: i}
		if it := cmp.Or(ac.twins[at], ac.items.Get(at.Digest())); it != nil && it.via == at && it.wanted() {
			ac.turnAwayAll(it, wire.Spoilt)
			it.via = lanes.Item{}
		}
	}
}
