package wide

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"sync"
	"time"
)

// An event is one line of a recording. Times come from one monotonic clock.
type event struct {
	Kind       string        // see below
	Start, End time.Duration `json:",omitempty"`
	Via        string        `json:",omitempty"` // the kind of client: go, new, cli, http, rdap, dns or cached
	Call, Name string        `json:",omitempty"`
	Outcome    string        `json:",omitempty"`
	Note       string        `json:",omitempty"`
	Limit      time.Duration `json:",omitempty"` // by when the call must have ended; 0 if it was paused, or has no limit

	Sent  []byte `json:",omitempty"` // the record of a write, unless the call makes its own
	Token string `json:",omitempty"` // in the data of such a write, or in a DNS answer. No two writes have the same.
	Wrong string `json:",omitempty"` // why a write must never be certified

	Got     [][]byte `json:",omitempty"` // oldest first
	Proof   []byte   `json:",omitempty"`
	Known   uint64   `json:",omitempty"` // the roster that the client knew when it began
	Digest  string   `json:",omitempty"` // in an answer without the record
	Unowned bool     `json:",omitempty"` // all that the answer says is that the name has no owner

	Promise int             `json:",omitempty"` // of a check, or of a window
	Genesis json.RawMessage `json:",omitempty"`
	Liars   []int           `json:",omitempty"`
}

// The kinds of event.
const (
	kindRun      = "run"
	kindFault    = "fault"
	kindWrite    = "write"
	kindOffer    = "offer" // a record that the client has signed by itself, and is about to send
	kindRead     = "read"
	kindStale    = "stale"
	kindFinal    = "final" // a name's whole history, once writing is over
	kindRoster   = "roster"
	kindCheck    = "check"     // what only the driver can see, with its verdict
	kindOutage   = "outage"    // fewer than 9 keys are at work
	kindParted   = "parted"    // no 9 operators reach each other, though a mirror may reach all
	kindServed   = "served"    // the operators are all well
	kindOldDisks = "old disks" // the mirrors have just been started on those, or on empty ones
)

// The outcomes.
const (
	saved, lost, refused, unknown = "saved", "lost", "refused", "unknown"
	answered, unreachable         = "answered", "unreachable" // the latter when a gateway itself gave no reply
	undocumented                  = "undocumented"
	held, broken                  = "held", "broken"
)

type recorder struct {
	began time.Time
	mu    sync.Mutex
	out   *bufio.Writer
	file  *os.File
}

func newRecorder(path string) *recorder {
	file := get(os.Create(path))
	return &recorder{began: time.Now(), out: bufio.NewWriter(file), file: file}
}

func (r *recorder) now() time.Duration { return time.Since(r.began) }

// add records an event that ends now, unless it has an end.
func (r *recorder) add(e event) {
	if e.End == 0 {
		e.End = r.now()
	}
	line, _ := json.Marshal(e)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.out.Write(append(line, '\n'))
}

// check records a verdict on something that took some time.
func (r *recorder) check(promise int, kept bool, took time.Duration, format string, args ...any) bool {
	now := r.now()
	e := event{Kind: kindCheck, Promise: promise, Start: now - took, End: now, Outcome: held}
	if !kept {
		e.Outcome = broken
	}
	if !kept || took > 0 {
		e.Note = fmt.Sprintf(format, args...)
	}
	r.add(e)
	return kept
}

func (r *recorder) close() {
	r.mu.Lock()
	defer r.mu.Unlock()
	must(r.out.Flush())
	must(r.file.Close())
}

func readRecording(path string) (events []event) {
	file := get(os.Open(path))
	defer file.Close()
	for decoder := json.NewDecoder(bufio.NewReader(file)); ; {
		var e event
		if err := decoder.Decode(&e); err == io.EOF || err == io.ErrUnexpectedEOF {
			return events
		} else {
			must(err)
		}
		events = append(events, e)
	}
}
