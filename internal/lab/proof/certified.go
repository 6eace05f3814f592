package proof

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"slices"
)

// The kinds of entry that certify something.
const (
	kindFastPath = iota
	kindWinners
	kindCheckpoint
)

// The tags of the leaves of batches, and of lists of winners.
const (
	entryTag = iota
	winnerTag
)

// Certified checks an encoded Certified, and returns the record that it is about. It judges as a client must that knows
// the rosters up to version known. A key that had left by then does not count, and nor does what was signed before a
// rescue that the client knew. A certificate under a later roster shows that the client knew that one too.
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
	if r.int(byCertificate) == byCertificate {
		err = g.certificate(r, shard, known, newest)
	} else {
		err = g.checkpointed(r, shard, known, name, newest.leaf())
	}
	if err == nil && !r.done() {
		err = errMalformed
	}
	return first, err
}

func nameHash(name string) Digest { return hash([]byte("ark/name\x00" + name)) }

func parent(left, right Digest) Digest { return hash([]byte{1}, left[:], right[:]) }

// leaf encodes the record's slot and digest, as both the tree of names and a list of winners do.
func (r *Record) leaf() []byte {
	name := nameHash(r.Name)
	return append(binary.AppendUvarint(name[:], r.Version), r.Digest[:]...)
}

// endorsement encodes an entry of round 0. Only a fast-path one has a name.
func endorsement(kind byte, name []byte, number uint64, digest Digest) []byte {
	return slices.Concat([]byte{kind}, name, binary.AppendUvarint(nil, number), []byte{0}, digest[:])
}

// entry reads one, and returns its encoding along with the fields that a verifier needs.
func (r *reader) entry() (raw []byte, kind uint64, digest Digest) {
	mark := r.rest
	if kind = r.int(7); kind == kindFastPath {
		r.digest() // the name
	}
	_, _, digest = r.number(), r.number(), r.digest()
	return r.since(mark), kind, digest
}

// certificate reads a Quorum, which must endorse the record on the fast path or in a list of winners.
func (g *Registry) certificate(r *reader, shard, known uint64, rec *Record) error {
	entry, kind, list := r.entry()
	name := nameHash(rec.Name)
	endorsed := bytes.Equal(entry, endorsement(kindFastPath, name[:], rec.Version, rec.Digest))
	if kind == kindWinners {
		count, index, path := r.int(256), r.int(255), r.path()
		root, reached := climb(append([]byte{winnerTag}, rec.leaf()...), index, count, path)
		endorsed = reached && list == hash([]byte("ark/winners\x00"), binary.AppendUvarint(nil, count), root[:])
	}
	if !endorsed {
		return errors.New("the certificate is for something else")
	}
	return g.members(r, shard, known, entry)
}

// members reads the end of a Quorum, and checks that a quorum of operators said the entry.
func (g *Registry) members(r *reader, shard, known uint64, entry []byte) error {
	n := len(g.rosters[0].signers)
	if int(r.int(16)) != n-(n-1)/3 {
		return errors.New("the certificate has no quorum")
	}
	var before header
	for i := range n - (n-1)/3 {
		h, err := g.header(r, shard)
		if err != nil {
			return err
		}
		index, path := r.int(4095), r.path()
		switch root, reached := climb(append([]byte{entryTag}, entry...), index, h.count, path); {
		case g.rescuedSince(h.roster, known) || g.givenUp(h, shard, known):
			return errors.New("a header is from before a rescue")
		case g.retired(h, known):
			return errors.New("a key of the members' roster has left it")
		case !reached || root != h.root:
			return errors.New("a member did not endorse it")
		case i > 0 && before.seat >= h.seat:
			return errors.New("the seats do not ascend")
		case i > 0 && (before.roster != h.roster || before.epoch != h.epoch):
			return errors.New("the members sign under different rosters, or in different epochs")
		}
		g.remember(h, shard, entry)
		before = h
	}
	return nil
}

type header struct {
	roster, epoch, seat, number, count uint64
	root                               Digest
}

func (g *Registry) header(r *reader, shard uint64) (h header, err error) {
	mark := r.rest
	itsShard := r.int(63)
	h.roster = r.number()
	if h.roster == 0 || h.roster > uint64(len(g.rosters)) {
		return h, errors.New("a header names an unknown roster")
	}
	keys := g.rosters[h.roster-1].signers
	h.epoch, h.seat, h.number = r.number(), r.int(uint64(len(keys)-1)), r.number()
	h.count, h.root = r.int(4096), r.digest()
	fields, signature := r.since(mark), r.take(64)
	signedFor := func(scope Digest) bool { return g.verify(scope, keys[h.seat], "ark/batch", fields, signature) }
	made := g.rosters[h.roster-1]
	terms := hash(made.content, []byte{byte(len(made.shares))})
	signed := h.roster > 1 && signedFor(hash([]byte("ark/scope\x00"), g.id[:], terms[:])) || signedFor(g.id)
	if !signed || itsShard != shard {
		return h, errors.New("a header does not verify")
	}
	return h, nil
}

// retired reports whether any key of a header's roster has lost its seat by some later version.
func (g *Registry) retired(h header, version uint64) bool {
	return version > h.roster && !slices.EqualFunc(g.rosters[version-1].signers, g.rosters[h.roster-1].signers, func(a, b ed25519.PublicKey) bool { return a.Equal(b) })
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

// checkpointed reads a certified checkpoint and a path, which must end at leaf.
func (g *Registry) checkpointed(r *reader, shard, known uint64, name Digest, leaf []byte) error {
	itsShard, number, root, digest := r.checkpoint()
	switch certified := r.bool(); {
	case itsShard != shard || certified && number == 0:
		return errors.New("the checkpoint is not certified for this shard")
	case certified:
		entry, _, _ := r.entry()
		if !bytes.Equal(entry, endorsement(kindCheckpoint, nil, number, digest)) {
			return errors.New("the checkpoint's certificate is for something else")
		}
		if err := g.members(r, shard, known, entry); err != nil {
			return err
		}
	case number > 0:
		if !slices.ContainsFunc(g.rescues, func(r rescue) bool { return slices.Contains(r.checkpoints, digest) && !g.rescuedSince(r.roster, known) }) {
			return errors.New("the checkpoint has no certificate, and is not the newest rescue's")
		}
	case shard >= uint64(len(g.imported)) || !bytes.Equal(g.imported[shard], digest[:]):
		return errors.New("checkpoint 0 is not the import")
	}
	siblings := r.bytes(8192)
	if len(siblings)%32 != 0 || !r.bool() || !bytes.Equal(r.take(uint64(len(leaf))), leaf) {
		return errors.New("the path ends elsewhere")
	}
	node := hash([]byte{2}, leaf)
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
