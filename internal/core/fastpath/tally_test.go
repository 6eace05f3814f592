package fastpath

import (
	"slices"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// hears gives the operator a seat's endorsement of some of a bundle.
func (r *rig) hears(seat int, b *lanes.Bundle, items wire.Selection) {
	r.Count(r.Batch(seat, make([]cert.Entry, seat), b.Endorsement(items)))
}

// chain returns a bundle of the name's next versions, which has come and has not been marked.
func (r *rig) chain(length int) *lanes.Bundle {
	updates := []*record.Record{r.a}
	for len(updates) < length {
		updates = append(updates, r.Update(updates[len(updates)-1], "next"))
	}
	b := bundle(updates...)
	r.Arrived(b)
	return b
}

// markAll marks a chain, of which each pass takes one more version.
func (r *rig) markAll(b *lanes.Bundle) {
	for range b.Len() {
		r.Mark(b, func(_, _ wire.Selection) {})
		r.Work()
	}
}

// certifies checks which versions have certificates, and that those verify.
func (r *rig) certifies(want ...uint64) {
	r.t.Helper()
	var got []uint64
	for _, c := range r.Certificates() {
		if err := r.Verifier.Certified(c); err != nil {
			r.t.Fatalf("version %d: %v", c.Record.Version, err)
		}
		got = append(got, c.Record.Version)
	}
	announced := 0
	for _, l := range r.Certified {
		slots, indexes := l.Slots()
		for at, i := range indexes {
			if c := l.Certificate(i); r.Verifier.Certified(c) != nil || c.Record.Slot() != slots[at] {
				r.t.Fatalf("version %d is announced with no certificate of its own", slots[at].Version)
			}
		}
		announced += len(slots)
	}
	if !slices.Equal(got, want) || announced != len(want) {
		r.t.Fatalf("versions %v are certified, and %d slots announced; wanted %v", got, announced, want)
	}
}

func TestEndorsementsOfDifferentItemsAddUp(t *testing.T) {
	r := newRig(t)
	b := r.chain(11)
	r.markAll(b)
	allBut := func(item int) wire.Selection { return wire.All(b.Len()).Without(wire.Selection{1 << item}) }
	for seat := range 9 {
		r.hears(seat, b, allBut(seat))
		r.hears(seat, b, allBut(seat)) // It counts once.
	}
	r.certifies(11, 12)
	r.hears(4, b, wire.Selection{1 << 4})
	r.certifies(6, 11, 12)
	r.hears(12, b, allBut(0))
	r.certifies(3, 4, 5, 6, 7, 8, 9, 10, 11, 12)
}

func TestEndorsementsCountThoughTheyComeBeforeTheMark(t *testing.T) {
	r := newRig(t)
	b := r.chain(1)
	for seat := range 9 {
		r.hears(seat+1, b, wire.All(1))
	}
	r.certifies()
	r.markAll(b)
	r.certifies(2)
}

func TestASeatCanHaveOnlySoManyFalseEndorsementsChecked(t *testing.T) {
	for lies, want := range map[int][]uint64{mostOffers - 1: {2}, mostOffers: nil} {
		r := newRig(t)
		b := r.chain(1)
		r.markAll(b)
		for seat := range 8 {
			r.hears(seat, b, wire.All(1))
		}
		lie := bundle(r.b).Endorsement(wire.All(1))
		lie.Bundle = b.Key().Tag()
		r.Count(r.Batch(8, nil, slices.Repeat([]wire.Endorsement{lie}, lies)...))
		r.certifies()
		r.hears(8, b, wire.All(1))
		r.certifies(want...)
	}
}

func TestACertificateOutlastsItsBundle(t *testing.T) {
	r := newRig(t)
	b := r.chain(1)
	r.markAll(b)
	for seat := range 9 {
		r.hears(seat, b, wire.All(1))
	}
	if r.Dropped(b); len(r.tallies) > 0 {
		t.Error("the bundle is still counted")
	}
	r.certifies(2)
}
