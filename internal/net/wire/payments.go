package wire

import "github.com/ark-registry/ark/internal/codec"

// MaxPayments is how many of each seat's payments an operator remembers. A seat takes over ten seconds to send so many bundles.
const MaxPayments = 512

// WantPayments asks a peer for which of the sender's bundles the log has charged the sender's allowance.
type WantPayments struct{}

func (m *WantPayments) Code(*codec.Codec) {}

// Payments replies to WantPayments.
type Payments struct {
	Bundles [][8]byte // how their IDs begin, oldest first
}

func (m *Payments) Code(c *codec.Codec) {
	codec.List(c, &m.Bundles, MaxPayments, func(id *[8]byte, c *codec.Codec) { c.Fixed(id[:]) })
}
