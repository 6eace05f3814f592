package proof

import (
	"errors"
	"slices"
)

// The forms of the proof in a Certified.
const (
	byPath = iota
	byCertificate
	byRescue
)

// A rescue is a restart by the offline keys. To those who know of it, nothing that was signed under an earlier roster counts.
type rescue struct {
	roster      uint64
	checkpoints []Digest // by shard
	numbers     []uint64 // of those
}

// rescuedSince reports whether a rescue made one of the rosters after the first given, up to the second.
func (g *Registry) rescuedSince(roster, known uint64) bool {
	return slices.ContainsFunc(g.rescues, func(r rescue) bool { return roster < r.roster && r.roster <= known })
}

// givenUp reports whether a header is of an epoch before a known rescue restarted the shard, whatever roster it names.
func (g *Registry) givenUp(h header, shard, known uint64) bool {
	return slices.ContainsFunc(g.rescues, func(r rescue) bool {
		return r.roster <= known && shard < uint64(len(r.numbers)) && h.epoch < r.numbers[shard]
	})
}

// checkpoint reads one, and returns what a verifier needs of it.
func (r *reader) checkpoint() (shard, number uint64, root, digest Digest) {
	mark := r.rest
	head := r.int(127)
	shard, number = head%64, r.number()
	_, _, _ = r.digest(), r.digest(), r.number()
	root = r.digest()
	_, _, _ = r.number(), r.digest(), r.digest()
	if hasTime := head >= 64; hasTime && r.number() == 0 {
		r.bad = true
	}
	return shard, number, root, hash([]byte("ark/checkpoint\x00"), r.since(mark))
}

// readRescue reads a Rescue that must make next the roster after present.
func (g *Registry) readRescue(r *reader, present *roster, next *Record) (rescue, error) {
	found, mark := rescue{roster: next.Version}, r.rest
	for range r.int(64) {
		_, _ = r.number(), r.number()
		_, number, _, digest := r.checkpoint()
		found.checkpoints, found.numbers = append(found.checkpoints, digest), append(found.numbers, number)
	}
	signed := slices.Concat(next.Digest[:], r.since(mark))
	count, last := int(r.int(16)), -1
	for range count {
		key := int(r.int(15))
		r.one() // the algorithm
		if key <= last || key >= len(present.keys) || !g.verify(g.id, present.keys[key], "ark/rescue", signed, r.take(64)) {
			return found, errors.New("an offline key's signature is bad")
		}
		last = key
	}
	if !r.done() || len(next.shares) > 0 || count != present.threshold || len(found.checkpoints) != present.shards || !next.follows(present.Record) {
		return found, errors.New("it is no rescue of this roster")
	}
	return found, nil
}
