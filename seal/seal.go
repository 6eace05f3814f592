// Package seal hides a claim until its place in the log is fixed.
package seal

import (
	"errors"

	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// ShareSize is the length of a Share.
const ShareSize = 16

// SignatureCost is the least that a write costs its lane for each signature.
const SignatureCost = 1000

// MaxEnvelope bounds an envelope.
const MaxEnvelope = 8 * SignatureCost

// ErrVoid means that an envelope holds no claim.
var ErrVoid = errors.New("the envelope is void")

// An Envelope is a sealed claim, as it travels.
type Envelope []byte

// Check reports whether e has the form of an envelope for so many seats. The other methods may be given only one that has.
func (e Envelope) Check(size roster.Size) error { panic("unwritten") }

// Digest covers every byte. It may be called on any bytes.
func (e Envelope) Digest() record.Digest { panic("unwritten") }

// Roster returns the version of the roster that e is sealed for.
func (e Envelope) Roster() uint64 { panic("unwritten") }

// Cost is what e takes of a lane.
func (e Envelope) Cost() int { return max(len(e), SignatureCost) }

// A Sealer seals claims for one roster. It is safe for concurrent use.
type Sealer struct{}

// NewSealer draws a point, and works out what it shares with each operator.
func NewSealer(registry record.Digest, r *roster.Roster) *Sealer { panic("unwritten") }

// Seal returns a new envelope each time.
func (s *Sealer) Seal(claim *record.Record) Envelope { panic("unwritten") }

// A Share is one operator's part of an envelope's key.
type Share [ShareSize]byte

// An Opener is one operator's means of opening the envelopes of one shard and roster. It is safe for concurrent use.
type Opener struct{}

// NewOpener returns the Opener of the operator in a seat.
func NewOpener(registry record.Digest, r *roster.Roster, shard, seat int, key record.PrivateKey) *Opener {
	panic("unwritten")
}

// Share unwraps the operator's share, and reports whether it is good. A bad one is returned as zeros.
func (o *Opener) Share(e Envelope) (_ Share, good bool) { panic("unwritten") }

// An Opening gathers the shares of one envelope.
type Opening struct{}

// Begin starts to open an envelope.
func (o *Opener) Begin(e Envelope) Opening { panic("unwritten") }

// Offer takes a seat's share if it is good and still needed, and reports whether the opening now has enough.
func (g *Opening) Offer(seat int, share Share) (enough bool) { panic("unwritten") }

// Open returns the claims of openings that all have enough shares, with nil for each envelope that is void. It does not check
// the owners' signatures.
func (o *Opener) Open(all []Opening) []*record.Record { panic("unwritten") }
