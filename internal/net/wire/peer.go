package wire

import (
	"math"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/codec"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// Operators also send each other Rosters, Evidence and Checkpoint.

// A Channel is one of the connections on which an operator speaks to a peer. A lost packet stalls all that follows it on a
// connection, and so does a large message, so what is urgent and small travels apart from the rest.
type Channel int

const (
	Votes    Channel = iota // batches, pulses, and all that bears on membership
	Records                 // bundles, requests for them, notices and flags
	Errands                 // what is asked for or shown about one slot
	Drafts                  // checkpoints' lists, which can be megabytes
	Channels                // how many there are
)

func (c Channel) String() string { return [...]string{"votes", "records", "errands", "drafts"}[c] }

// ChannelOf returns the channel on which a message travels.
func ChannelOf(m Message) Channel {
	switch m := m.(type) {
	case *Notices, *Pledges, *Bundle, *WantBundle:
		return Records
	case *Dossier:
		if m.Draft != nil {
			return Drafts
		}
		return Errands
	case *Want, *Checkpoint:
		return Errands
	}
	return Votes
}

// A ShortNotice is the first half of a notice, which is all that operators keep of it.
type ShortNotice [16]byte

// Shorten returns the first half of a notice.
func Shorten(notice record.Digest) ShortNotice { return ShortNotice(notice[:]) }

// A Flag says that a claim of some name has been revealed. It is the start of the name's hash.
type Flag [8]byte

func (f *Flag) Code(c *codec.Codec) { c.Fixed(f[:]) }

// FlagOf returns the flag of a claim's name.
func FlagOf(claim *record.Record) Flag {
	name := claim.Slot().Name
	return Flag(name[:])
}

// MaxNotices bounds each list of a Notices.
const MaxNotices = 4096

// Notices passes on the notices that a seat's clients have given it, and flags the names that they have revealed to it.
type Notices struct {
	Notices []ShortNotice
	Flags   []Flag
}

func (m *Notices) Code(c *codec.Codec) {
	codec.List(c, &m.Notices, MaxNotices, func(n *ShortNotice, c *codec.Codec) { c.Fixed(n[:]) })
	codec.List(c, &m.Flags, MaxNotices, (*Flag).Code)
}

// Pledges shows claims that a seat has been given but has had to hold up, so that its peers keep later rivals waiting. The claims
// are not checked, and open no slot.
type Pledges struct{ Claims []*record.Record }

func (m *Pledges) Code(c *codec.Codec) { codec.Pointers(c, &m.Claims, cert.MaxBundle) }

// MaxBundleBytes bounds the records of a bundle, together. There is room for the largest record that can be.
const MaxBundleBytes = 2 * record.MaxSize

// A Bundle goes from its signer to every other operator, or from anyone to one who asks for it.
type Bundle struct {
	*cert.Bundle
	// Number counts the bundles that a seat has sent since it started, so that its peers can answer them. It is 0 in a copy.
	Number uint64
}

func (m *Bundle) Code(c *codec.Codec) {
	codec.Pointer(&m.Bundle, c)
	c.Uint64(&m.Number)
}

// WantBundle asks an operator for a bundle that it has named in a run.
type WantBundle struct {
	Root record.Digest
	// Unless holds the seats whose lanes are shut at the sender. A bundle that one of them signed would only be dropped.
	Unless roster.Set
}

func (m *WantBundle) Code(c *codec.Codec) {
	m.Root.Code(c)
	codec.Uint(c, &m.Unless, math.MaxUint16)
}

// A Batch goes from its signer to every other operator.
type Batch struct {
	*cert.Batch
	// Answered is the Number of the last of the receiver's bundles whose records the sender has dealt with.
	Answered uint64
}

func (m *Batch) Code(c *codec.Codec) {
	codec.Pointer(&m.Batch, c)
	c.Uint64(&m.Answered)
}

// A Sighting stands for a header that the sender has seen, in a sixth of its bytes. It proves nothing.
type Sighting struct {
	Seat                int
	Incarnation, Number uint64
	Mark                [16]byte // the first half of the hash of what was signed
}

func (s *Sighting) Code(c *codec.Codec) {
	codec.Uint(c, &s.Seat, roster.MaxSeats-1)
	c.Uint64(&s.Incarnation)
	c.Uint64(&s.Number)
	c.Fixed(s.Mark[:])
}

// MaxSightings bounds those of one seat's headers in a Pulse. An honest seat takes over a second to sign so many.
const MaxSightings = 128

// A Pulse is the heartbeat that goes to every peer several times a second. Its headers tell a restarted operator whether its
// disk is current, and its sightings expose an operator that shows different batches to different peers.
type Pulse struct {
	Remembers bool // the sender has not lost its memory, as far as it knows
	Live      bool // it takes part; until then it ignores batches
	Roster    uint64
	// Open is the oldest roster that the sender has not closed, and Unsettled the oldest in which it has business that
	// Checkpoint does not settle, or 0 if it cannot tell. Package membership explains both.
	Open, Unsettled uint64
	Checkpoint      uint64
	Headers         []*cert.Header // the newest that the sender has seen of each operator, and any that belie the receiver's sightings
	Answered        uint64         // as in a Batch
	Sightings       []Sighting     // of the headers that were new to the sender since its last Pulse
}

func (m *Pulse) Code(c *codec.Codec) {
	c.Bool(&m.Remembers)
	c.Bool(&m.Live)
	c.Uint64(&m.Roster)
	c.Uint64(&m.Open)
	c.Uint64(&m.Unsettled)
	c.Uint64(&m.Checkpoint)
	codec.Pointers(c, &m.Headers, 2*roster.MaxSeats)
	c.Uint64(&m.Answered)
	codec.List(c, &m.Sightings, MaxSightings*roster.MaxSeats, (*Sighting).Code)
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
	Slot       record.Slot
	Records    []*record.Record
	Draft      *Draft
	Credential *cert.Signed // a round-0 vote, which makes its record the sender's favourite
	Quorum     *cert.Quorum // a proof, or the certificate
}

func (m *Dossier) Code(c *codec.Codec) {
	m.Slot.Code(c)
	codec.Pointers(c, &m.Records, 2)
	codec.Optional(&m.Draft, c)
	codec.Optional(&m.Credential, c)
	codec.Optional(&m.Quorum, c)
}

// Size is about how many bytes the dossier's contents take.
func (m *Dossier) Size() (bytes int) {
	const member, listed = 400, 34
	for _, r := range m.Records {
		bytes += len(r.Bytes())
	}
	if m.Draft != nil {
		bytes += member + listed*len(m.Draft.Slots)
	}
	if m.Credential != nil {
		bytes += member
	}
	if m.Quorum != nil {
		bytes += member * len(m.Quorum.Members)
	}
	return bytes
}

// Want requests a Dossier. With a Digest it asks for that body, and without one for any two valid records. If the slot is
// decided otherwise, the reply has the certificate and the winner instead. For a checkpoint that is already in the peer's
// ledger, it is the peer's newest Checkpoint.
type Want struct {
	Slot   record.Slot
	Digest record.Digest
	// OnlyOutcome asks for nothing unless the slot is decided.
	OnlyOutcome bool
}

func (m *Want) Code(c *codec.Codec) {
	m.Slot.Code(c)
	m.Digest.Code(c)
	c.Bool(&m.OnlyOutcome)
}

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
