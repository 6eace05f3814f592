package executor

import (
	"slices"
	"testing"

	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/seal"
)

// One liar has been caught. The liars' envelopes are good for only five honest operators, and the last of those is late with its column.
func TestALateColumnCostsFewRoundTripsHoweverLargeItsBlock(t *testing.T) {
	const bundles, late, liar = 8, 4, 12
	l := newLog(t)
	e := seal.NewSealer(l.Verifier.ID(), l.Session.Roster).Seal(l.Claim("example"))
	opener := func(seat int) *seal.Opener {
		return seal.NewOpener(l.Verifier.ID(), l.Session.Roster, 0, seat, l.Keys[seat])
	}
	whole := &wire.Bundle{Seat: liar, Envelopes: slices.Repeat([]seal.Envelope{e}, wire.MaxBundle)}
	full := due{&lanes.Bundle{Bundle: whole, Hand: &lanes.Hand{Bundle: whole}}, wire.All(wire.MaxBundle)}
	j := &job{height: 1, items: bundles * wire.MaxBundle, due: slices.Repeat([]due{full}, bundles)}
	ex := New(l.Session, l.Signer, opener(l.Self), l.State)
	ex.jobs, ex.caught = []*job{j}, world.One(liar)

	sends := func(seat int) {
		var share seal.Share
		if seat <= late {
			share, _ = opener(seat).Share(e)
		}
		ex.Shares(seat, &wire.Shares{Height: 1, Column: slices.Repeat(share[:], j.items)})
	}
	work := func() {
		for range 3 {
			ex.open(j)
			l.Work()
		}
	}
	for seat := range l.Size.All().Without(late).Without(l.Self).Seats() {
		sends(seat)
	}
	work()
	l.Pass(l.Patience)
	work()
	sends(late)
	trips := 0
	for work(); j.stage != opened && trips < 1000; work() {
		trips++
		for _, sent := range world.Take(&l.Sent) {
			m, isRequest := sent.Message.(*wire.WantPaths)
			if !isRequest {
				continue
			}
			for seat := range sent.To.Seats() {
				share, _ := opener(seat).Share(e)
				reply, path := &wire.Paths{Height: 1}, opener(seat).Path(e)
				for _, i := range m.Envelopes {
					reply.Shares = append(reply.Shares, wire.ProvenShare{Envelope: i, Share: share, Path: path})
				}
				ex.Paths(seat, reply)
			}
		}
	}
	if trips > 3 {
		t.Errorf("a block of %d envelopes has held up the executor for %d round trips after its last column came", j.items, trips)
	}
}
