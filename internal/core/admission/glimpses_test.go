package admission

import (
	"testing"

	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/net/wire"
)

// Bundles come and go, so berths and cells are used again, and the table grows meanwhile.
func TestEveryWriteIsFoundWhileItsBundleIsHeldAndNoLonger(t *testing.T) {
	r := newRig(t)
	claim := r.Claim("example")
	var held []*lanes.Bundle
	for round := range 40 {
		b := &lanes.Bundle{Bundle: &wire.Bundle{Seat: 5, Envelopes: r.envelopes(1+round*7%60, claim)}}
		r.controller.Arrived(b)
		if held = append(held, b); round%3 == 2 {
			r.controller.forget(r.controller.cargoes[held[0]])
			for _, digest := range held[0].Digests() {
				if r.controller.find(digest) != nil {
					t.Fatalf("in round %d a write has outlasted its bundle", round)
				}
			}
			held = held[1:]
		}
	}
	if items := r.controller.items.Len(); items > r.controller.glimpses.writes/50 {
		t.Errorf("%d of %d writes have taken items", items, r.controller.glimpses.writes)
	}
	for _, b := range held {
		for i, digest := range b.Digests() {
			if it := r.controller.find(digest); it == nil || it.carriers[0] != (lanes.Item{Bundle: b, Index: i}) {
				t.Fatal("a write is lost, or is taken for another")
			}
		}
	}
}
