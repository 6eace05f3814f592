// Package hashed has hash tables whose places can be read ahead.
//
// In a rush the core's tables are larger than the processor's cache. A lookup in a Go map then waits for memory three times, one
// after another, and those waits were a fifth of the core's time. Here it waits once, and many can wait together.
// See journal/cost-of-a-write.md.
package hashed

import (
	"hash/maphash"
	"iter"
)

// A Tag is 63 bits that stand for a key. It is never 0.
type Tag uint64

// seed is secret, so that nobody can make two keys share a tag, or crowd one part of a table.
var seed = maphash.MakeSeed()

// TagOf returns a key's tag.
func TagOf[K comparable](key K) Tag { return Tag(maphash.Comparable(seed, key) | 1<<63) }

// A Table holds values by their tags, with linear probing. The zero Table is empty.
type Table[V any] struct {
	places []place[V] // their number is a power of two, and at least a quarter of them are free
	count  int
}

type place[V any] struct {
	tag   Tag // 0 if the place is free
	value V
}

// Len counts the values.
func (t *Table[V]) Len() int { return t.count }

func (t *Table[V]) at(position Tag) *place[V] { return &t.places[position&Tag(len(t.places)-1)] }

// Find returns the first value with a tag, or nil. The pointer is good until the Table is next changed.
func (t *Table[V]) Find(tag Tag) *V {
	if position, found := t.search(tag, tag); found {
		return &t.at(position).value
	}
	return nil
}

// search returns the first place, from a position on, that has a tag.
func (t *Table[V]) search(tag, position Tag) (_ Tag, found bool) {
	for ; t.count > 0 && t.at(position).tag != 0; position++ {
		if t.at(position).tag == tag {
			return position, true
		}
	}
	return 0, false
}

// Peek reads the place at which a search for a tag begins. The caller must use the result, or the read may be left out.
func (t *Table[V]) Peek(tag Tag) Tag {
	if t.count == 0 {
		return 0
	}
	return t.at(tag).tag
}

// Add adds a value, whether or not another has its tag.
func (t *Table[V]) Add(tag Tag, value V) {
	t.count++
	if old := t.places; 4*t.count > 3*len(old) {
		t.places = make([]place[V], max(16, 2*len(old)))
		for _, kept := range old {
			if kept.tag != 0 {
				t.put(kept)
			}
		}
	}
	t.put(place[V]{tag, value})
}

func (t *Table[V]) put(p place[V]) {
	position := p.tag
	for t.at(position).tag != 0 {
		position++
	}
	*t.at(position) = p
}

// vacate frees a place, and moves up each value that a search would otherwise stop short of.
func (t *Table[V]) vacate(hole Tag) {
	mask := Tag(len(t.places) - 1)
	for next := hole + 1; t.at(next).tag != 0; next++ {
		if (next-t.at(next).tag)&mask >= next-hole {
			*t.at(hole), hole = *t.at(next), next
		}
	}
	*t.at(hole) = place[V]{}
	t.count--
}

// A Keyed is a value that knows its own key, which must not change.
type Keyed[K comparable] interface{ Key() K }

// A Map is a Table that tells keys apart even if they share a tag. The zero Map is empty.
type Map[K comparable, V Keyed[K]] struct{ table Table[V] }

// Len counts the values.
func (m *Map[K, V]) Len() int { return m.table.count }

func (m *Map[K, V]) search(key K) (position Tag, found bool) {
	tag := TagOf(key)
	position, found = m.table.search(tag, tag)
	for found && m.table.at(position).value.Key() != key {
		position, found = m.table.search(tag, position+1)
	}
	return position, found
}

// Get returns a key's value, or the zero V.
func (m *Map[K, V]) Get(key K) (value V) {
	if position, found := m.search(key); found {
		value = m.table.at(position).value
	}
	return value
}

// Peek is Table.Peek for a key.
func (m *Map[K, V]) Peek(key K) Tag { return m.table.Peek(TagOf(key)) }

// Add adds a value whose key the Map does not have.
func (m *Map[K, V]) Add(value V) { m.table.Add(TagOf(value.Key()), value) }

// Remove takes a key's value out, and returns it, or the zero V.
func (m *Map[K, V]) Remove(key K) (value V) {
	if position, found := m.search(key); found {
		value = m.table.at(position).value
		m.table.vacate(position)
	}
	return value
}

// All yields the values, in an order that differs from one process to the next. The Map must not be changed meanwhile.
func (m *Map[K, V]) All() iter.Seq[V] {
	return func(yield func(V) bool) {
		for _, p := range m.table.places {
			if p.tag != 0 && !yield(p.value) {
				return
			}
		}
	}
}
