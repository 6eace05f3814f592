package wire

import (
	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
)

// Halted says that the operator has halted for a rescue. It is sent on every new connection, and in reply to every
// request but a HandIn.
type Halted struct{}

func (*Halted) Code(*codec.Codec) {}

// MaxHandIn bounds the certificates of a HandIn.
const MaxHandIn = 64

// HandIn gives an operator some of an owner's certificates, so that a rescue does not lose those writes. An operator
// that has halted puts them into its survey.
//
// A running operator uses them only for a slot that a rescue of protocol 4 or earlier has frozen. The record is saved
// if nine operators are handed it in one epoch.
type HandIn struct{ Certificates []*cert.Certified }

func (m *HandIn) Code(c *codec.Codec) { codec.Pointers(c, &m.Certificates, MaxHandIn) }

// HandedIn says that an operator has dealt with a HandIn. One that has halted has synced the certificates by then.
type HandedIn struct{}

func (*HandedIn) Code(*codec.Codec) {}
