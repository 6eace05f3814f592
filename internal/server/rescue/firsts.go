package rescue

import (
	"cmp"
	"slices"
	"sort"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// This file finds the fast-path updates that the surveys' reports prove.
//
// An operator stores whole reports, so its disk can hold any number of a liar's receipts for one bundle, and does not
// show which of them it has counted. So every receipt counts here, and none is dropped for lack of room.

// addFirsts adds to c the updates that nine operators have marked first in one bundle, and lets it know the versions before them.
func (p *pool) addFirsts(c *candidates) {
	type subject struct {
		roster, epoch uint64
		bundle        wire.BundleKey
	}
	marked := map[subject][]wire.Firsts{}
	for _, s := range p.surveys {
		for _, r := range s.Proofs.Reports {
			h := r.Member.Header
			if h.Shard != c.shard || p.isPast(h) || !authentic(p.v.Signed(&cert.Signed{Entry: r.Entry(), Member: r.Member})) {
				continue
			}
			for _, receipt := range r.Receipts {
				if at := (subject{h.Roster, h.Epoch, receipt.Bundle}); p.bundles[at.bundle] != nil {
					marked[at] = append(marked[at], wire.Firsts{Report: r, Items: receipt.First})
				}
			}
		}
		for _, r := range s.Proofs.Before {
			c.know(r)
		}
	}
	for at, all := range marked {
		var seated [roster.MaxSeats]wire.Selection
		for _, f := range all {
			if seat := f.Report.Seat(); !p.v.Unseated(f.Report.Member.Header) {
				seated[seat] = seated[seat].With(f.Items)
			}
		}
		slices.SortFunc(all, func(a, b wire.Firsts) int { return cmp.Compare(b.Report.Number, a.Report.Number) })
		b, size := p.bundles[at.bundle], p.v.Size()
		for i := range wire.Common(seated[:], size.OneHonest()).Indexes() {
			if i < len(b.Updates) && isFirstByQuorum(all, i, size) {
				c.add(b.Updates[i], standing{roster: at.roster, kind: first, order: at.epoch}, "nine reports")
			}
		}
	}
}

// A leastVote stands for all of a seat's firsts for one update, from some life on. It knows no more than any of them.
type leastVote struct {
	life cert.Life
	knew wire.Lives
}

// isFirstByQuorum reports whether a quorum have marked an update first, in reports that count together. The reports
// must be sorted by number, the highest first.
//
// It takes whatever wire.FirstByQuorum takes, but does not compare every pair of reports, of which a liar's survey may
// have millions. An honest operator learns of lives in the log's order, so its leastVote is one that it has cast. A
// liar's may not be, but the liar could have cast it.
func isFirstByQuorum(all []wire.Firsts, update int, size roster.Size) bool {
	var least [roster.MaxSeats][]leastVote // the latest life first
	for _, f := range all {
		if !f.Items.Has(update) {
			continue
		}
		seat, vote := f.Report.Seat(), leastVote{cert.LifeOf(f.Report.Number), f.Report.Lives}
		if later := least[seat]; len(later) > 0 {
			for other, life := range later[len(later)-1].knew {
				vote.knew[other] = min(vote.knew[other], life)
			}
		}
		least[seat] = append(least[seat], vote)
	}
	return slices.ContainsFunc(all, func(f wire.Firsts) bool {
		known, count := &f.Report.Lives, 0
		for seat, votes := range least {
			current := sort.Search(len(votes), func(i int) bool { return votes[i].life < known[seat] })
			if current > 0 && known.Admit(seat, votes[current-1].life, &votes[current-1].knew) {
				count++
			}
		}
		return count >= size.Quorum()
	})
}
