package wire

import (
	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// Operators also send each other Rosters, Evidence and Checkpoint.

// A Batch goes from its signer to every other operator.
type Batch struct{ *cert.Batch }

func (m *Batch) Code(c *codec.Codec) { codec.Pointer(&m.Batch, c) }

const (
	// ShedAll is the whole, for Pulse.Shed.
	ShedAll = 1024
	// MaxGossip bounds Pulse.Headers.
	MaxGossip = 128
)

// A Pulse goes to every peer several times a second. Its headers tell a restarted operator whether its disk is current,
// and expose an operator that shows different batches to different peers.
type Pulse struct {
	Remembers bool // the sender has not lost its memory, as far as it knows
	Live      bool // it takes part; until then it ignores batches
	Roster    uint64
	// Open is the oldest roster that the sender has not closed, and Unsettled the oldest in which it has business that
	// Checkpoint does not settle, or 0 if it cannot tell. Package membership explains both.
	Open, Unsettled uint64
	Checkpoint      uint64
	Headers         []*cert.Header // the newest that the sender has seen of each operator, and maybe some before
	// Stamps holds, by seat, the sender's own clock in milliseconds and the last stamp that it has had from each peer. From
	// that echo a peer can tell how far behind the sender is with its messages.
	Stamps []uint64
	Shed   int // the share of new writes that the sender would turn away, out of ShedAll
}

func (m *Pulse) Code(c *codec.Codec) {
	c.Bool(&m.Remembers)
	c.Bool(&m.Live)
	c.Uint64(&m.Roster)
	c.Uint64(&m.Open)
	c.Uint64(&m.Unsettled)
	c.Uint64(&m.Checkpoint)
	codec.Pointers(c, &m.Headers, MaxGossip)
	codec.List(c, &m.Stamps, roster.MaxSeats, func(stamp *uint64, c *codec.Codec) { c.Uint64(stamp) })
	codec.Uint(c, &m.Shed, ShedAll)
}

// MaxListed bounds the slots that one checkpoint adds, and so the time to check it. A backlog takes several.
const MaxListed = 1 << 16

// A Draft is a proposed checkpoint, with the slots that it adds.
type Draft struct {
	Checkpoint cert.Checkpoint
	Slots      []record.Slot
}

func (d *Draft) Code(c *codec.Codec) {
	d.Checkpoint.Code(c)
	codec.List(c, &d.Slots, MaxListed, (*record.Slot).Code)
}

// A Dossier passes on part of what the sender knows about one slot.
type Dossier struct {
	Slot    record.Slot
	Records []*record.Record
	Draft   *Draft
	Entries []cert.Signed  // the sender's own
	Quorums []*cert.Quorum // a proof, or the certificate
	Grounds []cert.Signed  // round-0 votes that make the sender's proposal eligible
}

func (m *Dossier) Code(c *codec.Codec) {
	m.Slot.Code(c)
	codec.Pointers(c, &m.Records, 4)
	codec.Optional(&m.Draft, c)
	codec.List(c, &m.Entries, 8, (*cert.Signed).Code)
	codec.Pointers(c, &m.Quorums, 2)
	codec.List(c, &m.Grounds, roster.MaxSeats, (*cert.Signed).Code)
}

// Want requests a Dossier with the body that has Digest, or if the slot is decided otherwise, its certificate. For a
// checkpoint that is already in the peer's ledger, the reply is its newest Checkpoint.
type Want struct {
	Slot   record.Slot
	Digest record.Digest
}

func (m *Want) Code(c *codec.Codec) { m.Slot.Code(c); m.Digest.Code(c) }

// Rejoin announces the new incarnation of an operator that has lost its memory.
type Rejoin struct{ Header *cert.Header }

func (m *Rejoin) Code(c *codec.Codec) { codec.Pointer(&m.Header, c) }

// Cleared replies to Rejoin, once every slot that the sender had voted in before it stored that incarnation is in Checkpoint.
type Cleared struct {
	Incarnation uint64
	Checkpoint  *cert.CertifiedCheckpoint
	Headers     []*cert.Header // as in a Pulse
}

func (m *Cleared) Code(c *codec.Codec) {
	c.Uint64(&m.Incarnation)
	codec.Pointer(&m.Checkpoint, c)
	codec.Pointers(c, &m.Headers, roster.MaxSeats)
}
