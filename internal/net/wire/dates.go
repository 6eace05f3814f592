package wire

import (
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/record"
)

// GetDates asks which pages of the ledger hold some versions of a name, from Slot's version downwards. That dates them,
// since a page begins with the date of all its records.
type GetDates struct {
	ID    uint64
	Slot  record.Slot
	Count int
}

func (m *GetDates) Code(c *codec.Codec) {
	c.Uint64(&m.ID)
	m.Slot.Code(c)
	codec.Uint(c, &m.Count, MaxHistory)
}

// Dates replies to GetDates with the number of each version's page, newest first. It has none if the server's
// checkpoint lacks the first. Only the pages themselves prove it.
type Dates struct {
	ID    uint64
	Pages []uint64
}

func (m *Dates) Code(c *codec.Codec) {
	c.Uint64(&m.ID)
	codec.List(c, &m.Pages, MaxHistory, func(page *uint64, c *codec.Codec) { c.Uint64(page) })
}
