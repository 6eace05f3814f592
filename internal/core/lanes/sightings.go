package lanes

import (
	"hash/maphash"
	"runtime"
	"slices"
	"time"
)

// sightings remembers when each of some things was first seen, for one to two lifetimes since it was last seen. It evicts none
// sooner: a notice dropped in silence is a stolen name. It is bounded because each seat's lane limits the rate of adding to it.
type sightings[K comparable] struct {
	current, previous stamps
	since             time.Duration // when current was begun
}

// seed is secret, so that nobody can make two keys share a tag, or crowd one part of a table.
var seed = maphash.MakeSeed()

// tagOf returns 63 bits that stand for a key. It is never 0.
func tagOf[K comparable](key K) uint64 { return maphash.Comparable(seed, key) | 1<<63 }

// note records a sighting, and returns the time of the first.
func (s *sightings[K]) note(now time.Duration, key K) (first time.Duration) {
	tag := tagOf(key)
	if first, known := s.current.get(tag); known {
		return first
	}
	first, known := s.previous.get(tag)
	if !known {
		first = now
	}
	s.current.add(stamp{tag, first})
	return first
}

// backdate is note for a sighting that may be earlier than the first on record.
func (s *sightings[K]) backdate(at time.Duration, key K) {
	if at < s.note(at, key) {
		s.current.find(tagOf(key)).at = at
	}
}

// noteAll records many sightings. It first reads where a few of them belong, so that they wait for memory together.
func (s *sightings[K]) noteAll(now time.Duration, keys []K) {
	for some := range slices.Chunk(keys, 64) {
		var sum uint64
		for _, key := range some {
			tag := tagOf(key)
			sum += s.current.peek(tag) + s.previous.peek(tag)
		}
		runtime.KeepAlive(sum)
		for _, key := range some {
			s.note(now, key)
		}
	}
}

func (s *sightings[K]) first(key K) (at time.Duration, known bool) {
	tag := tagOf(key)
	if at, known := s.current.get(tag); known {
		return at, true
	}
	return s.previous.get(tag)
}

func (s *sightings[K]) age(now, life time.Duration) {
	if now >= s.since+life {
		s.current, s.previous, s.since = stamps{}, s.current, now
	}
}

func (s *sightings[K]) len() int { return s.current.count + s.previous.count }

// stamps is a hash table with linear probing, from which nothing is removed. Every claim is sighted a dozen times, and a Go map
// cannot be read ahead: it took a tenth of the core's time. The zero stamps is empty.
type stamps struct {
	table []stamp // its length is a power of two, and at least a quarter of it is free
	count int
}

type stamp struct {
	tag uint64 // 0 where the table is free
	at  time.Duration
}

// find returns the place that a tag has or would have. The table must not be empty.
func (s *stamps) find(tag uint64) *stamp {
	for i := tag; ; i++ {
		if place := &s.table[i&uint64(len(s.table)-1)]; place.tag == tag || place.tag == 0 {
			return place
		}
	}
}

func (s *stamps) get(tag uint64) (at time.Duration, known bool) {
	if s.count == 0 {
		return 0, false
	}
	place := s.find(tag)
	return place.at, place.tag == tag
}

// peek reads the place at which a search for a tag begins.
func (s *stamps) peek(tag uint64) uint64 {
	if s.count == 0 {
		return 0
	}
	return s.table[tag&uint64(len(s.table)-1)].tag
}

func (s *stamps) add(new stamp) {
	s.count++
	if old := s.table; 4*s.count > 3*len(old) {
		s.table = make([]stamp, max(16, 2*len(old)))
		for _, kept := range old {
			if kept.tag != 0 {
				*s.find(kept.tag) = kept
			}
		}
	}
	*s.find(new.tag) = new
}
