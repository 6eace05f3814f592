package wire

import (
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/record"
)

// GetDates asks when the versions of a name were certified, from Slot's downwards.
type GetDates struct {
	ID   uint64
	Slot record.Slot
}

func (m *GetDates) Code(c *codec.Codec) { c.Uint64(&m.ID); m.Slot.Code(c) }

// Dates replies to GetDates, newest first, and leaves out the versions that are not in the server's checkpoint yet. Nothing proves it.
type Dates struct {
	ID    uint64
	Dates []Date
}

func (m *Dates) Code(c *codec.Codec) {
	c.Uint64(&m.ID)
	codec.List(c, &m.Dates, MaxHistory, (*Date).Code)
}

// A Date is the agreed time of the checkpoint that listed a version, in milliseconds since 1970, or 0 if that had none.
type Date struct {
	Version, Time uint64
	Released      bool // so the next version is a claim
}

// lastTime is the end of the year 9999, beyond which RFC 3339 has no spelling.
const lastTime = 253_402_300_799_999

func (d *Date) Code(c *codec.Codec) {
	c.Uint64(&d.Version)
	codec.Uint(c, &d.Time, lastTime)
	c.Bool(&d.Released)
}
