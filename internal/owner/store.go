package owner

import (
	"context"
	"crypto/sha256"
	"encoding/json"

	"github.com/ark-registry/ark/record"
)

// A State says how far a request has got. An entry only moves down this list, and may be deleted at any step.
type State string

const (
	// Signed means that the request's record may have been sent, and that nobody has been given its outcome. A name has
	// one such entry at most, and its next writer settles that first.
	Signed State = "signed"
	// Decided means that a different request has found the record saved. The entry is kept so that a repetition of its
	// own request can be given that outcome.
	Decided State = "decided"
	// Reported means that the request's caller has the outcome, and has asked for it to be kept. See Turn.Keep.
	Reported State = "reported"
)

// An Entry is all that is stored about one request. It marshals as JSON.
type Entry struct {
	Name  string           `json:"-"`
	ID    record.RequestID `json:"id"`
	State State            `json:"state"`
	// Worded is set if the id comes from a Change.Request. Only a caller with the same Request then counts as repeating
	// this one.
	Worded       bool `json:"worded,omitempty"`
	ReplacesData bool `json:"replaces_data,omitempty"` // as in Change

	Record []byte `json:"record,omitempty"` // while Signed

	// Once the request has an outcome, these are the status and the certified record of its Result.
	Status  Status        `json:"status,omitempty"`
	Version uint64        `json:"version,omitempty"`
	Digest  record.Digest `json:"digest,omitzero"`

	Note json.RawMessage `json:"note,omitempty"` // the caller's, once Reported
}

// A Store keeps the entries of requests, for any number of goroutines and processes.
type Store interface {
	// Lock waits for the sole right to change a name's entries, for as long as ctx lasts. It calls waiting if somebody
	// else has that. The death of a process ends its locks.
	Lock(ctx context.Context, name string, waiting func()) (unlock func(), err error)
	// Signed returns the name's entry whose state is Signed, or nil. An entry that cannot be read is an error.
	Signed(name string) (*Entry, error)
	// Get returns the entry of a request, in whichever state, or nil.
	Get(name string, id record.RequestID) (*Entry, error)
	// Put adds an entry, or replaces the one with its name and id. If it succeeds, that outlasts a power cut. If it
	// fails, it may still have taken effect.
	Put(e *Entry) error
	// Delete removes an entry, as durably as Put stores one. It succeeds if there is none.
	Delete(name string, id record.RequestID) error
}

// RequestID returns the id of the records that are signed for a Change.Request.
func RequestID(word string) record.RequestID {
	sum := sha256.Sum256([]byte(word))
	return record.RequestID(sum[:])
}

// idOf returns the id under which a record's entry is stored if its request has no word. A record in format 1 has no
// id, so its digest is used.
func idOf(r *record.Record) record.RequestID {
	if digest := r.Digest(); r.Request.IsZero() {
		return record.RequestID(digest[:])
	}
	return r.Request
}

// ended returns the entry in a state that has an outcome.
func (e Entry) ended(state State, result *Result) *Entry {
	r := result.Certified.Record
	e.State, e.Record, e.Status, e.Version, e.Digest = state, nil, result.Status, r.Version, r.Digest()
	return &e
}

// noStore stands in for a Writer.Store that is nil.
type noStore struct{}

func (noStore) Lock(context.Context, string, func()) (func(), error) { return func() {}, nil }
func (noStore) Signed(string) (*Entry, error)                        { return nil, nil }
func (noStore) Get(string, record.RequestID) (*Entry, error)         { return nil, nil }
func (noStore) Put(*Entry) error                                     { return nil }
func (noStore) Delete(string, record.RequestID) error                { return nil }
