package wire

import (
	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/record"
)

// Follow requests the server's newest Checkpoint, now and each time it changes.
type Follow struct{}

func (m *Follow) Code(*codec.Codec) {}

// Checkpoint announces a checkpoint whose pages the sender can serve.
type Checkpoint struct{ Certified *cert.CertifiedCheckpoint }

func (m *Checkpoint) Code(c *codec.Codec) { codec.Pointer(&m.Certified, c) }

// GetPages requests up to Count pages from First on, proven against the log as it was when it had Size pages. Unless
// Base is 0, the pages are those of the base with that cut.
type GetPages struct{ ID, First, Count, Size, Base uint64 }

// Unproven is a special value of GetPages.Size. It asks for raw bytes of the server's file of pages, from the byte
// First on, in pieces and with no proof.
const Unproven = 0

func (m *GetPages) Code(c *codec.Codec) {
	c.Uint64(&m.ID)
	c.Uint64(&m.First)
	c.Uint64(&m.Count)
	c.Uint64(&m.Size)
	c.Uint64(&m.Base)
}

// MaxPages bounds the pages in one reply.
const MaxPages = 4096

// Pages replies to GetPages with the first of the pages requested, or with none if the server's log is not that long.
// Proof is their Merkle range proof: the roots of the largest subtrees to either side of them, from left to right.
type Pages struct {
	ID    uint64
	Pages [][]byte
	Proof []record.Digest
}

func (m *Pages) Code(c *codec.Codec) {
	c.Uint64(&m.ID)
	codec.List(c, &m.Pages, MaxPages, func(page *[]byte, c *codec.Codec) { c.Bytes(page, 256<<10) })
	codec.List(c, &m.Proof, 128, (*record.Digest).Code)
}
