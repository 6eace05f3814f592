package seal

import (
	"crypto/sha3"
	"encoding/binary"
	"io"

	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// NewRepeatableSealer is NewSealer for a claimant who may have to send a claim again after a restart. Seats know a repeat only by its
// envelope, and would enter and bill a new one. Sealers with one secret and one roster all make the same envelope of a record.
//
// Whoever has the secret can read the claims, so it must be random, and kept as the claims themselves are.
func NewRepeatableSealer(registry record.Digest, r *roster.Roster, secret [32]byte) *Sealer {
	// Each roster gets other shares. Otherwise a retired key would give liars one more share of an envelope that is sealed anew.
	seed := append(record.Tagged("ark/repeatable-seal/1", registry, len(secret)), secret[:]...)
	seed = binary.BigEndian.AppendUint64(seed, r.Version())
	for _, o := range r.Operators {
		seed = append(seed, o.SealingKey[:]...)
	}
	streamFor := func(subject []byte) io.Reader {
		stream := sha3.NewSHAKE256()
		stream.Write(seed)
		stream.Write(subject)
		return stream
	}
	s := NewSealerWithRand(registry, r, streamFor(nil))
	s.randomFor = func(claim *record.Record) io.Reader { return streamFor(claim.Bytes()) }
	return s
}
