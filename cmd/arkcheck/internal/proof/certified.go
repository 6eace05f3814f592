package proof

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
)

const endorsement = 1

// The tags of the leaves of batches and bundles.
const (
	entryTag = iota
	runTag
	bundleTag
)

// The forms of a member.
const (
	plain = iota
	newPlace
	samePlace
)

// Certified checks an encoded Certified, and returns the record that it is about. It judges as a client that knows the roster up to
// some version must: a key that had left by then no longer counts. A certificate under a later roster shows that the client knew that too.
func (g *Registry) Certified(raw []byte, known uint64) (*Record, error) {
	if known > uint64(len(g.rosters)) {
		return nil, errors.New("the client knew a roster that was never shown")
	}
	r := &reader{rest: raw}
	first, err := ParseRecord(r.bytes(65536))
	if err != nil {
		return nil, err
	}
	newest := first
	for range r.int(1 << 20) {
		next, err := ParseRecord(r.bytes(65536))
		if err != nil || !next.follows(newest) {
			return nil, errors.New("a later version does not follow")
		}
		newest = next
	}
	name := nameHash(newest.Name)
	shard := uint64(binary.BigEndian.Uint32(name[28:])) % uint64(g.rosters[0].shards)
	decision := leaf(name, newest.Version, newest.Digest)
	if r.int(byCertificate) == byCertificate {
		err = g.certificate(r, shard, known, decision)
	} else {
		err = g.checkpointed(r, shard, known, name, decision)
	}
	if err == nil && !r.done() {
		err = errMalformed
	}
	return first, err
}

func nameHash(name string) Digest { return hash([]byte("ark/name\x00" + name)) }

func parent(left, right Digest) Digest { return hash([]byte{1}, left[:], right[:]) }

// leaf encodes a slot and a digest, as both an Entry and a Leaf do.
func leaf(name Digest, version uint64, digest Digest) []byte {
	return append(binary.AppendUvarint(name[:], version), digest[:]...)
}

// certificate reads a Quorum, which must endorse decision.
func (g *Registry) certificate(r *reader, shard, known uint64, decision []byte) error {
	mark := r.rest
	kind, _ := r.int(2), r.int(1<<20)
	said := &statement{kindAndRound: r.since(mark), decision: decision}
	if !bytes.Equal(r.take(uint64(len(decision))), decision) || kind != endorsement {
		return errors.New("the certificate is for something else")
	}
	n := len(g.rosters[0].signers)
	if int(r.int(16)) != n-(n-1)/3 {
		return errors.New("the certificate has no quorum")
	}
	var members []header
	for range n - (n-1)/3 {
		h, err := g.header(r, shard)
		if err != nil {
			return err
		}
		if g.retired(h, known) {
			return errors.New("a member's key has left the roster")
		}
		if !said.by(r, h) {
			return errors.New("a member did not endorse it")
		}
		for _, m := range members {
			if m.seat >= h.seat {
				return errors.New("the seats do not ascend")
			}
			if m.roster != h.roster {
				return errors.New("the members sign under different rosters")
			}
			if m.incarnations[h.seat] > h.incarnations[h.seat] || h.incarnations[m.seat] > m.incarnations[m.seat] {
				return errors.New("a member was known to have lost its memory")
			}
		}
		members = append(members, h)
	}
	return nil
}

type header struct {
	roster, seat, count uint64
	incarnations        []uint64
	root                Digest
}

func (g *Registry) header(r *reader, shard uint64) (h header, err error) {
	mark := r.rest
	itsShard := r.int(63)
	h.roster = r.number()
	if h.roster == 0 || h.roster > uint64(len(g.rosters)) {
		return h, errors.New("a header names an unknown roster")
	}
	if h.roster < g.rescue.roster {
		return h, errors.New("a header is from before a rescue")
	}
	keys := g.rosters[h.roster-1].signers
	h.seat, _ = r.int(uint64(len(keys)-1)), r.number()
	for range r.int(16) {
		h.incarnations = append(h.incarnations, r.number())
	}
	h.count, h.root = r.int(16384), r.digest()
	fields := r.since(mark)
	signed := g.verify(g.id, keys[h.seat], "ark/batch", fields, r.take(64))
	if !signed || itsShard != shard || len(h.incarnations) != len(keys) {
		return h, errors.New("a header does not verify")
	}
	return h, nil
}

// retired reports whether the key that signed a header has lost its seat by some version of the roster.
func (g *Registry) retired(h header, version uint64) bool {
	return version > h.roster && !g.rosters[version-1].signers[h.seat].Equal(g.rosters[h.roster-1].signers[h.seat])
}

// A statement is the entry of a quorum whose members are being read.
type statement struct {
	kindAndRound, decision []byte
	place                  *place // the last that a member has spelt
}

// A place is where the decision is in a bundle.
type place struct {
	raw          []byte
	count, index uint64
	root         Digest
	reached      bool // the path leads to some root
}

// by reads the rest of a member, and reports whether its header's signer made the statement.
func (s *statement) by(r *reader, h header) bool {
	index, path := r.int(16383), r.path()
	item := slices.Concat([]byte{entryTag}, s.kindAndRound, s.decision)
	switch r.int(samePlace) {
	case newPlace:
		before := s.place
		s.place = s.readPlace(r)
		if before != nil && bytes.Equal(before.raw, s.place.raw) {
			return false
		}
		fallthrough
	case samePlace:
		item = s.run(r)
	}
	root, reached := climb(item, index, h.count, path)
	return item != nil && reached && root == h.root
}

func (s *statement) readPlace(r *reader) *place {
	mark := r.rest
	p := &place{count: r.int(256), index: r.int(255)}
	p.root, p.reached = climb(append([]byte{bundleTag}, s.decision...), p.index, p.count, r.path())
	p.raw = r.since(mark)
	return p
}

// run reads a selection, and returns the run that it makes with the last place, or nil if that does not select the decision.
func (s *statement) run(r *reader) []byte {
	p := s.place
	if p == nil || !p.reached {
		return nil
	}
	bits := r.take((p.count + 7) / 8)
	beyond := p.count%8 != 0 && bits[p.count/8]>>(p.count%8) != 0
	if beyond || bits[p.index/8]>>(p.index%8)&1 == 0 {
		return nil
	}
	return slices.Concat([]byte{runTag}, s.kindAndRound, p.root[:], binary.AppendUvarint(nil, p.count), bits)
}

func (r *reader) path() (siblings []Digest) {
	for range r.int(32) {
		siblings = append(siblings, r.digest())
	}
	return siblings
}

// climb returns the root of a list of count items, given the one at index and its path, if the path has the right length.
func climb(item []byte, index, count uint64, path []Digest) (root Digest, reached bool) {
	node := hash([]byte{0}, item)
	if index >= count {
		return node, false
	}
	for ; count > 1; index, count = index/2, (count+1)/2 {
		switch {
		case index%2 == 0 && index+1 == count:
		case len(path) == 0:
			return node, false
		case index%2 == 1:
			node, path = parent(path[0], node), path[1:]
		default:
			node, path = parent(node, path[0]), path[1:]
		}
	}
	return node, len(path) == 0
}

// checkpointed reads a certified checkpoint and a path, which must end at decision.
func (g *Registry) checkpointed(r *reader, shard, known uint64, name Digest, decision []byte) error {
	itsShard, number, root, digest := r.checkpoint()
	switch certified := r.bool(); {
	case itsShard != shard || certified && number == 0:
		return errors.New("the checkpoint is not certified for this shard")
	case certified:
		if err := g.certificate(r, shard, known, leaf(nameHash("@checkpoint"), number, digest)); err != nil {
			return err
		}
	case number > 0:
		if !slices.Contains(g.rescue.checkpoints, digest) {
			return errors.New("the checkpoint has no certificate, and is not the newest rescue's")
		}
	case shard >= uint64(len(g.imported)) || !bytes.Equal(g.imported[shard], digest[:]):
		return errors.New("checkpoint 0 is not the import")
	}
	siblings := r.bytes(8192)
	if len(siblings)%32 != 0 || !r.bool() || !bytes.Equal(r.take(uint64(len(decision))), decision) {
		return errors.New("the path ends elsewhere")
	}
	node := hash([]byte{2}, decision)
	for depth := len(siblings)/32 - 1; depth >= 0; depth-- {
		if sibling := Digest(siblings[32*depth:]); name[depth/8]>>(7-depth%8)&1 == 0 {
			node = parent(node, sibling)
		} else {
			node = parent(sibling, node)
		}
	}
	if node != root {
		return errors.New("the path does not lead to the root")
	}
	return nil
}
