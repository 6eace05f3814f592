package wire

import (
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/seal"
)

// MaxPaths bounds the envelopes of one WantPaths, and of its reply.
const MaxPaths = 1 << 14

// WantPaths asks a peer to prove some of the Shares that it has sent for a block.
type WantPaths struct {
	Epoch, Height uint64
	Envelopes     []int // their places in the column
}

func (m *WantPaths) Code(c *codec.Codec) {
	c.Uint64(&m.Epoch)
	c.Uint64(&m.Height)
	codec.List(c, &m.Envelopes, MaxPaths, func(place *int, c *codec.Codec) { c.Int(place) })
}

// Paths replies to WantPaths.
type Paths struct {
	Epoch, Height uint64
	Shares        []ProvenShare
}

// A ProvenShare is the sender's share of one envelope, with the path from its commitment to the envelope's root.
type ProvenShare struct {
	Envelope int
	Share    seal.Share
	Path     seal.Path
}

func (m *Paths) Code(c *codec.Codec) {
	const deepest = 4
	c.Uint64(&m.Epoch)
	c.Uint64(&m.Height)
	codec.List(c, &m.Shares, MaxPaths, func(s *ProvenShare, c *codec.Codec) {
		c.Int(&s.Envelope)
		c.Fixed(s.Share[:])
		codec.List(c, (*[]record.Digest)(&s.Path), deepest, (*record.Digest).Code)
	})
}
