package check

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/history"
	"github.com/ark-registry/ark/record"
)

// The kinds of operation, and their outcomes.
const (
	Write  = "write"
	Lookup = "lookup"

	Saved   = "saved"
	Lost    = "lost"
	Refused = "refused"
	Unknown = "unknown"
	Found   = "found"
	Absent  = "absent"
)

// A Digest is a record's digest, written as "" if there is none.
type Digest record.Digest

// hex spells d as a history does.
func (d Digest) hex() string {
	if d == (Digest{}) {
		return ""
	}
	return record.Digest(d).String()
}

func (d *Digest) parse(text string) error {
	if text == "" {
		return nil
	}
	return (*record.Digest)(d).UnmarshalText([]byte(text))
}

func (d Digest) String() string { return fmt.Sprintf("%x", d[:6]) }

// An Op is a write or a fresh lookup: what a client sent, and the certified record that came back.
type Op struct {
	Op, Name     string
	Start, End   time.Duration
	Sent         Digest
	Outcome      string
	Version      uint64
	Digest, Prev Digest
	AsSigned     Digest // of that record without what operators have filled in, if that is another

	// A live run has these too, where it knows them.
	SentRecord, Record *record.Record
	Certificate        *cert.Quorum
	Proof              *cert.Certified
	KnownRoster        uint64 // the newest version that the client knew when it last sent the record
	ByClaim            bool   // whether the write was a call of Client.Claim
}

// Got notes the certified record that came back: for a lookup, nil if there is none.
func (op *Op) Got(r *record.Record) {
	if r == nil {
		op.Outcome = Absent
		return
	}
	op.Record, op.Version, op.Digest, op.Prev = r, r.Version, Digest(r.Digest()), Digest(r.Prev)
	if op.AsSigned = (Digest{}); r.AsSigned() != r {
		op.AsSigned = Digest(r.AsSigned().Digest())
	}
	switch {
	case op.Op == Lookup:
		op.Outcome = Found
	case op.gotWhatItSent():
		op.Outcome = Saved
	default:
		op.Outcome = Lost
	}
}

func (op *Op) gotWhatItSent() bool { return op.Sent == op.Digest || op.Sent == op.AsSigned }

// Imported returns the write, saved at time 0, that stands for a preloaded record.
func Imported(r *record.Record) *Op {
	op := &Op{Op: Write, Name: r.Name, Sent: Digest(r.Digest()), SentRecord: r}
	op.Got(r)
	return op
}

// A History writes all operations on a share of the names to a file. It is safe for concurrent use. A nil History records nothing.
type History struct {
	share    float64
	recorder *history.Recorder

	mu    sync.Mutex
	names map[string]bool // nil unless the history has proofs
}

// CreateHistory starts a history file. For an empty path it returns nil.
func CreateHistory(path string, share float64) (*History, error) {
	if path == "" {
		return nil, nil
	}
	recorder, err := history.Create(path, new(history.History))
	if err != nil {
		return nil, err
	}
	return &History{share: share, recorder: recorder}, nil
}

// Describe makes this a history with proofs, which arkcheck can judge. It must come before anything is added.
func (h *History) Describe(header history.Header) {
	h.recorder.Describe(header)
	h.names = map[string]bool{}
}

// Covers reports whether a name is in the share.
func (h *History) Covers(name record.NameHash) bool {
	return float64(binary.BigEndian.Uint32(name[8:]))/(1<<32) < h.share
}

// Add records op, if its name is in the share.
func (h *History) Add(op *Op) {
	if h == nil || h.share < 1 && !h.Covers(record.HashName(op.Name)) {
		return
	}
	e := op.event()
	if h.names != nil {
		op.prove(&e)
		h.mu.Lock()
		h.names[op.Name] = true
		h.mu.Unlock()
	}
	h.recorder.Put(&e)
}

// Names returns the names in a history with proofs.
func (h *History) Names() []string {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Collect(maps.Keys(h.names))
}

// AddVersions records a fresh lookup that also fetched all the older versions, which come oldest first.
func (h *History) AddVersions(name string, start, end time.Duration, versions []*record.Record) {
	op := Op{Op: Lookup, Name: name, Start: start, End: end, Outcome: Absent}
	var listing [][]byte
	for _, r := range versions {
		op.Got(r)
		listing = append(listing, r.Bytes())
	}
	e := op.event()
	e.Kind, e.Got, e.Fresh = history.Versions, listing, true
	h.recorder.Put(&e)
}

// Note records an event that is no operation, if the history has proofs.
func (h *History) Note(e history.Event) {
	if h != nil && h.names != nil {
		h.recorder.Put(&e)
	}
}

// Close finishes the file.
func (h *History) Close() error {
	if h == nil {
		return nil
	}
	return h.recorder.Close()
}

func (op *Op) event() history.Event {
	e := history.Event{
		Kind: history.Kind(op.Op), Name: op.Name, Start: op.Start, End: op.End, Outcome: history.Outcome(op.Outcome),
		Digests: history.Digests{Sent: op.Sent.hex(), Version: op.Version, Got: op.Digest.hex(), Prev: op.Prev.hex(), AsSigned: op.AsSigned.hex()},
	}
	if op.Outcome == Found || op.Outcome == Absent {
		e.Outcome = history.Answered
	}
	return e
}

// prove adds the records themselves, and a write's certificate.
func (op *Op) prove(e *history.Event) {
	e.Fresh = e.Outcome == history.Answered // the load counts any other answer as a violation
	if op.SentRecord != nil {
		e.Sent = op.SentRecord.Bytes()
	}
	if op.Record != nil {
		e.Got = [][]byte{op.Record.Bytes()}
	}
	if op.Proof != nil {
		e.Proof, _ = op.Proof.MarshalBinary() // without it, the judge fails the write
		e.KnownRoster, e.ByClaim = op.KnownRoster, op.ByClaim
	}
}

// ReadHistory returns a history's writes and fresh lookups in the order in which they ended.
func ReadHistory(in io.Reader) (ops []Op, err error) {
	_, err = history.Scan(in, func(e history.Event) error {
		op := Op{Op: Lookup, Name: e.Name, Start: e.Start, End: e.End, Outcome: string(e.Outcome), Version: e.Digests.Version}
		switch {
		case e.Kind == history.Write:
			op.Op = Write
		case e.Kind != history.Lookup && e.Kind != history.Versions:
			return nil
		case e.Outcome == history.Answered && op.Version > 0:
			op.Outcome = Found
		case e.Outcome == history.Answered:
			op.Outcome = Absent
		}
		err := errors.Join(op.Sent.parse(e.Digests.Sent), op.Digest.parse(e.Digests.Got), op.Prev.parse(e.Digests.Prev), op.AsSigned.parse(e.Digests.AsSigned))
		ops = append(ops, op)
		return err
	})
	slices.SortStableFunc(ops, func(a, b Op) int { return cmp.Compare(a.End, b.End) })
	return ops, err
}
