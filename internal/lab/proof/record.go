// Package proof checks records and certificates as docs/protocol.md describes them, with the standard library alone, so
// that a mistake in the registry's own verifier cannot hide itself. Its signature rule is crypto/ed25519's, which accepts
// a subset of ZIP-215.
package proof

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
)

// A Digest is a SHA-256 hash.
type Digest [32]byte

func (d Digest) String() string { return hex.EncodeToString(d[:4]) }

func hash(parts ...[]byte) Digest { return sha256.Sum256(bytes.Join(parts, nil)) }

var errMalformed = errors.New("malformed")

// A reader yields zeros once its input is bad, so that a decoder need only ask at the end.
type reader struct {
	rest []byte
	bad  bool
}

func (r *reader) int(limit uint64) uint64 {
	v, n := binary.Uvarint(r.rest)
	if r.bad || n <= 0 || v > limit || n > 1 && r.rest[n-1] == 0 {
		r.bad = true
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

func (r *reader) take(n uint64) (b []byte) {
	if n > uint64(len(r.rest)) {
		r.bad = true
		return make([]byte, n)
	}
	b, r.rest = r.rest[:n], r.rest[n:]
	return b
}

func (r *reader) number() uint64            { return r.int(1<<53 - 1) }
func (r *reader) bool() bool                { return r.int(1) == 1 }
func (r *reader) digest() Digest            { return Digest(r.take(32)) }
func (r *reader) bytes(limit uint64) []byte { return r.take(r.int(limit)) }
func (r *reader) done() bool                { return !r.bad && len(r.rest) == 0 }

// one reads an algorithm, of which only number 1 exists.
func (r *reader) one() {
	if r.number() != 1 {
		r.bad = true
	}
}

// extensions skips a list of them. Their tags must ascend, and be odd, since no even one has a meaning.
func (r *reader) extensions() {
	least := uint64(0)
	for range r.int(16) {
		tag := r.int(1<<31 - 1)
		r.bytes(65536)
		r.bad = r.bad || tag < least || tag%2 == 0
		least = tag + 1
	}
}

// since returns what has been read since rest was mark.
func (r *reader) since(mark []byte) []byte { return mark[:len(mark)-len(r.rest)] }

func (g *Registry) verify(id Digest, key []byte, purpose string, fields, signature []byte) bool {
	message := bytes.Join([][]byte{[]byte(purpose), {0}, id[:], fields}, nil)
	memo := hash(key, signature, message)
	if !g.signed[memo] {
		g.signed[memo] = ed25519.Verify(key, message, signature)
	}
	return g.signed[memo]
}

// A Record is one version of one name.
type Record struct {
	Name         string
	Version      uint64
	Prev, Digest Digest
	Request      [8]byte // zeros in format 1
	// AsSigned is the digest that the record has without what operators fill in: a claim's place, or a release's date.
	AsSigned Digest
	// A claim may follow a release whose ReleasedIn is below its Since. Freed is that of the release before the tenure.
	Since, Freed, ReleasedIn uint64

	format    uint64
	tenure    []byte // nil in a claim, and in format 1
	memo      []byte
	threshold int
	keys      [][]byte
	data      []byte
	content   []byte // as it is signed
	begins    []byte // the tenure, if it is a claim of format 2
	shares    []share
}

type share struct {
	key       int
	signature []byte
}

// ParseRecord decodes a record.
func ParseRecord(raw []byte) (*Record, error) {
	r := &reader{rest: raw}
	format := r.int(2)
	rec := &Record{format: format, Name: string(r.bytes(255)), Version: r.number(), Digest: hash([]byte("ark/digest\x00"), raw)}
	if rec.Version > 1 {
		rec.Prev = r.digest()
	}
	fromOwner := r.rest
	rec.threshold = int(r.int(16))
	for range r.int(16) {
		r.one() // the algorithm
		rec.keys = append(rec.keys, r.take(32))
	}
	rec.data = r.bytes(65536)
	if format == 2 {
		copy(rec.Request[:], r.take(8))
		if r.bool() {
			rec.tenure = r.take(16)
		} else {
			rec.Since = r.number()
		}
		beforeFreed := r.since(fromOwner)
		rec.Freed = r.number()
		fromMemo := r.rest
		rec.memo = r.bytes(4096)
		r.extensions()
		asFirst := func(freed uint64) []byte {
			name := binary.AppendUvarint([]byte{2}, uint64(len(rec.Name)))
			return slices.Concat(name, []byte(rec.Name), []byte{1}, beforeFreed, binary.AppendUvarint(nil, freed), r.since(fromMemo))
		}
		if rec.tenure == nil && !rec.Unowned() {
			tenure := hash([]byte("ark/tenure\x00"), asFirst(rec.Freed))
			rec.content, rec.begins = asFirst(0), tenure[:16]
		}
	}
	if rec.begins == nil {
		rec.content = r.since(raw)
	}
	fromShares := r.rest
	for range r.int(16) {
		key := int(r.int(15))
		r.one() // the algorithm
		rec.shares = append(rec.shares, share{key, r.take(64)})
	}
	rec.AsSigned = hash([]byte("ark/digest\x00"), rec.content, r.since(fromShares))
	if len(r.rest) > 0 {
		rec.ReleasedIn = r.number()
		r.bad = r.bad || !rec.Unowned() || rec.ReleasedIn <= rec.Freed
	}
	if !r.done() || rec.Version == 0 || format == 0 || rec.Version == 1 && rec.Freed != 0 {
		return nil, errMalformed
	}
	return rec, nil
}

// Unowned reports whether the version after r is a claim. A nil r is a name that was never claimed.
func (r *Record) Unowned() bool { return r == nil || len(r.keys) == 0 }

// SameState reports whether two records have the same owner, data and memo.
func (r *Record) SameState(other *Record) bool {
	sameOwner := r.threshold == other.threshold && slices.EqualFunc(r.keys, other.keys, bytes.Equal)
	return sameOwner && bytes.Equal(r.data, other.data) && bytes.Equal(r.memo, other.memo)
}

func (r *Record) follows(prev *Record) bool {
	if prev == nil {
		return r.Version == 1
	}
	return r.Name == prev.Name && r.Version == prev.Version+1 && r.Prev == prev.Digest
}

// heldUnder returns the tenure that a version after r must state.
func (r *Record) heldUnder() []byte {
	switch {
	case r.Unowned():
		return nil
	case r.format == 1:
		return []byte("\x01ark/format-one\x01")
	case r.tenure == nil:
		return r.begins
	}
	return r.tenure
}

// Valid checks that r follows prev, and that the rightful owner signed it.
func (g *Registry) Valid(r, prev *Record) error {
	if !r.follows(prev) {
		return errors.New("it does not link to the version before")
	}
	if prev != nil && r.format < prev.format || r.format == 2 && !bytes.Equal(r.tenure, prev.heldUnder()) {
		return errors.New("it does not carry on the tenure of the version before")
	}
	if prev != nil && r.format == 2 && r.Freed != max(prev.Freed, prev.ReleasedIn) {
		return errors.New("it does not state the date of the last release")
	}
	if prev != nil && r.format == 2 && prev.Unowned() && prev.ReleasedIn >= r.Since {
		return errors.New("it is a claim from before the release that it follows")
	}
	signer := prev
	if prev.Unowned() {
		signer = r
	}
	if signer.threshold == 0 || len(r.shares) != signer.threshold {
		return fmt.Errorf("it has %d signatures, and needs %d", len(r.shares), signer.threshold)
	}
	last := -1
	for _, s := range r.shares {
		signedFor := func(id Digest) bool { return g.verify(id, signer.keys[s.key], "ark/record", r.content, s.signature) }
		if s.key <= last || s.key >= len(signer.keys) || !signedFor(g.id) && (r.Version > 1 || !signedFor(g.enrolment)) {
			return errors.New("the owner did not sign it")
		}
		last = s.key
	}
	return nil
}
