// Package misdeal plays a claimant that cheats. Every operator finds its own share of such a claimant's envelope good,
// but the shares do not fit together. The envelope is void, and it costs the operators a round of proofs to find that
// out.
package misdeal

import (
	"bytes"
	"crypto/sha256"
	"crypto/subtle"
	"io"
	"slices"

	"github.com/cloudflare/circl/dh/x25519"

	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

// A Sealer seals honestly or not, as it is asked. Anyone can read its claims.
type Sealer struct {
	*seal.Sealer
	registry record.Digest
	shards   int
	secrets  []x25519.Key
}

// NewSealer returns a Sealer that draws its shares from random.
func NewSealer(registry record.Digest, r *roster.Roster, random io.Reader) *Sealer {
	private := x25519.Key(registry)
	s := &Sealer{seal.NewSealerWithRand(registry, r, io.MultiReader(bytes.NewReader(private[:]), random)), registry, r.Shards(), make([]x25519.Key, r.Size())}
	for seat, o := range r.Operators {
		x25519.Shared(&s.secrets[seat], &private, (*x25519.Key)(&o.SealingKey))
	}
	s.Seal(r.Record) // This takes the reader past the private key, after which it is as safe for concurrent use as random is.
	return s
}

// Misdeal seals a claim, changes the last seat's share, and wraps all the shares again.
func (s *Sealer) Misdeal(claim *record.Record) seal.Envelope {
	const pointAt, commitmentsAt = 8, 40
	e, last := s.Seal(claim), len(s.secrets)-1
	shares := e[commitmentsAt+len(s.secrets)*sha256.Size:]
	wrap := func() {
		identity := e.Identity()
		id := hash("ark/envelope-id", s.registry[:], []byte{byte(claim.Slot().Name.Shard(s.shards))}, identity[:])
		for seat, secret := range s.secrets {
			share := shares[seat*seal.ShareSize:][:seal.ShareSize]
			subtle.XORBytes(share, share, hash("ark/envelope-wrap", secret[:], id, []byte{byte(seat)}))
		}
	}
	wrap() // which is its own inverse
	share := shares[last*seal.ShareSize:][:seal.ShareSize]
	share[0] ^= 1
	copy(e[commitmentsAt+last*sha256.Size:], hash("ark/envelope-share", e[pointAt:commitmentsAt], []byte{byte(last)}, share))
	wrap()
	return e
}

func hash(purpose string, parts ...[]byte) []byte {
	sum := sha256.Sum256(append([]byte(purpose+"\x00"), slices.Concat(parts...)...))
	return sum[:]
}
