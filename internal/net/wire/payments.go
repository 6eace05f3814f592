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
	Repeats []Repeats // for those that have any
}

// Repeats are the envelopes of a paid bundle that the log had taken from another seat before.
type Repeats struct {
	Bundle [8]byte
	Items  Selection
}

func (m *Payments) Code(c *codec.Codec) {
	m.CodeBundles(c)
	m.CodeRepeats(c)
}

// CodeRepeats is the second part of the layout.
func (m *Payments) CodeRepeats(c *codec.Codec) {
	codec.List(c, &m.Repeats, MaxPayments, func(r *Repeats, c *codec.Codec) {
		c.Fixed(r.Bundle[:])
		r.Items.CodeFor(c, MaxBundle)
	})
}

// CodeBundles is the first.
func (m *Payments) CodeBundles(c *codec.Codec) {
	codec.List(c, &m.Bundles, MaxPayments, func(id *[8]byte, c *codec.Codec) { c.Fixed(id[:]) })
}
