package wire

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// MaxSubmit bounds each list of a Submit, and the slots in a Watch.
const MaxSubmit = 1024

// WriteLife is how long a seat holds a write that it cannot answer. Then it sends a Refusal.
const WriteLife = 15 * time.Second

// Submit offers writes to a seat. For each, the seat sends an Outcome once the record's slot has a certified record, or a
// Refusal. Submitting again is harmless. The writes are left encoded, so that a bad one is refused alone.
type Submit struct {
	Envelopes [][]byte // sealed claims
	Updates   [][]byte // all other records
	// Hedge says that another seat was sent these writes first, and will probably answer. So unless this seat bundles a
	// write itself, it replies with a Refusal for the reason Elsewhere, which is a fiftieth of the size of an Outcome.
	Hedge bool
	// Holders are the other seats that have been sent these writes. It keeps seats from all bundling the same ones. A
	// seat leaves such a write to the others for a moment, and in a backlog it begins with the writes that have the
	// fewest holders.
	Holders roster.Set
	// Patient says that the writes are to wait in the seat's queue for some seconds, if need be. Otherwise a busy seat refuses them at once.
	Patient bool
	// Overdue says that the writes were first sent long ago. The seat queues them ahead of their source's other writes,
	// so that an earlier refusal does not cost them their place.
	Overdue bool
}

func (m *Submit) Code(c *codec.Codec) {
	write := func(raw *[]byte, c *codec.Codec) { c.Bytes(raw, 2*record.MaxSize) }
	codec.List(c, &m.Envelopes, MaxSubmit, write)
	codec.List(c, &m.Updates, MaxSubmit, write)
	c.Bool(&m.Hedge)
	codec.Uint(c, &m.Holders, ^roster.Set(0))
	c.Bool(&m.Patient)
	c.Bool(&m.Overdue)
}

// Watch asks for an Outcome for each slot, as soon as it is decided. It lapses after some seconds.
type Watch struct {
	Slots []record.Slot
	// Hedge means that another operator was asked first. This one is to reply only with a Decided, which is a sixtieth
	// of an Outcome's size.
	Hedge bool
}

func (m *Watch) Code(c *codec.Codec) {
	codec.List(c, &m.Slots, MaxSubmit, (*record.Slot).Code)
	if c.More() {
		c.Bool(&m.Hedge)
	}
}

// Decided is an operator's word that it could send the Outcome of a slot.
type Decided struct{ Slot record.Slot }

func (m *Decided) Code(c *codec.Codec) { m.Slot.Code(c) }

// An Outcome is the certified record of Slot, or of a later version if the name has moved on.
type Outcome struct {
	Slot      record.Slot
	Certified *cert.Certified
	// Bundled is the seat's claim that it sent the client's write to its peers itself. The client needs it to judge
	// seats. A seat that drops its clients' writes can still pass on their outcomes, so a quick answer alone does not
	// show that a seat is worth using.
	Bundled bool
	// Loss, unless it is nil, shows that the record was the name's newest after the client had sealed its claim.
	Loss *cert.Loss
}

func (m *Outcome) Code(c *codec.Codec) {
	m.Slot.Code(c)
	codec.Pointer(&m.Certified, c)
	c.Bool(&m.Bundled)
	codec.Optional(&m.Loss, c)
}

// Weight returns about how many bytes the message takes, in memory or on a connection.
func (m *Outcome) Weight() int {
	const proofBytes = 1024
	return proofBytes + len(m.Certified.Record.Bytes())
}

// OutcomeSlot reports whether the message that begins with head is an Outcome, and for which slot.
func OutcomeSlot(head []byte) (slot record.Slot, ok bool) {
	if len(head) == 0 || head[0] != outcomeType {
		return slot, false
	}
	_, err := codec.DecodePrefix(head[1:], &slot)
	return slot, err == nil
}

// A Reason says why a request was refused.
type Reason uint8

// The reasons. Those that are Temporary may pass with time.
const (
	Overloaded    Reason = iota
	NotReady             // starting, recovering, or unable to reach a quorum
	FutureVersion        // the version before is not known to be certified
	OldRoster            // the envelope must be sealed again, for the Rosters that the seat sends first
	Malformed
	TooLarge
	BadName
	BadOwner
	BadSignature
	WrongParent
	WrongShard
	BadRoster
	Unsealed    // a claim came without an envelope
	Void        // an envelope held no claim of this shard
	Frozen      // a rescue keeps the slot for a certificate from before it
	_           // was for a message that protocol 5 does not have
	NoIndex     // the mirror keeps no index of keys
	Closed      // the roster's opening time has not come
	NoAllowance // the seat can pay for no more claims for now, or for no more of this client's
	Spoilt      // the seat, or five operators, have found their shares of the envelope bad
	Elsewhere   // the write was a hedge, and another seat has carried it; submit it without Hedge to get its Outcome at once
)

var reasons = [...]error{
	Overloaded:    errors.New("overloaded"),
	NotReady:      errors.New("not ready"),
	FutureVersion: errors.New("the version before this one is not certified"),
	OldRoster:     errors.New("sealed for a roster that has been replaced"),
	Malformed:     record.ErrMalformed,
	TooLarge:      record.ErrTooLarge,
	BadName:       record.ErrBadName,
	BadOwner:      record.ErrBadOwner,
	BadSignature:  record.ErrBadSignature,
	WrongParent:   record.ErrWrongParent,
	WrongShard:    errors.New("the name is in another shard"),
	BadRoster:     roster.ErrBadRoster,
	Unsealed:      errors.New("a claim must be sealed"),
	Void:          errors.New("the envelope holds no claim of this shard"),
	Frozen:        errors.New("a rescue has frozen this version, since a record of it may have been saved; whoever holds that record's certificate gives it to \"ark submit\""),
	NoIndex:       errors.New("the mirror keeps no index of keys"),
	Closed:        errors.New("the registry has not opened for claims"),
	NoAllowance:   errors.New("the seat has used up its allowance of claims"),
	Spoilt:        errors.New("the envelope has bad shares"),
	Elsewhere:     errors.New("another seat has carried the write"),
}

// Reasons is how many this release knows.
const Reasons = len(reasons)

func (r Reason) known() bool { return int(r) < len(reasons) && reasons[r] != nil }

// Temporary reports whether the same request may succeed later. A reason that is newer than this release counts as
// temporary, so that it is never taken for a verdict on a record.
func (r Reason) Temporary() bool {
	return r <= OldRoster || r == Closed || r == NoAllowance || r == Spoilt || r == Elsewhere || !r.known()
}

// Err returns the error that r stands for.
func (r Reason) Err() error {
	if !r.known() {
		return unknownReason(r)
	}
	return reasons[r]
}

type unknownReason Reason

func (r unknownReason) Error() string {
	return fmt.Sprintf("reason %d, which is newer than this program", uint8(r))
}

// ReasonFor returns the reason that stands for err.
func ReasonFor(err error) Reason {
	for r := range Reason(len(reasons)) {
		if r != Malformed && errors.Is(err, reasons[r]) {
			return r
		}
	}
	return Malformed
}

// LongestBar bounds Refusal.BarMS.
const LongestBar = time.Second

// A Refusal is one server's word, unsigned, that it did nothing with a request.
type Refusal struct {
	ID      uint64        // of the request, if it had one
	Record  record.Digest // or the digest of the envelope or update submitted
	Reason  Reason
	RetryMS int // when to try again, if the reason is temporary
	// IntervalUS is set if a claim is over its source's own budget. It is the microseconds in which that budget earns
	// one claim. A gateway, which is one source for many callers, learns from it how much it has to share out.
	IntervalUS uint64
	// BarMS is set if the claim's source has more than its share of the seat's queue. The relay or porter that holds
	// the source's connections then refuses its claims for that long, which spares the seat the work.
	BarMS int
}

func (m *Refusal) Code(c *codec.Codec) {
	c.Uint64(&m.ID)
	m.Record.Code(c)
	codec.Uint(c, &m.Reason, math.MaxUint8)
	codec.Uint(c, &m.RetryMS, 60_000)
	c.Uint64(&m.IntervalUS)
	codec.Uint(c, &m.BarMS, int(LongestBar.Milliseconds()))
}
