package wire

import (
	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
)

// Restore offers a seat a record that a rescue has frozen, with its certificate from before that rescue. The seat answers as it does to a
// Submit. Nine must have been shown the certificate, so a client sends this to every seat.
type Restore struct{ Certified *cert.Certified }

func (m *Restore) Code(c *codec.Codec) { codec.Pointer(&m.Certified, c) }
