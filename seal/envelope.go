package seal

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"fmt"

	"github.com/cloudflare/circl/dh/x25519"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// ShareSize is the length of a Share.
const ShareSize = 16

// SignatureCost is the least that a write costs its lane for each signature.
const SignatureCost = 1000

// MaxEnvelope bounds an envelope.
const MaxEnvelope = record.MaxKeys * SignatureCost

// A Share is one operator's part of an envelope's key.
type Share [ShareSize]byte

// An Envelope is a sealed claim. Operators pass it among themselves in the shorter forms of slip.go. As its claimant makes it for n seats, it is:
//
//	form, n      a byte each
//	roster       6 bytes: the version of the roster that it is sealed for
//	point        32 bytes: the claimant's X25519 key
//	commitments  n × 32 bytes: a hash of each share, by which anyone can tell a true share from a false one
//	wrapped      n × 16 bytes: each share, encrypted for its seat
//	body         the rest: the record's length, the record and padding, encrypted under a key that the shares make
type Envelope []byte

const (
	pointAt       = 8
	commitmentsAt = pointAt + x25519.Size
	lengthSize    = 2 // of the record's length, with which a body starts
)

func wrappedAt(size roster.Size) int { return commitmentsAt + int(size)*sha256.Size }
func bodyAt(size roster.Size) int    { return wrappedAt(size) + int(size)*ShareSize }

func (e Envelope) point() *x25519.Key { return (*x25519.Key)(e[pointAt:]) }

func (e Envelope) commitment(seat int) *record.Digest {
	return (*record.Digest)(e[commitmentsAt+seat*sha256.Size:])
}

func (e Envelope) wrapped(seat int, size roster.Size) *Share {
	if !e.hasCommitments() {
		return (*Share)(e[rootEnd:])
	}
	return (*Share)(e[wrappedAt(size)+seat*ShareSize:])
}

func (e Envelope) body(size roster.Size) []byte { return e[e.bodyAt(size):] }

// BodyLength returns the length of the record in e, with its padding.
func (e Envelope) BodyLength(size roster.Size) int { return len(e.body(size)) }

// Check reports whether e is an envelope that a claimant may hand to a registry of so many seats.
func (e Envelope) Check(size roster.Size) error {
	if !e.hasCommitments() {
		return fmt.Errorf("%w: a claimant's envelope does not begin with %d", codec.ErrMalformed, e.form())
	}
	return e.CheckAnyForm(size)
}

// CheckAnyForm is Check for an envelope that comes from an operator, who may have cut it.
func (e Envelope) CheckAnyForm(size roster.Size) error {
	if e.form() > bare+deepest || e.form() != flat && (e.seats() != size || size > roster.MaxSeats) {
		return fmt.Errorf("%w: an envelope for %d seats does not begin with %x", codec.ErrMalformed, size, e[:2])
	}
	if least, most := e.bodyAt(size)+lengthSize, e.bodyAt(size)+MaxEnvelope-bodyAt(size); len(e) < least || len(e) > most {
		return fmt.Errorf("%w: an envelope for %d seats has %d to %d bytes, not %d", codec.ErrMalformed, size, least, most, len(e))
	}
	if e.Roster() == 0 || e.Roster() > codec.MaxUint64 {
		return fmt.Errorf("%w: the envelope names no version of the roster", codec.ErrMalformed)
	}
	return nil
}

// Digest covers every byte. A refusal names an envelope by it.
func (e Envelope) Digest() record.Digest { return hash("ark/envelope\x00", e) }

// Roster returns the version of the roster that e is sealed for, or 0 if e is too short to say.
func (e Envelope) Roster() uint64 {
	if len(e) < pointAt {
		return 0
	}
	if e.form() == flat {
		return binary.BigEndian.Uint64(e)
	}
	return binary.BigEndian.Uint64(e) << 16 >> 16
}

// length returns the length that e had when it was whole.
func (e Envelope) length() int {
	if e.hasCommitments() {
		return len(e)
	}
	return len(e) - e.bodyAt(e.seats()) + bodyAt(e.seats())
}

// Cost is what e takes of a lane. It is the same in every form.
func (e Envelope) Cost() int { return max(e.length(), SignatureCost) }

// leastLength is the length that an envelope must have to hold a claim. A lane cannot see how many signatures it is paying
// for, so a claim with several must be padded until its Cost covers them. Cost covers one at any length.
func leastLength(claim *record.Record) int {
	if len(claim.Shares) > 1 {
		return len(claim.Shares) * SignatureCost
	}
	return 0
}

// id returns the hash that ties an envelope's wrapped shares to its other bytes, its registry and its shard. The
// wrapping depends on it. Otherwise a liar could put a claimant's wrapped shares into another envelope or another
// shard, have that ordered first, and learn the key.
func (e Envelope) id(registry record.Digest, shard int, size roster.Size) record.Digest {
	if e.form() == flat {
		return hash(idPurpose, registry[:], []byte{byte(shard)}, e[:wrappedAt(size)], e.body(size))
	}
	identity := e.Identity()
	return hash(idPurpose, registry[:], []byte{byte(shard)}, identity[:])
}

// commit hashes a seat's share.
func (e Envelope) commit(seat int, share *Share) record.Digest {
	var m committed
	m.set(e, seat, share)
	return sha256.Sum256(m[:])
}

const (
	idPurpose       = "ark/envelope-id\x00"
	identityPurpose = "ark/envelope-identity\x00"
	commitPurpose   = "ark/envelope-share\x00"
	wrapPurpose     = "ark/envelope-wrap\x00"
)

// committed is the bytes of which a commitment is the hash. They include the claimant's point, so that one guess at a
// share cannot be tried against everybody's envelopes.
type committed [len(commitPurpose) + x25519.Size + 1 + ShareSize]byte

func (m *committed) set(e Envelope, seat int, share *Share) {
	const seatAt = len(commitPurpose) + x25519.Size
	copy(m[:len(commitPurpose)], commitPurpose)
	*(*x25519.Key)(m[len(commitPurpose):]), m[seatAt], *(*Share)(m[seatAt+1:]) = *e.point(), byte(seat), *share
}

// wrap encrypts a share with the secret that the claimant has in common with a seat. Applying it again decrypts the
// share.
func wrap(share *Share, secret *x25519.Key, id *record.Digest, seat int) (wrapped Share) {
	pad := hash(wrapPurpose, secret[:], id[:], []byte{byte(seat)})
	subtle.XORBytes(wrapped[:], share[:], pad[:ShareSize])
	return wrapped
}

// bodyCipher returns the stream that encrypts a body. Each envelope has its own key, so the counter can start at zero. The
// body needs no tag, because nobody can unwrap a share of an envelope whose body has been changed.
func bodyCipher(key record.Digest) cipher.Stream {
	block, _ := aes.NewCipher(key[:]) // any 32 bytes will do
	return cipher.NewCTR(block, zeroCounter[:])
}

func bodyKey(shares *codeword, size roster.Size) record.Digest {
	const purpose = "ark/envelope-key\x00" // Each opening makes this hash, which is quicker without the loop in hash.
	seed := append(make([]byte, 0, len(purpose)+len(shares)*ShareSize), purpose...)
	for _, share := range shares[:size.OneHonest()] {
		seed = append(seed, share[:]...)
	}
	return sha256.Sum256(seed)
}

var zeroCounter [aes.BlockSize]byte

func hash(purpose string, parts ...[]byte) (d record.Digest) {
	h := sha256.New()
	h.Write([]byte(purpose))
	for _, part := range parts {
		h.Write(part)
	}
	h.Sum(d[:0])
	return d
}
