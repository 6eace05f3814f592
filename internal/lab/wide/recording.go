package wide

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/ark-registry/ark/internal/lab/history"
)

// An event is one line of a recording. Times come from one monotonic clock.
type event struct {
	Kind       kind
	Start, End time.Duration `json:",omitempty"`
	Via        via           `json:",omitempty"`
	Call, Name string        `json:",omitempty"`
	Outcome    outcome       `json:",omitempty"`
	Note       string        `json:",omitempty"`
	Limit      time.Duration `json:",omitempty"` // by when the call must have ended; 0 if it was paused, or has no limit

	Sent  []byte `json:",omitempty"` // the record of a write, unless the call makes its own
	Token string `json:",omitempty"` // in the data of such a write, or in a DNS answer. No two writes have the same.
	Wrong string `json:",omitempty"` // why a write must never be certified

	// Rerun says that a command has been run before with the same words, and had no outcome.
	Rerun bool `json:",omitempty"`
	// Duplicate says that a command has found its change saved by another run.
	Duplicate bool `json:",omitempty"`
	// Blames is the kind of window, closed or rationed, that was given as the reason why a claim has failed.
	Blames kind `json:",omitempty"`

	Got     [][]byte `json:",omitempty"` // oldest first
	Earlier [][]byte `json:",omitempty"` // in the answer of History, the versions before that one, oldest first
	Proof   []byte   `json:",omitempty"`
	Known   uint64   `json:",omitempty"` // the roster that the client knew when it began, or that has yet to begin in a window
	Digest  string   `json:",omitempty"` // in an answer without the record
	Unowned bool     `json:",omitempty"` // all that the answer says is that the name has no owner
	Owned   bool     `json:",omitempty"` // all that it says is that the name has one

	// Version is what a write that came with no record says that it has become.
	Version int `json:",omitempty"`
	// Key is one that the answer counts among the name's owner's.
	Key string `json:",omitempty"`
	// IncludedFrom is the version that an $INCLUDE line names, if the answer came by way of one.
	IncludedFrom int `json:",omitempty"`
	// Allowance is the most that one seat could pay for in one of the Shards, during a window.
	Allowance, Shards int `json:",omitempty"`

	// AsOf is when the server of a stale answer says that it was last up to date, if it says. In a second reading of a final history it is
	// the date of the first version that was added.
	AsOf time.Duration `json:",omitempty"`

	Promise promise           `json:",omitempty"` // of a check, or of a window that is about one promise
	GivenUp map[string]uint64 `json:",omitempty"` // the first version of each name that a rescue lists as given up
	Genesis json.RawMessage   `json:",omitempty"`
	Liars   []int             `json:",omitempty"`
}

func (e *event) String() string {
	return fmt.Sprintf("%s %s %s of %s (%.3f to %.3f s) %s %s", e.Via, e.Kind, e.Call, e.Name, e.Start.Seconds(), e.End.Seconds(), e.Outcome, e.Note)
}

func (e *event) took() time.Duration { return e.End - e.Start }

type kind string

const (
	kindRun    kind = "run" // the first event, with the genesis file and the liars
	kindFault  kind = "fault"
	kindWrite  kind = "write"
	kindOffer  kind = "offer" // a record that the client has signed by itself, and is about to send
	kindRead   kind = "read"
	kindStale  kind = "stale"
	kindFinal  kind = "final" // a name's whole history, once writing is over, and again if it has changed during the audit
	kindFeed   kind = "feed"  // all that one feed of changes has brought of a name. Its start is when the first cursor was taken.
	kindRoster kind = "roster"
	kindCheck  kind = "check" // what only the driver can see, with its verdict
	kindEnd    kind = "end"   // the last event of a recording that is whole

	// These kinds of event are windows: some condition held from the event's start to its end.
	kindOutage   kind = "outage"    // fewer than 9 keys are at work
	kindParted   kind = "parted"    // no 9 operators reach each other, though a mirror may reach all
	kindServed   kind = "served"    // the operators are all well
	kindOldDisks kind = "old disks" // mirrors or operators have just been started on those, or on empty ones
	kindAlone    kind = "alone"     // the same, but they can reach no operator
	kindRescue   kind = "rescue"    // from the loss of the disks until the plan has been applied
	kindClosed   kind = "closed"    // the opening time has not come
	kindDrawing  kind = "drawing"   // claims are settled by draws, and each that is made in good time must enter
	kindRationed kind = "rationed"  // each seat has an allowance
)

// A via is a way to reach the registry, such as the Go client, HTTP or DNS.
type via string

const (
	viaGo       via = "go"  // a Go client that lives through the whole run
	viaNew      via = "new" // a Go client that is made for one action
	viaOne      via = "one" // a new Go client that can reach only one server
	viaCLI      via = "cli"
	viaHTTP     via = "http"
	viaRDAP     via = "rdap"
	viaDNS      via = "dns"
	viaCached   via = "cached"   // the DNS gateway that has a cache
	viaCopy     via = "copy"     // the DNS gateway that holds the ledger
	viaIncluded via = "included" // a DNS query for another name, which includes this one
	viaUpdate   via = "update"   // a dynamic update
	viaTransfer via = "transfer"
	viaList     via = "list" // a line of "ark list --key"
	viaBulk     via = "bulk" // a row of "ark bulk"
	viaEPP      via = "epp"
)

type outcome = history.Outcome

const (
	saved                = history.Saved
	lost                 = history.Lost
	refused              = history.Refused
	unknown              = history.Unknown
	answered             = history.Answered
	unreachable  outcome = "unreachable" // a gateway itself gave no reply
	undocumented         = history.Undocumented
	held         outcome = "held"
	broken       outcome = "broken"
)

type recorder struct{ *history.Tape }

func newRecorder(path string) *recorder { return &recorder{get(history.NewTape(path))} }

// add records an event that ends now, unless it has an end.
func (r *recorder) add(e event) {
	if e.End == 0 {
		e.End = r.Now()
	}
	line, _ := json.Marshal(e)
	r.WriteLine(line)
}

// check records a verdict on something that took some time, and returns it.
func (r *recorder) check(p promise, kept bool, took time.Duration, format string, args ...any) bool {
	now := r.Now()
	e := event{Kind: kindCheck, Promise: p, Start: now - took, End: now, Outcome: held}
	if !kept {
		e.Outcome = broken
	}
	if !kept || took > 0 {
		e.Note = fmt.Sprintf(format, args...)
	}
	r.add(e)
	return kept
}

func (r *recorder) close() error {
	r.add(event{Kind: kindEnd})
	return r.Close()
}

// readRecording refuses a recording that was cut short, since what is missing might have broken a promise.
func readRecording(path string) (events []event, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for decoder := json.NewDecoder(bufio.NewReader(file)); ; {
		var e event
		switch err := decoder.Decode(&e); {
		case err == io.EOF:
			return nil, fmt.Errorf("%s has no end", path)
		case err != nil:
			return nil, fmt.Errorf("%s: %w", path, err)
		case len(events) == 0 && e.Kind != kindRun:
			return nil, fmt.Errorf("%s is not a recording of arkcheck wide", path)
		case e.Kind == kindEnd:
			return events, nil
		}
		events = append(events, e)
	}
}
