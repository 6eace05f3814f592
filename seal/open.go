package seal

import (
	"encoding/binary"
	"hash/maphash"
	"sync/atomic"

	"github.com/cloudflare/circl/dh/x25519"

	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// An Opener is one operator's means of opening the envelopes of one shard and roster. It is safe for concurrent use.
type Opener struct {
	registry    record.Digest
	roster      *roster.Roster
	shard, seat int
	secrets     secretCache
}

// NewOpener returns the Opener of the operator in a seat.
func NewOpener(registry record.Digest, r *roster.Roster, shard, seat int, key record.PrivateKey) *Opener {
	o := &Opener{registry: registry, roster: r, shard: shard, seat: seat}
	o.secrets.private, o.secrets.seed = x25519.Key(roster.SealingSecret(key).Bytes()), maphash.MakeSeed()
	return o
}

// Share unwraps the operator's share, and reports whether it is good. A bad one is returned as zeros, since its bytes would
// give away the pad that hides the true share in another copy of the envelope. A malformed envelope has no good share.
func (o *Opener) Share(e Envelope) (_ Share, good bool) {
	if e.Check(o.roster.Size()) != nil || e.Roster() != o.roster.Version() {
		return Share{}, false
	}
	secret, ok := o.secrets.sharedWith(e.point())
	if !ok {
		return Share{}, false
	}
	id := e.id(o.registry, o.shard, o.roster.Size())
	share := wrap(e.wrapped(o.seat, o.roster.Size()), secret, &id, o.seat)
	if !e.commitsTo(o.seat, &share) {
		return Share{}, false
	}
	return share, true
}

// An Opening gathers the shares of one envelope.
type Opening struct {
	envelope Envelope
	size     roster.Size
	held     roster.Set
	shares   codeword
}

// Begin starts to open an envelope. It must be one that passes Check, as it does if any honest operator has a good share of it.
func (o *Opener) Begin(e Envelope) Opening { return Opening{envelope: e, size: o.roster.Size()} }

// Offer takes a seat's share if it is good and still needed, and reports whether the opening now has enough.
func (g *Opening) Offer(seat int, share Share) (enough bool) {
	if !g.enough() && 0 <= seat && seat < int(g.size) && !g.held.Has(seat) && g.envelope.commitsTo(seat, &share) {
		g.held, g.shares[seat] = g.held.With(seat), share
	}
	return g.enough()
}

func (g *Opening) enough() bool { return g.held.Len() == g.size.OneHonest() }

// Open returns the claims of openings that all have enough shares, with nil for each envelope that is void. The result does
// not depend on which shares were offered.
//
// It does not check the owners' signatures. Nor can it know whether a record above version 1 follows a release, as a claim must.
func (o *Opener) Open(all []Opening) []*record.Record {
	claims := make([]*record.Record, len(all))
	for i := range all {
		if claim := all[i].read(); claim != nil && o.admits(claim, all[i].envelope) {
			claims[i] = claim
		}
	}
	return claims
}

// read returns the record in the envelope, or nil if there is none.
func (g *Opening) read() *record.Record {
	if !g.enough() {
		panic("seal: Open was given an envelope with too few shares") // calling it void would set this operator apart from the rest
	}
	// A claimant could commit to shares that are no codeword, so that operators who used different ones found different
	// keys. Checking all the commitments makes such an envelope void for everybody.
	shares := g.shares
	shares.extend(g.held, g.size)
	for seat := range (g.size.All() &^ g.held).Seats() {
		if !g.envelope.commitsTo(seat, &shares[seat]) {
			return nil
		}
	}
	body := make([]byte, len(g.envelope.body(g.size)))
	bodyCipher(&shares, g.size).XORKeyStream(body, g.envelope.body(g.size))
	length, rest := int(binary.BigEndian.Uint16(body)), body[lengthSize:]
	if length > len(rest) {
		return nil
	}
	claim, _ := record.Parse(rest[:length:length])
	return claim
}

// admits reports whether a well-formed record may be claimed through e in this shard.
func (o *Opener) admits(claim *record.Record, e Envelope) bool {
	return claim.Name != record.RosterName && !claim.Owner.IsNobody() &&
		claim.Slot().Name.Shard(o.roster.Shards()) == o.shard && len(e) >= leastLength(claim)
}

// A secretCache remembers what an operator shares with the points that it has seen lately, because the key exchange costs
// many times more than the rest of unwrapping a share.
//
// Each point has one slot, and takes it from whatever was there. So there are no locks, and the cache never holds more than
// 4.5 MiB. The slot is chosen by a hash with a secret seed, so that nobody can aim at another claimant's.
type secretCache struct {
	private x25519.Key
	seed    maphash.Seed
	slots   [1 << 16]atomic.Pointer[sharedSecret]
}

type sharedSecret struct{ point, secret x25519.Key }

// sharedWith fails for a point of small order, whose secret everybody knows.
func (c *secretCache) sharedWith(point *x25519.Key) (_ *x25519.Key, ok bool) {
	slot := &c.slots[maphash.Bytes(c.seed, point[:])%uint64(len(c.slots))]
	if known := slot.Load(); known != nil && known.point == *point {
		return &known.secret, true
	}
	fresh := &sharedSecret{point: *point}
	if !x25519.Shared(&fresh.secret, &c.private, point) {
		return nil, false
	}
	slot.Store(fresh)
	return &fresh.secret, true
}
