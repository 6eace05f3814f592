package wire

import (
	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
)

// Halted is what an operator says that has halted for a rescue, on every new connection and in reply to all but a HandIn.
type Halted struct{}

func (*Halted) Code(*codec.Codec) {}

// MaxHandIn bounds the certificates of a HandIn.
const MaxHandIn = 64

// HandIn gives an operator an owner's certificates. One that has halted puts them into its survey. One that runs saves a record with
// its certificate, if a rescue of protocol 4 or earlier has frozen its slot and nine operators are handed it in one epoch.
type HandIn struct{ Certificates []*cert.Certified }

func (m *HandIn) Code(c *codec.Codec) { codec.Pointers(c, &m.Certificates, MaxHandIn) }

// HandedIn says that an operator has dealt with a HandIn.
type HandedIn struct{}

func (*HandedIn) Code(*codec.Codec) {}
