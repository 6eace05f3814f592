// Package seal hides a claim until its place in the log is fixed.
//
// If operators could read a claim when it arrived, a lying one could claim the name first. So a claimant encrypts its
// record, and splits the key into one share for each operator. Any f+1 shares give the key, and the f operators that may
// lie learn nothing from theirs. Honest operators publish their shares only once the log has ordered the envelope.
//
// A claimant uses a [Sealer], and an operator an [Opener]. The bytes are specified under "Sealing" in docs/protocol.md.
package seal

import (
	"crypto/rand"
	"encoding/binary"
	"io"

	"github.com/cloudflare/circl/dh/x25519"

	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

const (
	// longestName is a label of 63 characters and its suffix. Every claim is padded as if it had such a name.
	longestName = 63 + len(record.Suffix)
	// bodyStep is the multiple to which a body is padded, which blurs the length of the claim's data.
	bodyStep = 32
)

// A Sealer seals claims for one roster. It is safe for concurrent use.
//
// All envelopes of a Sealer carry the same point, which spares it and every operator a key exchange for each claim. It also
// shows that they have one sender. A claimant who minds that can make a Sealer for each claim.
type Sealer struct {
	registry record.Digest
	roster   *roster.Roster
	random   io.Reader
	point    x25519.Key
	secrets  []x25519.Key // what the point shares with each seat
}

// NewSealer draws a point, and works out what it shares with each operator.
func NewSealer(registry record.Digest, r *roster.Roster) *Sealer {
	return NewSealerWithRand(registry, r, rand.Reader)
}

// NewSealerWithRand is NewSealer for simulations and test vectors, which must be repeatable. Whoever can predict random
// can read the claims. The Sealer reads 32 bytes now and f+1 shares for each envelope, and panics if a read fails. It is
// safe for concurrent use only if random is.
func NewSealerWithRand(registry record.Digest, r *roster.Roster, random io.Reader) *Sealer {
	s := &Sealer{registry: registry, roster: r, random: random, secrets: make([]x25519.Key, r.Size())}
	private := x25519.Key(s.draw(x25519.Size))
	x25519.KeyGen(&s.point, &private)
	for seat, o := range r.Operators {
		if !x25519.Shared(&s.secrets[seat], &private, (*x25519.Key)(&o.SealingKey)) {
			panic("seal: a sealing key has small order, which roster.Parse does not allow")
		}
	}
	return s
}

// Seal returns a new envelope each time. It does not judge the claim: operators do that once they have opened it.
func (s *Sealer) Seal(claim *record.Record) Envelope {
	shard := claim.Slot().Name.Shard(s.roster.Shards())
	return s.enclose(shard, s.drawShares(), paddedBody(claim, s.roster.Size()))
}

func (s *Sealer) draw(n int) []byte {
	b := make([]byte, n)
	if _, err := io.ReadFull(s.random, b); err != nil {
		panic("seal: no randomness: " + err.Error())
	}
	return b
}

// drawShares chooses the first f+1 shares at random, and works out the others from them.
func (s *Sealer) drawShares() *codeword {
	size, shares := s.roster.Size(), new(codeword)
	drawn := s.draw(size.OneHonest() * ShareSize)
	var known roster.Set
	for seat := range size.OneHonest() {
		shares[seat], known = Share(drawn[seat*ShareSize:]), known.With(seat)
	}
	shares.extend(known, size)
	return shares
}

// paddedBody returns the body before encryption. Its length does not depend on the claim's name.
func paddedBody(claim *record.Record, size roster.Size) []byte {
	raw := claim.Bytes()
	length := lengthSize + len(raw) - len(claim.Name) + longestName
	length = (length + bodyStep - 1) / bodyStep * bodyStep
	body := make([]byte, max(length, leastLength(claim)-bodyAt(size)))
	binary.BigEndian.PutUint16(body, uint16(len(raw)))
	copy(body[lengthSize:], raw)
	return body
}

// enclose encrypts a body under the key that the shares make, and wraps each share for its seat.
func (s *Sealer) enclose(shard int, shares *codeword, body []byte) Envelope {
	size := s.roster.Size()
	e := make(Envelope, bodyAt(size)+len(body))
	binary.BigEndian.PutUint64(e, s.roster.Version())
	e[0], e[1] = whole, byte(size)
	copy(e[pointAt:], s.point[:])
	for seat := range int(size) {
		*e.commitment(seat) = e.commit(seat, &shares[seat])
	}
	bodyCipher(bodyKey(shares, size)).XORKeyStream(e.body(size), body)
	id := e.id(s.registry, shard, size)
	for seat := range int(size) {
		*e.wrapped(seat, size) = wrap(&shares[seat], &s.secrets[seat], &id, seat)
	}
	return e
}
