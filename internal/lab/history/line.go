package history

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"
)

// A line is an Event as the file spells it. The fields up to Prev are the benchmark's contract, and are always there.
type line struct {
	Op      Kind          `json:"op"`
	Name    string        `json:"name"`
	Start   time.Duration `json:"start_ns"`
	End     time.Duration `json:"end_ns"`
	Sent    string        `json:"sent,omitempty"`
	Outcome Outcome       `json:"outcome"`
	Version uint64        `json:"version"`
	Digest  string        `json:"digest"`
	Prev    string        `json:"prev"`

	AsSigned     string     `json:"as_signed,omitempty"`
	AllVersions  bool       `json:"all_versions,omitempty"` // the lookup is of Kind Versions
	Undocumented bool       `json:"undocumented,omitempty"`
	Client       int        `json:"client,omitempty"`
	Note         string     `json:"note,omitempty"`
	Error        string     `json:"error,omitempty"`
	SentRecord   []byte     `json:"sent_record,omitempty"`
	Records      [][]byte   `json:"records,omitempty"`
	Proof        []byte     `json:"proof,omitempty"`
	KnownRoster  uint64     `json:"known_roster,omitempty"`
	ByClaim      bool       `json:"by_claim,omitempty"`
	Fresh        bool       `json:"fresh,omitempty"`
	Operators    []Operator `json:"operators,omitempty"`
	Accused      []int      `json:"accused,omitempty"`
	Header       *Header    `json:"header,omitempty"`
	Also         []line     `json:"also,omitempty"`
}

// The file spells Answered as one of these, and has one kind of line that is no Event.
const (
	found  Outcome = "found"
	absent Outcome = "absent"
	run    Kind    = "run"
)

// outcomes lists how the two operations of the contract can end.
var outcomes = map[Kind][]Outcome{Write: {Saved, Lost, Refused, Unknown}, Lookup: {found, absent, Refused}}

func (l *line) isOperation() bool { return outcomes[l.Op] != nil }

func lineOf(e *Event) line {
	l := line{
		Op: e.Kind, Name: e.Name, Start: e.Start, End: e.End, Outcome: e.Outcome,
		Sent: e.Digests.Sent, Version: e.Digests.Version, Digest: e.Digests.Got, Prev: e.Digests.Prev, AsSigned: e.Digests.AsSigned,
		AllVersions: e.Kind == Versions, Undocumented: e.Outcome == Undocumented, Client: e.Client, ByClaim: e.ByClaim, Note: e.Note, Error: e.Error,
		SentRecord: e.Sent, Records: e.Got, Proof: e.Proof, KnownRoster: e.KnownRoster, Fresh: e.Fresh, Operators: e.Operators, Accused: e.Accused,
	}
	if l.AllVersions {
		l.Op = Lookup
	}
	switch {
	case l.Undocumented && l.Op == Write:
		l.Outcome = Unknown
	case l.Undocumented:
		l.Outcome = Refused
	case e.Outcome == Answered && l.Version > 0:
		l.Outcome = found
	case e.Outcome == Answered:
		l.Outcome = absent
	}
	return l
}

func (l *line) event() Event {
	e := Event{
		Kind: l.Op, Name: l.Name, Start: l.Start, End: l.End, Outcome: l.Outcome, Digests: Digests{l.Sent, l.Version, l.Digest, l.Prev, l.AsSigned},
		Client: l.Client, ByClaim: l.ByClaim, Note: l.Note, Error: l.Error,
		Sent: l.SentRecord, Got: l.Records, Proof: l.Proof, KnownRoster: l.KnownRoster, Fresh: l.Fresh, Operators: l.Operators, Accused: l.Accused,
	}
	if l.AllVersions {
		e.Kind = Versions
	}
	switch {
	case l.Undocumented:
		e.Outcome = Undocumented
	case l.Outcome == found || l.Outcome == absent:
		e.Outcome = Answered
	}
	return e
}

func (l *line) check() error {
	switch {
	case l.Op == run:
	case !slices.Contains(outcomes[l.Op], l.Outcome):
		return fmt.Errorf("a %q cannot end as %q", l.Op, l.Outcome)
	case l.Op == Lookup && (l.Outcome == found) != (l.Version > 0):
		return fmt.Errorf("a lookup cannot end as %q with version %d", l.Outcome, l.Version)
	}
	return nil
}

// ErrCutShort means that a file ends within a line. All that came before has been read.
var ErrCutShort = errors.New("the last line is cut short")

// Scan hands each event of a file to visit, and returns the header, which is zero if the file has none.
func Scan(in io.Reader, visit func(Event) error) (header Header, err error) {
	decoder := json.NewDecoder(in)
	for number := 1; ; number++ {
		var carrier line
		switch err = decoder.Decode(&carrier); err {
		case io.EOF:
			return header, nil
		case io.ErrUnexpectedEOF:
			return header, ErrCutShort
		case nil:
			err = carrier.check()
		}
		for _, l := range append([]line{carrier}, carrier.Also...) {
			if l.Header != nil {
				header = *l.Header
			} else if err == nil {
				err = visit(l.event())
			}
		}
		if err != nil {
			return header, fmt.Errorf("line %d: %w", number, err)
		}
	}
}
