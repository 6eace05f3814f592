package admission

import (
	"encoding/binary"
	"runtime"

	"github.com/ark-registry/ark/record"
)

// glimpses is a hash table from a write's digest to the bundle that has it, for the writes that have no item: see
// cargo.
//
// Every write of every lane passes through it, so it is built to cost one read of memory for each. A write's cell is in
// a bucket of one cache line, and has no pointer for the collector to follow. No cell is ever deleted. A cell names its
// cargo by a number, the berth, and counts as free once that cargo has gone. A write whose bucket is full simply gets
// an item.
type glimpses struct {
	secret  uint64 // odd; without it a mob could choose writes that crowd one bucket
	buckets []bucket
	shift   uint     // how far a hash is shifted right to give its bucket
	berths  []*cargo // the cargoes by number; nil where one has gone
	eras    []uint16 // for each berth, how often it has been reused
	vacant  []int
	writes  int // how many writes the cargoes in berths hold
}

type bucket [8]glimpse

// A glimpse is one cell of the table. It names a write by its cargo's berth and its index in that cargo, and is valid
// only while the berth's era is the cell's. Eras begin at 1, so a zero cell is free.
type glimpse struct {
	place uint32 // berth<<8 | index
	era   uint16
	tag   uint16 // 16 bits of the write's hash, which spare most lookups a read of the cargo
}

// writesPerBucket is the average load at which the table grows. At that load one bucket in 250 overflows.
const writesPerBucket = 3

func (g *glimpses) hash(digest *record.Digest) uint64 {
	return binary.LittleEndian.Uint64(digest[:]) * g.secret
}

func (g *glimpses) bucketOf(digest *record.Digest) (_ *bucket, tag uint16) {
	hash := g.hash(digest)
	return &g.buckets[hash>>g.shift], uint16(hash >> 16)
}

// cargoOf returns the cargo that a cell points to, or nil if the cell is free.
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

// dock gives a cargo its number in the table, and grows the table if its writes need that.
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

// add enters a write of a docked cargo into the table, and reports whether its bucket had room.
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

// restore is add for a write that may still have its cell, from before it was given an item.
func (g *glimpses) restore(c *cargo, index int, digest *record.Digest) bool {
	c.glimpsed.Add(index)
	if found, _ := g.find(digest); found != nil {
		return true
	}
	c.glimpsed.Remove(index)
	return g.add(c, index, digest)
}

// undock removes a cargo from the table. Raising the berth's era frees all its cells at once.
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
