// Package history is the file that both checkers read: what clients sent and got back, and what was done to the cluster
// meanwhile. It uses nothing of the registry's, so that arkcheck stays independent. cmd/arklab/README.md describes the
// format.
//
// Each line is a write or a fresh lookup, so a checker that knows only those can read any history. Every other event is
// stored in the field "also" of a line near it.
package history

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"
)

// SecretPrefix begins a name that is random, and is shown to nobody before it has an owner. A liar who claims one has read a sealed claim.
const SecretPrefix = "secret-"

// A Kind says what an Event is.
type Kind string

// What clients do.
const (
	Write    Kind = "write"    // Sent, and the certified record in Got with its Proof
	Lookup   Kind = "lookup"   // a fresh lookup
	Stale    Kind = "stale"    // a lookup that does not claim to be fresh
	Versions Kind = "versions" // every version of a name, asked for once all writing is over
	Status   Kind = "status"   // Operators
	Evidence Kind = "evidence" // Accused
)

// What is done to the cluster, and what must therefore hold from Start to End.
const (
	Fault     Kind = "fault"     // a Note for the reader
	Roster    Kind = "roster"    // the Proof of the next change of roster
	Crash     Kind = "crash"     // an operator exited by itself
	Outage    Kind = "outage"    // no client or operator could reach a quorum
	Calm      Kind = "calm"      // a quorum of honest operators could: Name must be written and looked up
	Recovered Kind = "recovered" // a Status in which every honest operator must be live
	Converged Kind = "converged" // and also at one checkpoint
)

// An Outcome is how a request ended.
type Outcome string

// Any error that the client's documentation does not allow is Undocumented.
const (
	Saved        Outcome = "saved"
	Lost         Outcome = "lost"
	Answered     Outcome = "answered"
	Refused      Outcome = "refused"
	Unknown      Outcome = "unknown"
	Undocumented Outcome = "undocumented"
)

// An Event is one thing that happened. Times come from one monotonic clock, and count from the start of the recording.
type Event struct {
	Kind       Kind
	Start, End time.Duration
	Client     int
	Name       string
	Note       string
	Outcome    Outcome
	Error      string
	Digests    Digests

	// Only a history with proofs has the rest. Of a record that a liar sent, it has only the digest.
	Sent      []byte
	Got       [][]byte // records, oldest first; none if the name is absent
	Proof     []byte
	Fresh     bool
	Operators []Operator
	Accused   []int
	// KnownRoster is the newest version of the roster that a write's client knew when it sent the record. The client must not
	// take a certificate with a key that had left by then.
	KnownRoster uint64
	// ByClaim says that a write was a call of Client.Claim, which tells a loser who has the name. Other writes show who has the version.
	ByClaim bool
}

// Digests name, in hexadecimal, the record that was sent and the newest certified one that came back.
type Digests struct {
	Sent      string
	Version   uint64
	Got, Prev string
	AsSigned  string // the digest of Got without what operators have filled in, if that is another
}

// Imported reports whether e stands for a record that the registry began with.
func (e *Event) Imported() bool { return e.Outcome == Saved && e.End == 0 }

// Decided reports whether e is a write that came back with a certified record.
func (e *Event) Decided() bool { return e.Outcome == Saved || e.Outcome == Lost }

// An Operator is one seat's account of one shard. State is empty if it gave none.
type Operator struct {
	Seat       int    `json:"seat"`
	Shard      int    `json:"shard,omitempty"`
	State      string `json:"state,omitempty"`
	Version    string `json:"version,omitempty"` // of its software
	Checkpoint uint64 `json:"checkpoint,omitempty"`
	Digest     string `json:"digest,omitempty"` // of the checkpoint, which covers its roots
	Convicted  []int  `json:"convicted,omitempty"`
}

// A Header says what a history with proofs is of.
type Header struct {
	Seed    uint64          `json:"seed"`
	Liars   []int           `json:"liars"`
	Genesis json.RawMessage `json:"genesis"`
}

// A History is one recording.
type History struct {
	Header
	Events []Event
}

// Read loads a recording. A last line that was cut short is left out.
func Read(path string) (*History, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	h := new(History)
	h.Header, err = Scan(bufio.NewReader(f), func(e Event) error {
		h.Events = append(h.Events, e)
		return nil
	})
	if err != nil && !errors.Is(err, ErrCutShort) {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if h.Genesis == nil {
		return nil, fmt.Errorf("%s has no proofs: give --history-proofs to arklab bench", path)
	}
	return h, nil
}

// A Recorder writes a recording. It is safe for concurrent use.
type Recorder struct {
	tape *Tape

	mu     sync.Mutex
	last   []byte // the last operation, which is held back to carry the riders
	riders [][]byte
}

// Create starts a recording at path with the header, if any, and the events of h. Whatever is added is later than all of those.
func Create(path string, h *History) (*Recorder, error) {
	tape, err := NewTape(path)
	if err != nil {
		return nil, err
	}
	r, last := &Recorder{tape: tape}, time.Duration(0)
	if h.Genesis != nil {
		if !json.Valid(h.Genesis) {
			return nil, errors.Join(errors.New("the genesis file is not JSON"), tape.Close())
		}
		r.Describe(h.Header)
	}
	for _, e := range h.Events {
		r.Put(&e)
		last = max(last, e.End)
	}
	tape.Began = time.Now().Add(-last)
	return r, nil
}

// Describe records the header.
func (r *Recorder) Describe(h Header) { r.write(line{Op: run, Header: &h}) }

// Put records an event that has its times already, from a clock of the caller's.
func (r *Recorder) Put(e *Event) { r.write(lineOf(e)) }

// Now reads the recording's clock.
func (r *Recorder) Now() time.Duration { return r.tape.Now() }

// Add records an event that ends now.
func (r *Recorder) Add(e Event) {
	e.End = r.Now()
	r.Put(&e)
}

// Note records something that happens now.
func (r *Recorder) Note(kind Kind, format string, args ...any) {
	r.Add(Event{Kind: kind, Start: r.Now(), Note: fmt.Sprintf(format, args...)})
}

func (r *Recorder) write(l line) {
	text, _ := json.Marshal(l) // a line has nothing that cannot be encoded
	r.mu.Lock()
	defer r.mu.Unlock()
	if !l.isOperation() {
		r.riders = append(r.riders, text)
		return
	}
	if r.last != nil {
		r.release()
	}
	r.last = text
}

// release writes the line that was held back, with its riders.
func (r *Recorder) release() {
	if len(r.riders) > 0 {
		r.last = fmt.Appendf(bytes.TrimSuffix(r.last, []byte("}")), `,"also":[%s]}`, bytes.Join(r.riders, []byte(",")))
	}
	r.tape.WriteLine(r.last)
	r.last, r.riders = nil, nil
}

// Close makes the recording durable, and reports any write that failed. If there was no operation at all, the header carries
// the other events.
func (r *Recorder) Close() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.last == nil && len(r.riders) > 0 {
		r.last, r.riders = r.riders[0], r.riders[1:]
	}
	if r.last != nil {
		r.release()
	}
	return r.tape.Close()
}
