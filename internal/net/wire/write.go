package wire

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/codec"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// MaxSubmit bounds the records in a Submit, the notices in a Notify, and the slots in a Watch.
const MaxSubmit = 1024

// NoticeLife is the least time for which operators keep a notice.
const NoticeLife = 10 * time.Second

// Notify gives a seat the notices of claims that are to come: see record.Record.Notice. The seat passes each on to all its
// peers and says nothing, or else sends a Refusal at once, whose Record is the notice.
type Notify struct{ Notices []record.Digest }

func (m *Notify) Code(c *codec.Codec) { codec.List(c, &m.Notices, MaxSubmit, (*record.Digest).Code) }

// Revealed asks a seat to flag names whose claims have just been submitted to others. It has no reply.
type Revealed struct{ Names []Flag }

func (m *Revealed) Code(c *codec.Codec) { codec.List(c, &m.Names, MaxSubmit, (*Flag).Code) }

// Submit offers records to a seat. For each, the seat sends an Outcome once the record's slot is decided, or a Refusal.
// Submitting again is harmless.
type Submit struct {
	// First asks the seat to bundle the records at once. Any other seat is a backup, and steps in only if the first does not.
	First   bool
	Records [][]byte // left encoded, so that a bad one is refused alone
}

func (m *Submit) Code(c *codec.Codec) {
	c.Bool(&m.First)
	codec.List(c, &m.Records, MaxSubmit, func(raw *[]byte, c *codec.Codec) { c.Bytes(raw, 2*record.MaxSize) })
}

// Watch asks for an Outcome for each slot, as soon as it is decided. It lapses after some seconds.
type Watch struct{ Slots []record.Slot }

func (m *Watch) Code(c *codec.Codec) { codec.List(c, &m.Slots, MaxSubmit, (*record.Slot).Code) }

// An Outcome is the certified record of Slot, or of a later version if the name has moved on.
type Outcome struct {
	Slot      record.Slot
	Certified *cert.Certified
}

func (m *Outcome) Code(c *codec.Codec) {
	m.Slot.Code(c)
	codec.Pointer(&m.Certified, c)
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

// The reasons. The first three may pass with time.
const (
	Overloaded    Reason = iota
	NotReady             // starting, recovering, or unable to reach a quorum
	FutureVersion        // the version before is not known to be certified
	Malformed
	TooLarge
	BadName
	BadOwner
	BadSignature
	WrongParent
	WrongShard
	BadRoster
)

var reasons = [...]error{
	Overloaded:    errors.New("overloaded"),
	NotReady:      errors.New("not ready"),
	FutureVersion: errors.New("the version before this one is not certified"),
	Malformed:     record.ErrMalformed,
	TooLarge:      record.ErrTooLarge,
	BadName:       record.ErrBadName,
	BadOwner:      record.ErrBadOwner,
	BadSignature:  record.ErrBadSignature,
	WrongParent:   record.ErrWrongParent,
	WrongShard:    errors.New("the name is in another shard"),
	BadRoster:     roster.ErrBadRoster,
}

func (r Reason) known() bool { return int(r) < len(reasons) }

// Temporary reports whether the same request may succeed later. A reason that is newer than this release counts as
// temporary, so that it is never taken for a verdict on a record.
func (r Reason) Temporary() bool { return r <= FutureVersion || !r.known() }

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
	for r := BadRoster; r > Malformed; r-- {
		if errors.Is(err, reasons[r]) {
			return r
		}
	}
	return Malformed
}

// A Refusal is one server's word, unsigned, that it did nothing with a request.
type Refusal struct {
	ID      uint64        // of the request, if it had one
	Record  record.Digest // or record.Sum of the record submitted, or the notice given
	Reason  Reason
	RetryMS int // when to try again, if the reason is temporary
}

func (m *Refusal) Code(c *codec.Codec) {
	c.Uint64(&m.ID)
	m.Record.Code(c)
	codec.Uint(c, &m.Reason, math.MaxUint8)
	codec.Uint(c, &m.RetryMS, 60_000)
}
