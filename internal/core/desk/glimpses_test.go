package desk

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
		r.desk.Arrived(b)
		if held = append(held, b); round%3 == 2 {
			r.desk.forget(r.desk.cargoes[held[0]])
			for _, digest := range held[0].Digests() {
				if r.desk.find(digest) != nil {
					t.Fatalf("in round %d a write has outlasted its bundle", round)
				}
			}
			held = held[1:]
		}
	}
	if items := r.desk.items.Len(); items > r.desk.glimpses.writes/50 {
		t.Errorf("%d of %d writes have taken items", items, r.desk.glimpses.writes)
	}
	for _, b := range held {
		for i, digest := range b.Digests() {
			if it := r.desk.find(digest); it == nil || it.carriers[0] != (lanes.Item{Bundle: b, Index: i}) {
				t.Fatal("a write is lost, or is taken for another")
			}
		}
	}
}
