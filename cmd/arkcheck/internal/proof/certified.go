package proof

import (
	"bytes"
	"encoding/binary"
	"errors"
)

const endorsement = 1

// Certified checks an encoded Certified, and returns the record that it is about.
func (g *Registry) Certified(raw []byte) (*Record, error) {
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
	if r.bool() {
		err = g.certificate(r, shard, decision)
	} else {
		err = g.checkpointed(r, shard, name, decision)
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
func (g *Registry) certificate(r *reader, shard uint64, decision []byte) error {
	mark := r.rest
	kind, _ := r.int(2), r.int(1<<20)
	if !bytes.Equal(r.take(uint64(len(decision))), decision) || kind != endorsement {
		return errors.New("the certificate is for something else")
	}
	entry, n := r.since(mark), len(g.rosters[0].signers)
	if int(r.int(16)) != n-(n-1)/3 {
		return errors.New("the certificate has no quorum")
	}
	var members []header
	for range n - (n-1)/3 {
		h, err := g.header(r, shard)
		if err != nil {
			return err
		}
		if !h.holds(r, entry) {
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
	keys := g.rosters[h.roster-1].signers
	h.seat, _ = r.int(uint64(len(keys)-1)), r.number()
	for range r.int(16) {
		h.incarnations = append(h.incarnations, r.number())
	}
	r.int(65535)
	h.count, h.root = r.int(16384), r.digest()
	fields := r.since(mark)
	signed := g.verify(g.id, keys[h.seat], "ark/batch", fields, r.take(64))
	if !signed || itsShard != shard || len(h.incarnations) != len(keys) {
		return h, errors.New("a header does not verify")
	}
	return h, nil
}

// holds reads a member's index and path.
func (h header) holds(r *reader, entry []byte) bool {
	index, siblings, node := r.int(16383), r.int(32), hash([]byte{0}, entry)
	if index >= h.count {
		return false
	}
	for count := h.count; count > 1; index, count = index/2, (count+1)/2 {
		if index%2 == 1 {
			node, siblings = parent(r.digest(), node), siblings-1
		} else if index+1 < count {
			node, siblings = parent(node, r.digest()), siblings-1
		}
	}
	return siblings == 0 && node == h.root
}

// checkpointed reads a certified checkpoint and a path, which must end at decision.
func (g *Registry) checkpointed(r *reader, shard uint64, name Digest, decision []byte) error {
	mark := r.rest
	itsShard, number := r.int(63), r.number()
	_, _, _ = r.digest(), r.digest(), r.number()
	root := r.digest()
	_, _ = r.number(), r.digest()
	digest := hash([]byte("ark/checkpoint\x00"), r.since(mark))
	if itsShard != shard || r.bool() != (number > 0) {
		return errors.New("the checkpoint is not certified for this shard")
	}
	if number == 0 {
		if shard >= uint64(len(g.imported)) || !bytes.Equal(g.imported[shard], digest[:]) {
			return errors.New("checkpoint 0 is not the import")
		}
	} else if err := g.certificate(r, shard, leaf(nameHash("@checkpoint"), number, digest)); err != nil {
		return err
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
