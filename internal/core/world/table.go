package world

import (
	"hash/maphash"
	"iter"
	"unsafe"

	"github.com/ark-registry/ark/internal/simd"
)

// A Table is a map for the core's largest indexes, which gain and lose an entry for every write. The zero Table is empty.
//
// Such an index does not fit the processor's caches, and a built-in map waits for memory once or twice in each lookup, one lookup after
// another. A Table has open addressing with linear probing, so a key's place is known without reading anything. Warm uses that to fetch
// the places of many keys at once. journal/the-loop.md has the measurements.
type Table[K comparable, V any] struct {
	seed  maphash.Seed // secret, or a mob could choose names that crowd one place
	parts [tableParts]tablePart[K, V]
	count int
}

// tableParts is how many parts a Table has. Each grows by itself, so that no turn of the loop has to rehash a whole
// Table.
const tableParts = 32

// A tablePart has a number of cells that is a power of two, or none, and at least a third of them are empty. The hashes
// are in an array of their own, a tenth of the cells' size. Most lookups are for keys that the table lacks, and read
// only that array.
type tablePart[K comparable, V any] struct {
	hashes []uint32 // 0 where the cell is empty
	cells  []cell[K, V]
	count  int
}

type cell[K comparable, V any] struct {
	value V
	key   K
}

// hash returns a key's part, and its hash there.
func (t *Table[K, V]) hash(key K) (*tablePart[K, V], uint32) {
	if t.seed == (maphash.Seed{}) {
		t.seed = maphash.MakeSeed()
	}
	hash := maphash.Comparable(t.seed, key)
	return &t.parts[hash>>32%tableParts], uint32(hash) | 1<<31
}

// home returns the cell at which the search for a hash begins.
func (p *tablePart[K, V]) home(hash uint32) int { return int(hash) & (len(p.hashes) - 1) }

func (p *tablePart[K, V]) after(at int) int { return (at + 1) & (len(p.hashes) - 1) }

// probe returns the first cell from some place on that is empty or has a hash. The part must have cells.
func (p *tablePart[K, V]) probe(at int, hash uint32) int {
	for p.hashes[at] != 0 && p.hashes[at] != hash {
		at = p.after(at)
	}
	return at
}

// find returns the cell that has a key, or the empty one in which it belongs.
func (p *tablePart[K, V]) find(hash uint32, key K) int {
	at := p.probe(p.home(hash), hash)
	for p.hashes[at] != 0 && p.cells[at].key != key {
		at = p.probe(p.after(at), hash)
	}
	return at
}

func (p *tablePart[K, V]) grow() {
	hashes, cells, size := p.hashes, p.cells, max(2*len(p.hashes), 4)
	p.hashes, p.cells = make([]uint32, size), make([]cell[K, V], size)
	for i, hash := range hashes {
		if hash != 0 {
			at := p.probe(p.home(hash), 0)
			p.hashes[at], p.cells[at] = hash, cells[i]
		}
	}
}

// Len counts the entries.
func (t *Table[K, V]) Len() int { return t.count }

// Get returns the value of a key, or the zero value if it has none.
func (t *Table[K, V]) Get(key K) V {
	value, _ := t.Lookup(key)
	return value
}

// Lookup is Get, and also reports whether the key has a value.
func (t *Table[K, V]) Lookup(key K) (none V, found bool) {
	if value := t.Place(key); value != nil {
		return *value, true
	}
	return none, false
}

// Place returns where a key's value is until the next Set or Delete, or nil if it has none.
func (t *Table[K, V]) Place(key K) *V {
	if t.count == 0 { // It may have no seed yet, and a lookup must write nothing, since several goroutines may make one at once.
		return nil
	}
	if p, hash := t.hash(key); p.count > 0 {
		if at := p.find(hash, key); p.hashes[at] != 0 {
			return &p.cells[at].value
		}
	}
	return nil
}

// Set gives a key a value.
func (t *Table[K, V]) Set(key K, value V) {
	p, hash := t.hash(key)
	if 3*(p.count+1) > 2*len(p.cells) {
		p.grow()
	}
	at := p.find(hash, key)
	if p.hashes[at] == 0 {
		p.count++
		t.count++
	}
	p.hashes[at], p.cells[at] = hash, cell[K, V]{value, key}
}

// Delete removes a key, if it is there.
func (t *Table[K, V]) Delete(key K) {
	p, hash := t.hash(key)
	if p.count == 0 {
		return
	}
	gap := p.find(hash, key)
	if p.hashes[gap] == 0 {
		return
	}
	// A search ends at an empty cell. So each later entry whose search passes the gap moves into it (Knuth's Algorithm 6.4R).
	mask := len(p.cells) - 1
	for at := p.after(gap); p.hashes[at] != 0; at = p.after(at) {
		if (at-p.home(p.hashes[at]))&mask >= (at-gap)&mask {
			p.hashes[gap], p.cells[gap], gap = p.hashes[at], p.cells[at], at
		}
	}
	p.hashes[gap], p.cells[gap] = 0, cell[K, V]{}
	p.count--
	t.count--
}

// Warm brings the places of key(0) to key(n-1) into the processor's cache, and changes nothing. A few thousand at most will stay there.
func (t *Table[K, V]) Warm(n int, key func(i int) K) {
	// Each step has a short loop of its own, so that the processor can have the reads of many rounds under way together.
	const together = 64
	var keys [together]K
	var parts [together]*tablePart[K, V]
	var hashes [together]uint32
	for first := 0; first < n && t.count > 0; first += together {
		some := keys[:min(together, n-first)]
		for i := range some {
			some[i] = key(first + i)
		}
		for i := range some {
			if parts[i], hashes[i] = t.hash(some[i]); parts[i].count > 0 {
				prefetch(&parts[i].hashes[parts[i].home(hashes[i])])
			}
		}
		for i, p := range parts[:len(some)] {
			if p.count == 0 {
				continue
			}
			if at := p.probe(p.home(hashes[i]), hashes[i]); p.hashes[at] != 0 {
				prefetch(&p.cells[at])
			}
		}
	}
}

// prefetch asks the processor for a value, and does not wait.
func prefetch[T any](value *T) {
	simd.Prefetch(unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value)))
}

// Values yields every value, in an order that differs from run to run. The Table must not be changed meanwhile.
func (t *Table[K, V]) Values() iter.Seq[V] {
	return func(yield func(V) bool) {
		for i := range t.parts {
			for at, hash := range t.parts[i].hashes {
				if hash != 0 && !yield(t.parts[i].cells[at].value) {
					return
				}
			}
		}
	}
}

// DeleteFunc removes the entries whose values drop picks. It may ask more than once about an entry that stays.
func (t *Table[K, V]) DeleteFunc(drop func(V) bool) {
	for i := range t.parts {
		p := &t.parts[i]
		for at := range p.hashes {
			for p.hashes[at] != 0 && drop(p.cells[at].value) {
				t.Delete(p.cells[at].key)
			}
		}
	}
}
