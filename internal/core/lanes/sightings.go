package lanes

import (
	"runtime"
	"slices"
	"time"

	"github.com/ark-registry/ark/internal/core/hashed"
)

// sightings remembers when each of some things was first seen, for one to two lifetimes since it was last seen. It evicts none
// sooner: a notice dropped in silence is a stolen name. It is bounded because each seat's lane limits the rate of adding to it.
//
// Only the keys' tags are kept. Two that share one, which nobody can bring about, would at worst make a claim ripe early.
type sightings[K comparable] struct {
	current, previous hashed.Table[time.Duration]
	since             time.Duration // when current was begun
}

// note records a sighting, and returns the time of the first.
func (s *sightings[K]) note(now time.Duration, key K) (first time.Duration) {
	tag := hashed.TagOf(key)
	if first := s.current.Find(tag); first != nil {
		return *first
	}
	first = now
	if earlier := s.previous.Find(tag); earlier != nil {
		first = *earlier
	}
	s.current.Add(tag, first)
	return first
}

// backdate is note for a sighting that may be earlier than the first on record.
func (s *sightings[K]) backdate(at time.Duration, key K) {
	if at < s.note(at, key) {
		*s.current.Find(hashed.TagOf(key)) = at
	}
}

// noteAll records many sightings.
func (s *sightings[K]) noteAll(now time.Duration, keys []K) {
	for some := range slices.Chunk(keys, 64) {
		s.warm(some)
		for _, key := range some {
			s.note(now, key)
		}
	}
}

// warm reads where some keys belong, so that they wait for memory together.
func (s *sightings[K]) warm(keys []K) {
	tags := make([]hashed.Tag, 0, 256)
	for _, key := range keys {
		tags = append(tags, hashed.TagOf(key))
	}
	var sum hashed.Tag
	for _, tag := range tags {
		sum += s.current.Peek(tag) + s.previous.Peek(tag)
	}
	runtime.KeepAlive(sum)
}

func (s *sightings[K]) first(key K) (at time.Duration, known bool) {
	tag := hashed.TagOf(key)
	first := s.current.Find(tag)
	if first == nil {
		first = s.previous.Find(tag)
	}
	if first == nil {
		return 0, false
	}
	return *first, true
}

func (s *sightings[K]) age(now, life time.Duration) {
	if now >= s.since+life {
		s.current, s.previous, s.since = hashed.Table[time.Duration]{}, s.current, now
	}
}

func (s *sightings[K]) len() int { return s.current.Len() + s.previous.Len() }
