// Package history is what clients sent and got back, and what was done to the cluster meanwhile: one JSON object a line.
package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"
)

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

// An Event is one line. Times come from one monotonic clock, and count from the start of the recording.
type Event struct {
	Kind    Kind          `json:"kind"`
	Start   time.Duration `json:"start"`
	End     time.Duration `json:"end"`
	Client  int           `json:"client,omitempty"`
	Name    string        `json:"name,omitempty"`
	Note    string        `json:"note,omitempty"`
	Outcome Outcome       `json:"outcome,omitempty"`
	Error   string        `json:"error,omitempty"`

	Sent      []byte     `json:"sent,omitempty"`
	Got       [][]byte   `json:"got,omitempty"` // records, oldest first; none if the name is absent
	Proof     []byte     `json:"proof,omitempty"`
	Fresh     bool       `json:"fresh,omitempty"`
	Operators []Operator `json:"operators,omitempty"`
	Accused   []int      `json:"accused,omitempty"`
}

// Decided reports whether e is a write that came back with a certified record.
func (e *Event) Decided() bool { return e.Outcome == Saved || e.Outcome == Lost }

// An Operator is one seat's account of one shard. State is empty if it gave none.
type Operator struct {
	Seat       int    `json:"seat"`
	Shard      int    `json:"shard,omitempty"`
	State      string `json:"state,omitempty"`
	Checkpoint uint64 `json:"checkpoint,omitempty"`
	Digest     string `json:"digest,omitempty"` // of the checkpoint, which covers its roots
	Convicted  []int  `json:"convicted,omitempty"`
}

// A Header is the first line.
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
	lines, h := json.NewDecoder(bufio.NewReader(f)), new(History)
	err = lines.Decode(&h.Header)
	for err == nil {
		var e Event
		if err = lines.Decode(&e); err == nil {
			h.Events = append(h.Events, e)
		}
	}
	if h.Genesis == nil || err != io.EOF && err != io.ErrUnexpectedEOF {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return h, nil
}

// A Recorder writes a recording. It is safe for concurrent use.
type Recorder struct {
	began time.Time
	mu    sync.Mutex
	file  *os.File
	err   error
}

// Create starts a recording at path with the events of h. Whatever is added is later than all of those.
func Create(path string, h *History) (*Recorder, error) {
	f, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	r, last := &Recorder{file: f}, time.Duration(0)
	r.write(h.Header)
	for _, e := range h.Events {
		r.write(e)
		last = max(last, e.End)
	}
	r.began = time.Now().Add(-last)
	return r, nil
}

// Now reads the recording's clock.
func (r *Recorder) Now() time.Duration { return time.Since(r.began) }

// Add records an event that ends now.
func (r *Recorder) Add(e Event) {
	e.End = r.Now()
	r.write(e)
}

// Note records something that happens now.
func (r *Recorder) Note(kind Kind, format string, args ...any) {
	r.Add(Event{Kind: kind, Start: r.Now(), Note: fmt.Sprintf(format, args...)})
}

func (r *Recorder) write(line any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.err == nil {
		r.err = json.NewEncoder(r.file).Encode(line)
	}
}

// Close makes the recording durable, and reports any write that failed.
func (r *Recorder) Close() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return errors.Join(r.err, r.file.Sync(), r.file.Close())
}
