package dns

import (
	"hash/maphash"
	"sync"
)

// A memo is a cache whose values have a bounded total weight. It is split into parts with a lock each, because with one
// lock the workers would mostly wait for each other.
type memo[K comparable, V any] struct {
	seed  maphash.Seed
	half  int // of what one part may hold
	parts []part[K, V]
}

// A part is one of a memo's independent caches. It keeps two halves, and drops the older when the newer is full.
type part[K comparable, V any] struct {
	sync.Mutex
	newer, older map[K]V
	weight       int // of the newer
}

func newMemo[K comparable, V any](limit int) memo[K, V] {
	parts := min(1+limit/128, 256)
	return memo[K, V]{maphash.MakeSeed(), limit / parts / 2, make([]part[K, V], parts)}
}

func (m *memo[K, V]) lock(key K) *part[K, V] {
	p := &m.parts[maphash.Comparable(m.seed, key)%uint64(len(m.parts))]
	p.Lock()
	return p
}

func (m *memo[K, V]) get(key K) (value V, ok bool) {
	p := m.lock(key)
	defer p.Unlock()
	value, ok = p.newer[key]
	if !ok {
		value, ok = p.older[key]
	}
	return value, ok
}

func (m *memo[K, V]) put(key K, value V, weight int) {
	p := m.lock(key)
	defer p.Unlock()
	if p.newer == nil || p.weight >= m.half {
		p.newer, p.older, p.weight = map[K]V{}, p.newer, 0
	}
	p.newer[key], p.weight = value, p.weight+weight
}
