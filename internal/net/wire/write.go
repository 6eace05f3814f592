package wire

import (
	"errors"
	"fmt"
	"math"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// MaxSubmit bounds the records in a Submit, and the slots in a Watch.
const MaxSubmit = 1024

// Submit offers records to an operator. For each, the operator sends a Refusal, or else what it comes to know of the
// record's slot: its own endorsements in Receipts, or an Outcome. Submitting again is harmless, and a slot that has been
// decided by then is answered with an Outcome.
type Submit struct {
	Records [][]byte // left encoded, so that a bad one is refused alone
}

func (m *Submit) Code(c *codec.Codec) {
	codec.List(c, &m.Records, MaxSubmit, func(raw *[]byte, c *codec.Codec) { c.Bytes(raw, 2*record.MaxSize) })
}

// A Receipt carries the endorsements, out of one batch, that a client is waiting for. Nine matching ones, from nine
// operators' receipts, are its certificate.
type Receipt struct {
	Header       *cert.Header
	Endorsements []cert.Signed    // all with that Header
	Records      []*record.Record // those endorsed that this client did not submit
}

func (m *Receipt) Code(c *codec.Codec) {
	codec.Pointer(&m.Header, c)
	codec.List(c, &m.Endorsements, cert.MaxEntries, func(s *cert.Signed, c *codec.Codec) {
		s.Entry.Code(c)
		if s.CodePath(c); c.Reading() {
			s.Header = m.Header
		}
	})
	codec.Pointers(c, &m.Records, cert.MaxEntries)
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
	Record  record.Digest // or record.Sum of the record submitted
	Reason  Reason
	RetryMS int // when to try again, if the reason is temporary
}

func (m *Refusal) Code(c *codec.Codec) {
	c.Uint64(&m.ID)
	m.Record.Code(c)
	codec.Uint(c, &m.Reason, math.MaxUint8)
	codec.Uint(c, &m.RetryMS, 60_000)
}
