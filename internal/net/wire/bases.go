package wire

import (
	"math"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/record"
)

// GetBases asks a server which bases it offers to a newcomer.
type GetBases struct{ ID uint64 }

func (m *GetBases) Code(c *codec.Codec) { c.Uint64(&m.ID) }

// Bases replies to GetBases. By offering any, a server says that it holds every page of the log.
type Bases struct {
	ID      uint64
	Offered []Base
}

func (m *Bases) Code(c *codec.Codec) {
	c.Uint64(&m.ID)
	codec.List(c, &m.Offered, 2, (*Base).Code)
}

// A Base describes a snapshot of the ledger: the rows that were still needed after some page, its cut. Those rows are
// in pages of their own, which GetPages fetches. A base follows from the ledger alone, so it is the same at every
// honest operator.
type Base struct {
	Cut     uint64        // how many of the log's pages it stands in for
	CutRoot record.Digest // their root
	End     int64         // the bytes in them
	Waste   int64         // how many of those it leaves out, which decides where the next base is cut

	RowPages uint64        // how many of its own pages hold rows; the rest are its guide
	Pages    uint64        // of both kinds
	Root     record.Digest // of those
}

func (b *Base) Code(c *codec.Codec) {
	size := func(bytes *int64) {
		value := uint64(*bytes)
		if codec.Uint(c, &value, math.MaxInt64>>1); c.Reading() {
			*bytes = int64(value)
		}
	}
	c.Uint64(&b.Cut)
	b.CutRoot.Code(c)
	size(&b.End)
	size(&b.Waste)
	c.Uint64(&b.RowPages)
	c.Uint64(&b.Pages)
	b.Root.Code(c)
}
