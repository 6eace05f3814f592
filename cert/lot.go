package cert

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/ark-registry/ark/record"
)

// A Lot is the random number that decides among the claims for one name that are opened together. It is a hash of their
// envelopes' keys, so nobody can know it until all of them have their places in the log. Its 36 bits are enough to make
// a guess useless, and few enough to fit into an entry's Round, so each winner's certificate states it.
type Lot uint64

const (
	lotBits  = 36
	listBits = 16 // the rest of the round, which says which of a block's lists it is
	hasLot   = 1 << (lotBits + listBits)
)

// NewLot returns the lot of a block that opens the envelopes with these keys.
func NewLot(block record.Digest, keys []record.Digest) Lot {
	h := sha256.New()
	h.Write([]byte("ark/lot\x00"))
	h.Write(block[:])
	for i := range keys {
		h.Write(keys[i][:])
	}
	return Lot(binary.BigEndian.Uint64(h.Sum(nil)) >> (64 - lotBits))
}

// Round returns the round of the first list of winners in a block with this lot.
func (l Lot) Round() uint64 { return hasLot | uint64(l)<<listBits }

// Rank returns a claim's place in the draw. The valid claim with the lowest wins.
func (l Lot) Rank(claim *record.Record) record.Digest {
	digest := claim.AsSigned().Digest()
	return sha256.Sum256(append(binary.BigEndian.AppendUint64(append(make([]byte, 0, 64), "ark/rank\x00"...), uint64(l)), digest[:]...))
}

// Lot returns the lot of the block in which a certificate's record has won, if the certificate states one.
func (q *Quorum) Lot() (_ Lot, stated bool) {
	if q == nil || q.Kind != KindWinners || q.Round < hasLot {
		return 0, false
	}
	return Lot((q.Round - hasLot) >> listBits), true
}
