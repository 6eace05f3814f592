package admission

import (
	"encoding/binary"
	"runtime"

	"github.com/ark-registry/ark/record"
)

// glimpses finds the cargo in which a write is glimpsed: see cargo.
//
// Every write of every lane passes through it, so it is made to cost one read of memory for each. A write's cell is in a bucket of one
// cache line, and has no pointer for the collector to follow. Nothing is deleted: a cell is free again once its cargo has gone.
// A write whose bucket is full is not glimpsed, which costs only an item.
type glimpses struct {
	secret  uint64 // odd; without it a mob could choose writes that crowd one bucket
	buckets []bucket
	shift   uint     // from a hash to its bucket
	berths  []*cargo // by number; nil where one has gone
	eras    []uint16 // how many cargoes have left each
	vacant  []int
	writes  int // in the cargoes that have berths
}

type bucket [8]glimpse

// A glimpse names a write by its cargo's berth and its index there. The zero glimpse has the wrong era, since those begin at 1.
type glimpse struct {
	place uint32 // berth<<8 | index
	era   uint16
	tag   uint16 // of its hash, which spares most lookups a read of the cargo
}

// writesPerBucket is the most on average. One bucket in 250 then overflows.
const writesPerBucket = 3

func (g *glimpses) hash(digest *record.Digest) uint64 {
	return binary.LittleEndian.Uint64(digest[:]) * g.secret
}

func (g *glimpses) bucketOf(digest *record.Digest) (_ *bucket, tag uint16) {
	hash := g.hash(digest)
	return &g.buckets[hash>>g.shift], uint16(hash >> 16)
}

// cargoOf returns nil if the cell is free.
func (g *glimpses) cargoOf(cell glimpse) *cargo {
	if berth := cell.place >> 8; g.eras[berth] == cell.era {
		return g.berths[berth]
	}
	return nil
}

// find returns the cargo in which a write is glimpsed, and its index there, or nil.
func (g *glimpses) find(digest *record.Digest) (*cargo, int) {
	if g.writes == 0 {
		return nil, 0
	}
	b, tag := g.bucketOf(digest)
	for _, cell := range b {
		if cell.tag != tag {
			continue
		}
		if c, i := g.cargoOf(cell), int(uint8(cell.place)); c != nil && c.glimpsed.Has(i) && c.Digests()[i] == *digest {
			return c, i
		}
	}
	return nil, 0
}

// dock gives a cargo a berth, and makes room for its writes.
func (g *glimpses) dock(c *cargo) {
	if len(g.vacant) == 0 {
		g.vacant, g.berths, g.eras = append(g.vacant, len(g.berths)), append(g.berths, nil), append(g.eras, 1)
	}
	last := len(g.vacant) - 1
	c.berth, g.vacant = g.vacant[last], g.vacant[:last]
	for g.berths[c.berth], g.writes = c, g.writes+c.Len(); g.writes >= writesPerBucket*len(g.buckets); {
		g.grow()
	}
}

// grow doubles the buckets. Each splits in two, so all that was glimpsed still fits.
func (g *glimpses) grow() {
	if len(g.buckets) == 0 {
		g.buckets, g.shift = make([]bucket, 2), 63
		return
	}
	g.buckets, g.shift = make([]bucket, 2*len(g.buckets)), g.shift-1
	for _, c := range g.berths {
		if c != nil {
			digests := c.Digests()
			g.warm(digests)
			for i := range c.glimpsed.Indexes() {
				g.add(c, i, &digests[i])
			}
		}
	}
}

// add glimpses a write of a cargo that has a berth, and reports whether there was room.
func (g *glimpses) add(c *cargo, index int, digest *record.Digest) bool {
	b, tag := g.bucketOf(digest)
	for at, cell := range b {
		if g.cargoOf(cell) == nil {
			b[at] = glimpse{place: uint32(c.berth<<8 | index), era: g.eras[c.berth], tag: tag}
			c.glimpsed.Add(index)
			return true
		}
	}
	return false
}

// undock frees a cargo's berth, and with it all its cells.
func (g *glimpses) undock(c *cargo) {
	g.berths[c.berth], g.writes, g.vacant = nil, g.writes-c.Len(), append(g.vacant, c.berth)
	g.eras[c.berth] = max(g.eras[c.berth]+1, 1)
}

// warm brings the buckets of some writes into the processor's cache, with the reads under way together.
func (g *glimpses) warm(digests []record.Digest) {
	var sum uint32
	for i := 0; i < len(digests) && g.writes > 0; i++ {
		sum += g.buckets[g.hash(&digests[i])>>g.shift][0].place
	}
	runtime.KeepAlive(sum) // or the compiler would leave the reads out
}
