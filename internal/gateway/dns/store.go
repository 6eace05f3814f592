package dns

import (
	"crypto/sha256"
	"encoding/binary"
	"hash/maphash"
	"slices"
	"sync"
)

// A store is a cache for millions of short byte strings, each found by a hash of what it was made from. With so many, a
// Go map misses the processor's cache five times for each lookup, and the garbage collector has to trace every entry. A
// store takes two misses, and holds no pointers.
type store struct {
	seed  maphash.Seed
	half  int // of the bytes that one part may hold
	parts []storePart
}

// A storePart forgets its older generation when the newer is full.
type storePart struct {
	sync.Mutex
	newer, older generation
}

// A generation is one half of a storePart's entries. It is only ever appended to, so its values can be read after the
// lock has been released.
type generation struct {
	data    []byte // entries, each of a key, the length of its value in two bytes, and the value
	index   []slot // with open addressing; its length is a power of two, and it is never full
	entries int
}

type slot struct {
	hash  uint32 // of the key
	value uint32 // its offset in the data, or 0 if the slot is free
}

type storeKey = [sha256.Size]byte

const entryHead, slotSize = sha256.Size + 2, 8

func newStore(bytes int) store {
	parts := min(1+bytes>>16, 256)
	return store{maphash.MakeSeed(), bytes / parts / 2, make([]storePart, parts)}
}

// lock locks the part that holds a key. It hashes the key again with a secret seed, or a sender could search for keys
// that all fall into one slot.
func (s *store) lock(key *storeKey) (_ *storePart, hash uint32) {
	both := maphash.Bytes(s.seed, key[:])
	p := &s.parts[uint32(both>>32)%uint32(len(s.parts))]
	p.Lock()
	return p, uint32(both)
}

// get returns a value, which must not be changed, or nil.
func (s *store) get(key *storeKey) []byte {
	p, hash := s.lock(key)
	defer p.Unlock()
	if value := p.newer.get(key, hash); value != nil {
		return value
	}
	return p.older.get(key, hash)
}

// put copies a value of less than 64 KiB.
func (s *store) put(key *storeKey, value []byte) {
	p, hash := s.lock(key)
	defer p.Unlock()
	g := &p.newer
	if len(g.data)+slotSize*len(g.index) >= s.half {
		p.newer, p.older = generation{}, p.newer
	}
	if 4*g.entries >= 3*len(g.index) {
		g.grow()
	}
	if len(g.data)+entryHead+len(value) > cap(g.data) { // Append would add only a quarter, and so copy each entry four times.
		g.data = slices.Grow(g.data, max(0, min(len(g.data), s.half-len(g.data))))
	}
	g.data = binary.BigEndian.AppendUint16(append(g.data, key[:]...), uint16(len(value)))
	*g.find(key, hash) = slot{hash, uint32(len(g.data))}
	g.data, g.entries = append(g.data, value...), g.entries+1
}

func (g *generation) get(key *storeKey, hash uint32) []byte {
	if g.entries == 0 {
		return nil
	}
	at := g.find(key, hash).value
	if at == 0 {
		return nil
	}
	end := at + uint32(binary.BigEndian.Uint16(g.data[at-2:]))
	return g.data[at:end:end]
}

// find returns the slot that holds a key, or else the free slot in which it belongs. Pass a nil key for one that is
// known to be absent.
func (g *generation) find(key *storeKey, hash uint32) *slot {
	for at := hash; ; at++ {
		s := &g.index[at&uint32(len(g.index)-1)]
		if s.value == 0 || s.hash == hash && key != nil && storeKey(g.data[s.value-entryHead:]) == *key {
			return s
		}
	}
}

func (g *generation) grow() {
	old := g.index
	g.index = make([]slot, max(8, 2*len(old)))
	for _, s := range old {
		if s.value != 0 {
			*g.find(nil, s.hash) = s
		}
	}
}
