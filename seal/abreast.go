package seal

import (
	"crypto/subtle"
	"slices"
	"sync"

	"github.com/cloudflare/circl/dh/x25519"

	"github.com/ark-registry/ark/internal/simd"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// abreast is how many openings are worked on together. Their hashes fill the lanes of a simd.Hasher, and stay in the processor's cache.
const abreast = 32

// A bench is the scratch memory for working on that many openings.
type bench struct {
	hasher  simd.Hasher
	decoder decoder
	hashes  [abreast][roster.MaxSeats]record.Digest
	trees   [abreast][]record.Digest
	fits    [abreast]bool

	unwrappings []unwrapping
	leaves      [abreast]record.Digest
}

var benches = sync.Pool{New: func() any { return new(bench) }}

func (b *bench) commit(into *record.Digest, e Envelope, seat int, share *Share) {
	(*committed)(b.hasher.Next(into, len(committed{}))).set(e, seat, share)
}

// An unwrapping is an envelope that passes Opener.mayHaveShare, with the place to put this operator's share.
type unwrapping struct {
	envelope Envelope
	identity *record.Digest
	secret   *x25519.Key
	share    *Share
}

// unwrap sets each share, or leaves it zeros if it is not good.
func (b *bench) unwrap(o *Opener, some []unwrapping) {
	const id, pad, commitment = 0, 1, 2
	size := o.roster.Size()
	for i, u := range some {
		if e := u.envelope; e.form() == flat {
			b.hashes[i][id] = e.id(o.registry, o.shard, size)
		} else {
			b.hasher.Add(&b.hashes[i][id], idPurpose, o.registry[:], []byte{byte(o.shard)}, u.identity[:])
		}
	}
	b.hasher.Flush()
	for i, u := range some {
		b.hasher.Add(&b.hashes[i][pad], wrapPurpose, u.secret[:], b.hashes[i][id][:], []byte{byte(o.seat)})
	}
	b.hasher.Flush()
	var slips [abreast]Envelope
	cut := 0
	for i, u := range some {
		e, into := u.envelope, &b.hashes[i][commitment]
		if !e.hasCommitments() {
			slips[cut], into = e, &b.leaves[cut]
			cut++
		}
		subtle.XORBytes(u.share[:], e.wrapped(o.seat, size)[:], b.hashes[i][pad][:ShareSize])
		b.commit(into, e, o.seat, u.share)
	}
	b.hasher.Climb(b.leaves[:cut], o.seat, int(size), func(i int) []byte { return slips[i][slipPathAt:] })
	roots := b.leaves[:cut]
	for i, u := range some {
		var proven bool
		if e := u.envelope; e.hasCommitments() {
			proven = b.hashes[i][commitment] == *e.commitment(o.seat)
		} else {
			proven, roots = roots[0] == e.root(), roots[1:]
		}
		if !proven || isZero(u.secret) { // Everybody knows the secret of a point of small order.
			*u.share = Share{}
		}
	}
}

func isZero(secret *x25519.Key) bool {
	return subtle.ConstantTimeCompare(secret[:], new(x25519.Key)[:]) == 1
}

// offer is Opening.Offer for each of some openings, which it overwrites in the list.
func (b *bench) offer(some []*Opening, seat int, column []byte) {
	share := func(i int) *Share { return (*Share)(column[i*ShareSize:]) }
	needs := func(g *Opening) bool { return g.state == gathering && 0 <= seat && seat < int(g.size) }
	for i, g := range some {
		if needs(g) && g.envelope.hasCommitments() {
			b.commit(&b.hashes[i][0], g.envelope, seat, share(i))
		}
	}
	b.hasher.Flush()
	ready := some[:0]
	for i, g := range some {
		if !needs(g) {
			continue
		}
		credible := *share(i) != Share{}
		if g.envelope.hasCommitments() {
			credible = b.hashes[i][0] == *g.envelope.commitment(seat)
		}
		if credible && g.hold(seat, *share(i)) {
			ready = append(ready, g)
		}
	}
	for i, fits := range b.fit(ready) {
		if g := ready[i]; g.envelope.hasCommitments() { // Each share was proven, so only the claimant can be to blame.
			g.conclude(fits, misdealt)
		} else {
			g.conclude(fits, inDoubt)
		}
	}
}

// fit works out the other shares of some openings that hold f+1, and reports for each whether its envelope commits to them all.
//
// A claimant could commit to shares that are no codeword, so that operators who used different ones found different keys. Checking
// all the commitments makes such an envelope void for everybody.
func (b *bench) fit(some []*Opening) []bool {
	trees := b.trees[:0]
	for i, g := range some {
		b.decoder.extend(&g.shares, g.held, g.size)
		for seat := range int(g.size) {
			b.commit(&b.hashes[i][seat], g.envelope, seat, &g.shares[seat])
		}
		if !g.envelope.hasCommitments() {
			trees = append(trees, b.hashes[i][:g.size])
		}
	}
	b.hasher.Roots(trees)
	var theirs [roster.MaxSeats]record.Digest
	for i, g := range some {
		if e := g.envelope; e.hasCommitments() {
			b.fits[i] = slices.Equal(b.hashes[i][:g.size], e.commitments(theirs[:0], g.size))
		} else {
			b.fits[i] = b.hashes[i][0] == e.root()
		}
	}
	return b.fits[:len(some)]
}
