package executor

import (
	"slices"
	"testing"

	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

// One false column puts every envelope of its block in doubt, and the end of a draw has far more of those than one request can name.
func TestAFalseColumnCostsOneRequestHoweverLargeItsBlock(t *testing.T) {
	const bundles, liar = 2*wire.MaxPaths/wire.MaxBundle + 1, 1
	l := newLog(t)
	e := seal.NewSealer(l.Verifier.ID(), l.Session.Roster).Seal(l.Claim("example"))
	var openers []*seal.Opener
	for seat, key := range l.Keys {
		openers = append(openers, seal.NewOpener(l.Verifier.ID(), l.Session.Roster, 0, seat, key))
	}
	slips := &wire.Bundle{Seat: 2, Envelopes: slices.Repeat([]seal.Envelope{e.CopyFor(l.Self)}, wire.MaxBundle)}
	full := due{&lanes.Bundle{Bundle: slips, Hand: &lanes.Hand{Bundle: slips}}, wire.All(wire.MaxBundle)}
	j := &job{height: 1, items: bundles * wire.MaxBundle, due: slices.Repeat([]due{full}, bundles)}
	ex := New(l.Session, l.Signer, openers[l.Self], l.State)
	ex.jobs = []*job{j}

	sends := func(seat int, flip byte) {
		share, _ := openers[seat].Share(e)
		share[0] ^= flip
		ex.Shares(seat, &wire.Shares{Height: 1, Column: slices.Repeat(share[:], j.items)})
	}
	work := func() {
		for range 3 {
			ex.open(j)
			l.Work()
		}
	}
	asked := map[int]int{}
	answer := func() {
		for _, sent := range world.Take(&l.Sent) {
			m, isRequest := sent.Message.(*wire.WantPaths)
			for seat := range sent.To.Without(liar).Seats() {
				if !isRequest {
					break
				}
				share, _ := openers[seat].Share(e)
				reply, path := &wire.Paths{Height: 1}, openers[seat].Path(e)
				for _, i := range m.Envelopes {
					reply.Shares = append(reply.Shares, wire.ProvenShare{Envelope: i, Share: share, Path: path})
				}
				asked[seat] += len(m.Envelopes)
				ex.Paths(seat, reply)
			}
		}
	}

	sends(liar, 1)
	for seat := 2; seat <= 5; seat++ {
		sends(seat, 0)
	}
	for range 4 {
		work()
		answer()
	}
	if j.stage != opened || slices.Contains(j.claims, nil) || ex.caught != roster.Set(0).With(liar) {
		t.Fatalf("the block is at stage %d, and the seats %b are caught", j.stage, ex.caught)
	}
	if asked[2] != firstPaths {
		t.Errorf("an honest peer was asked for the paths of %d of %d envelopes", asked[2], j.items)
	}
}
