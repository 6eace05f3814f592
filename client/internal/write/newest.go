package write

import (
	"cmp"
	"slices"

	"github.com/ark-registry/ark/cert"
)

// newestByShard returns the maxHandedIn newest certificates of each shard, the newest first.
func (wr *Writer) newestByShard(all []*cert.Certified) [][]*cert.Certified {
	byShard := make([][]*cert.Certified, len(wr.Shards))
	for _, c := range all {
		shard := wr.ShardOf(c.Record.Slot().Name).Number
		byShard[shard] = append(byShard[shard], c)
	}
	for shard, some := range byShard {
		byShard[shard] = newestFirst(some)[:min(len(some), maxHandedIn)]
	}
	return byShard
}

// newestFirst sorts the certificates of one shard by how many of the others their signers have signed later.
//
// A certificate has no time. The numbers of two batches show which came first only if one seat has signed both, since
// they jump at each of that seat's rejoins. So each seat puts the certificates that it has signed in its own order.
func newestFirst(all []*cert.Certified) []*cert.Certified {
	type signature struct {
		*cert.Header
		of *cert.Certified
	}
	bySeat, later := map[int][]signature{}, map[*cert.Certified][]int{}
	for _, c := range all {
		q := c.Certificate
		if q == nil && c.Checkpoint != nil {
			q = c.Checkpoint.Certificate
		}
		if q == nil {
			later[c] = []int{len(all)}
			continue
		}
		for _, m := range q.Members {
			bySeat[m.Header.Seat] = append(bySeat[m.Header.Seat], signature{m.Header, c})
		}
	}
	for _, signed := range bySeat {
		slices.SortStableFunc(signed, func(a, b signature) int { return cmp.Or(cmp.Compare(b.Roster, a.Roster), b.Compare(a.Header)) })
		for place, s := range signed {
			later[s.of] = append(later[s.of], place)
		}
	}
	age := map[*cert.Certified]int{}
	for c, places := range later { // A liar numbers its batches as it likes, but the median of nine is among the honest.
		slices.Sort(places)
		age[c] = places[len(places)/2]
	}
	slices.SortStableFunc(all, func(a, b *cert.Certified) int { return cmp.Compare(age[a], age[b]) })
	return all
}
