package wire

import (
	"errors"
	"fmt"
	"math"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/seal"
)

// The messages of this file carry other messages from one operator to another, in pieces, copied or shortened. Package
// fec makes them and takes them apart, so the core never sees one.

const (
	// MaxParts bounds the parts into which a bundle is cut.
	MaxParts = 15
	// MaxBrief bounds the message in a Brief or a Spare.
	MaxBrief = 128 << 10

	maxClaimsBundle = 64 + MaxBundle*(len(Tag{})+2+seal.MaxEnvelope)
)

// A Piece is one of the equal parts of an encoded bundle of claims, or the XOR of them all. Any Parts of the pieces give the bundle.
type Piece struct {
	ID    uint64 // the same in all pieces of one bundle
	Size  int    // of the encoded bundle. The last part is filled up with zeros
	Parts int
	Index int // of the part, or Parts for the XOR
	Bytes []byte
}

func (m *Piece) Code(c *codec.Codec) {
	c.Uint64(&m.ID)
	codec.Uint(c, &m.Size, maxClaimsBundle)
	codec.Uint(c, &m.Parts, MaxParts)
	codec.Uint(c, &m.Index, m.Parts)
	if c.Bytes(&m.Bytes, maxClaimsBundle); m.Size == 0 || m.Parts == 0 || len(m.Bytes) != (m.Size+m.Parts-1)/m.Parts {
		c.Fail(errors.New("a piece is not an equal part of its bundle"))
	}
}

// A Spare is a second copy of an encoded Batch or Proposal, on another connection than the first.
type Spare struct{ Message []byte }

func (m *Spare) Code(c *codec.Codec) { c.Bytes(&m.Message, MaxBrief) }

// A Brief is a Batch, Reports or Proposal in which hashes that the connection has lately carried are replaced by
// references into a codec.Memo. On the way to a relay, it holds an Outcome instead.
type Brief struct {
	Type   uint8
	Fields []byte
}

func (m *Brief) Code(c *codec.Codec) {
	codec.Uint(c, &m.Type, math.MaxUint8)
	c.Bytes(&m.Fields, MaxBrief)
}

// FitsABrief reports whether a message may be sent to a peer as a Brief: it is a Batch, Reports or Proposal, and is
// sure to be within MaxBrief.
func FitsABrief(m Message) bool {
	const mostForAnEntry = 400 // or for an endorsement, or for a header
	switch m := m.(type) {
	case *Batch:
		return mostForAnEntry*(1+len(m.Entries)+len(m.FastPath)) <= MaxBrief
	case *Reports:
		return (&Block{Reports: m.Reports}).Size() <= MaxBrief/2
	case *Proposal:
		return len(m.Opening) == 0 && m.Block.Size() <= MaxBrief/2
	}
	return false
}

// IsShortOutcome reports whether a message may be sent to a relay as a Brief. It must be an Outcome, bare or in a
// Relay, that has one record and no rescue.
func IsShortOutcome(m Message) bool {
	if relay, is := m.(*Relay); is {
		m = relay.Message
	}
	outcome, _ := m.(*Outcome)
	return outcome != nil && outcome.Certified.Rescue == nil && len(outcome.Certified.Later) == 0
}

// NewBrief takes a message that FitsABrief or IsShortOutcome. After an error, the memo is of no more use.
func NewBrief(m Message, memo *codec.Memo) (*Brief, error) {
	fields, err := codec.AppendChecked(make([]byte, 0, 1024), memo.Of(m))
	return &Brief{typeOf(m), fields}, err
}

// Expand returns the message that the brief stands for, and fails unless fits accepts it. After an error, the memo is
// of no more use.
func (m *Brief) Expand(memo *codec.Memo, fits func(Message) bool) (Message, error) {
	whole := blank(m.Type)
	if whole == nil {
		return nil, errNoType
	}
	if err := codec.Decode(m.Fields, memo.Of(whole)); err != nil {
		return nil, err
	}
	if !fits(whole) {
		return nil, fmt.Errorf("%w: such a %T is never sent as a brief", codec.ErrMalformed, whole)
	}
	return whole, nil
}
