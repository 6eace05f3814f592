package wire

import "github.com/ark-registry/ark/internal/codec"

// Trial asks an operator to give this connection over to measuring the link, in one direction. The operator refuses, or sends
// the same message back. One end then sends Padding until either hangs up.
type Trial struct {
	Download bool // the padding is to come from the operator that was asked
}

func (m *Trial) Code(c *codec.Codec) { c.Bool(&m.Download) }

// Arrived confirms one Padding of a trial.
type Arrived struct{}

func (m *Arrived) Code(*codec.Codec) {}
