package check

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/ark-registry/ark/cert"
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

// MarshalText returns d in hexadecimal.
func (d Digest) MarshalText() ([]byte, error) {
	if d == (Digest{}) {
		return nil, nil
	}
	return record.Digest(d).MarshalText()
}

// UnmarshalText reads what MarshalText wrote.
func (d *Digest) UnmarshalText(text []byte) error {
	if len(text) == 0 {
		return nil
	}
	return (*record.Digest)(d).UnmarshalText(text)
}

func (d Digest) String() string { return fmt.Sprintf("%x", d[:6]) }

// An Op is one line of a history: what a client sent, and the certified record that came back.
type Op struct {
	Op      string        `json:"op"`
	Name    string        `json:"name"`
	Start   time.Duration `json:"start_ns"`
	End     time.Duration `json:"end_ns"`
	Sent    Digest        `json:"sent,omitzero"`
	Outcome string        `json:"outcome"`
	Version uint64        `json:"version"`
	Digest  Digest        `json:"digest"`
	Prev    Digest        `json:"prev"`

	// A live run has these too.
	Record      *record.Record `json:"-"`
	Certificate *cert.Quorum   `json:"-"`
}

// Got notes the certified record that came back: for a lookup, nil if there is none.
func (op *Op) Got(r *record.Record) {
	if r == nil {
		op.Outcome = Absent
		return
	}
	op.Record, op.Version, op.Digest, op.Prev = r, r.Version, Digest(r.Digest()), Digest(r.Prev)
	switch {
	case op.Op == Lookup:
		op.Outcome = Found
	case op.Digest == op.Sent:
		op.Outcome = Saved
	default:
		op.Outcome = Lost
	}
}

// Imported returns the write, saved at time 0, that stands for a preloaded record.
func Imported(r *record.Record) *Op {
	op := &Op{Op: Write, Name: r.Name, Sent: Digest(r.Digest())}
	op.Got(r)
	return op
}

// A History writes all operations on a share of the names to a file. It is safe for concurrent use. A nil History records nothing.
type History struct {
	share float64
	mu    sync.Mutex
	file  *os.File
	out   *bufio.Writer
}

// CreateHistory starts a history file. For an empty path it returns nil.
func CreateHistory(path string, share float64) (*History, error) {
	if path == "" {
		return nil, nil
	}
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	return &History{share: share, file: file, out: bufio.NewWriterSize(file, 1<<20)}, nil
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
	line, _ := json.Marshal(*op) // a copy, so that op need not be on the heap
	h.mu.Lock()
	defer h.mu.Unlock()
	h.out.Write(append(line, '\n')) // Close reports a failure
}

// Close finishes the file.
func (h *History) Close() error {
	if h == nil {
		return nil
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	return errors.Join(h.out.Flush(), h.file.Close())
}

// ReadHistory returns a history's operations in the order in which they ended.
func ReadHistory(in io.Reader) (ops []Op, err error) {
	outcomes := map[string][]string{Write: {Saved, Lost, Refused, Unknown}, Lookup: {Found, Absent, Refused}}
	for decoder := json.NewDecoder(in); ; {
		var op Op
		if err := decoder.Decode(&op); err == io.EOF {
			break
		} else if err != nil {
			return nil, fmt.Errorf("operation %d: %w", len(ops)+1, err)
		}
		if !slices.Contains(outcomes[op.Op], op.Outcome) {
			return nil, fmt.Errorf("operation %d: a %q cannot end as %q", len(ops)+1, op.Op, op.Outcome)
		}
		ops = append(ops, op)
	}
	slices.SortStableFunc(ops, func(a, b Op) int { return cmp.Compare(a.End, b.End) })
	return ops, nil
}
