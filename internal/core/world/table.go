package world

import (
	"hash/maphash"
	"iter"
	"runtime"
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

// tableParts is how many pieces grow by themselves, so that no turn has to move a whole Table.
const tableParts = 32

// A tablePart has a power of two of cells, or none, and at least half of them are empty.
type tablePart[K comparable, V any] struct {
	cells []cell[K, V]
	count int
}

type cell[K comparable, V any] struct {
	hash  uint64 // 0 if the cell is empty
	value V
	key   K
}

func (t *Table[K, V]) hash(key K) uint64 {
	if t.seed == (maphash.Seed{}) {
		t.seed = maphash.MakeSeed()
	}
	return maphash.Comparable(t.seed, key) | 1<<63
}

// home returns the cell at which the search for a hash begins.
func (p *tablePart[K, V]) home(hash uint64) int { return int(hash/tableParts) & (len(p.cells) - 1) }

func (p *tablePart[K, V]) after(at int) int { return (at + 1) & (len(p.cells) - 1) }

// find returns the cell that has a key, or the empty one in which it belongs. The part must have cells.
func (p *tablePart[K, V]) find(hash uint64, key K) int {
	for at := p.home(hash); ; at = p.after(at) {
		if c := &p.cells[at]; c.hash == 0 || c.hash == hash && c.key == key {
			return at
		}
	}
}

func (p *tablePart[K, V]) grow() {
	old := p.cells
	p.cells = make([]cell[K, V], max(2*len(old), 4))
	for i := range old {
		if c := &old[i]; c.hash != 0 {
			p.cells[p.find(c.hash, c.key)] = *c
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
	if t.count == 0 { // It may have no seed yet, and a lookup must write nothing, since several goroutines may make one at once.
		return none, false
	}
	hash := t.hash(key)
	p := &t.parts[hash%tableParts]
	if p.count == 0 {
		return none, false
	}
	c := &p.cells[p.find(hash, key)]
	return c.value, c.hash != 0
}

// Set gives a key a value.
func (t *Table[K, V]) Set(key K, value V) {
	hash := t.hash(key)
	p := &t.parts[hash%tableParts]
	if 2*p.count >= len(p.cells) {
		p.grow()
	}
	c := &p.cells[p.find(hash, key)]
	if c.hash == 0 {
		p.count++
		t.count++
	}
	c.hash, c.key, c.value = hash, key, value
}

// Delete removes a key, if it is there.
func (t *Table[K, V]) Delete(key K) {
	hash := t.hash(key)
	p := &t.parts[hash%tableParts]
	if p.count == 0 {
		return
	}
	gap := p.find(hash, key)
	if p.cells[gap].hash == 0 {
		return
	}
	// A search ends at an empty cell. So each later entry whose search passes the gap moves into it (Knuth's Algorithm 6.4R).
	mask := len(p.cells) - 1
	for at := p.after(gap); p.cells[at].hash != 0; at = p.after(at) {
		if (at-p.home(p.cells[at].hash))&mask >= (at-gap)&mask {
			p.cells[gap], gap = p.cells[at], at
		}
	}
	p.cells[gap] = cell[K, V]{}
	p.count--
	t.count--
}

// Warm brings the cells of key(0) to key(n-1) into the processor's cache, and changes nothing. A few thousand at most will stay there.
func (t *Table[K, V]) Warm(n int, key func(i int) K) {
	// Each step has a short loop of its own, so that the processor can have the reads of many rounds under way together.
	const together = 64
	var keys [together]K
	var places [3 * together]*uint64
	for first := 0; first < n && t.count > 0; first += together {
		some := keys[:min(together, n-first)]
		for i := range some {
			some[i] = key(first + i)
		}
		wanted := places[:0]
		for i := range some {
			hash := t.hash(some[i])
			if p := &t.parts[hash%tableParts]; len(p.cells) > 0 {
				at := p.home(hash) // Few searches go beyond the third cell.
				wanted = append(wanted, &p.cells[at].hash, &p.cells[p.after(at)].hash, &p.cells[p.after(at+1)].hash)
			}
		}
		var sum uint64
		for _, place := range wanted {
			sum += *place
		}
		runtime.KeepAlive(sum) // or the compiler would leave the reads out
	}
}

// Values yields every value, in an order that differs from run to run. The Table must not be changed meanwhile.
func (t *Table[K, V]) Values() iter.Seq[V] {
	return func(yield func(V) bool) {
		for i := range t.parts {
			for at := range t.parts[i].cells {
				if c := &t.parts[i].cells[at]; c.hash != 0 && !yield(c.value) {
					return
				}
			}
		}
	}
}

// DeleteFunc removes the entries whose values drop picks. It may ask more than once about an entry that stays.
func (t *Table[K, V]) DeleteFunc(drop func(V) bool) {
	for i := range t.parts {
		for at := range t.parts[i].cells {
			for c := &t.parts[i].cells[at]; c.hash != 0 && drop(c.value); {
				t.Delete(c.key)
			}
		}
	}
}
