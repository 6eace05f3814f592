package owner

import (
	"bytes"
	"context"
	"errors"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/record"
)

// A Verb is a kind of change.
type Verb string

const (
	Claim    Verb = "claim"
	Set      Verb = "set"
	Transfer Verb = "transfer"
	Release  Verb = "release"
)

// A Change is what an owner asks for.
type Change struct {
	Verb  Verb
	Name  string       // canonical
	Owner record.Owner // for Claim and Transfer
	Data  []byte       // for Claim, and for a Set without Revise
	// Extensions replace the name's, unless they are nil. They are for a caller that has called zonetext.Pin itself, since
	// its references are older than this call. Otherwise new references are pinned as the record is signed.
	Extensions record.Extensions
	// Memo replaces the name's memo, unless it is nil. Otherwise a Set keeps that, and a Transfer drops it.
	Memo []byte
	Keys []record.Signer

	// From is the version that the change must follow, or 0 for the newest. For a claim it is the version of a release. Any number of
	// requests with one From make one change at most, and each learns what became of the next version.
	From uint64
	// FromDigest is that version's digest, if the caller knows it. After a rescue a number may belong to another record.
	// Only the first DigestCompared bytes count.
	FromDigest record.Digest
	// Request is a word that gives the change its id, and must stand for this very change. A repetition gets the outcome
	// of the record that has the id, whoever has sent it and whatever has become of the name since. Before revision 3 of
	// the rules no record has an id, and a repetition is known only while the request's Entry lasts.
	Request string
	// New says that Request has just been drawn at random, so that no history can have its id.
	New bool
	// Retry says that an earlier run may have saved this claim with no id to show it. The claim then takes no released
	// name. Make sets it by itself if the Store has such a claim.
	Retry bool
	// WasClaimed says that the name of a claim is known to have been claimed before. Each claim that is sent is paid for,
	// so the name is then read first.
	WasClaimed bool
	// Current spares a lookup. It is one that the caller has made during this request. If the name has changed since, the change is Lost.
	Current *client.Result
	// Kept spares the read of the history. It returns the caller's copy of an earlier version, or nil, and is not trusted.
	Kept func(version uint64) *record.Record

	// Revise works out the data of a Set, or of a Transfer that changes the data too, from the version that it is to follow. It returns
	// ErrInapplicable, perhaps wrapped, if the change makes no sense for that version.
	Revise func(from *record.Record) ([]byte, error)
	// Recognises is for a Revise that reads more than the version, and so may give other data each time. It reports whether a run of
	// Revise on from could have given this data.
	Recognises func(from *record.Record, data []byte) bool
	// Redo says that Revise means the same whatever else has changed. If another write comes first, and there is no From, the
	// change is then made again, to that version.
	Redo bool
	// Resembles is for a Set whose Revise would do harm if it were applied to its own result, as an undo would. It reports whether
	// the last of some versions, which are a name's history up to that one, could be the work of the same request.
	Resembles func(history []*record.Record) bool
	// Always says that the change makes a version even if the name is already as it asks.
	Always bool
	// Confirmed says that a person will see the version that the change is made to, and agree, so that it is no blind repetition.
	Confirmed bool
	// ReplacesData is handed back in the Result, even after a crash. It says that the caller has seen or given all of the new data.
	ReplacesData bool

	// OnRead is shown each lookup of a claimed name that the change is about to be judged by. An error stops it.
	OnRead func(*client.Result) error
	// Approve is shown a change to a name that has an owner, unless it changes nothing or the keys cannot sign it. An error stops it.
	Approve func(from *record.Record, next *record.Content) error
	// Hold delays a signed record. It calls store, at the moment from which a crash should leave the record pending, and returns when
	// the record may leave. An error stops it.
	Hold func(ctx context.Context, store func() error) error

	id      record.RequestID
	checked bool // Writer.Check has passed the change for Current
}

// DigestCompared is how many bytes of a digest tell two records of one version apart, and few enough to be typed.
const DigestCompared = 8

// ErrInapplicable is for Change.Revise.
var ErrInapplicable = errors.New("the change cannot be made to that version")

// identify gives the change its id.
func (ch *Change) identify() {
	if ch.id = record.NewRequestID(); ch.Request != "" {
		ch.id = RequestID(ch.Request)
	}
}

// mayRepeat reports whether a record with the change's id may be anywhere in the name's history.
func (ch *Change) mayRepeat() bool { return ch.Request != "" && !ch.New && ch.From == 0 }

// contentAfter returns what the change makes of a version, which is nil for a name that was never claimed. Its data must be complete.
func (ch *Change) contentAfter(from *record.Record) (next record.Content, err error) {
	switch ch.Verb {
	case Claim:
		next, err = client.DraftClaim(ch.Name, from, ch.Owner, ch.Data)
	case Set:
		next, err = client.DraftSet(from, ch.Data)
	case Transfer:
		if next, err = client.DraftTransfer(from, ch.Owner); ch.Revise != nil {
			next.Data = ch.Data
		}
	default:
		return client.DraftRelease(from)
	}
	if ch.Memo != nil {
		next.Memo = ch.Memo
	}
	if ch.Extensions != nil {
		next.Extensions = ch.Extensions
	}
	return next, err
}

// keptBefore returns the caller's copy of the version before a record, if it has the right one.
func (ch *Change) keptBefore(later *record.Record) *record.Record {
	if ch.Kept == nil {
		return nil
	}
	if r := ch.Kept(later.Version - 1); r != nil && r.Digest() == later.Prev {
		return r
	}
	return nil
}

// isNeedlessAt reports whether a version, which may be nil, is already as an edit, a transfer or a release asks.
func (ch *Change) isNeedlessAt(from *record.Record) bool {
	if from == nil || ch.Verb == Claim || ch.Always {
		return false
	}
	if ch.Verb == Release {
		return from.Released()
	}
	next, err := ch.contentAfter(from)
	if ch.Verb == Transfer && ch.Memo == nil { // A memo is dropped only if the name changes hands.
		next.Memo = from.Memo
	}
	return err == nil && from.SameState(&next)
}

func (ch *Change) canSignFor(o record.Owner) bool { return o.CanSign(record.PublicKeys(ch.Keys)) }

// isFrom reports whether r is the version that From names.
func (ch *Change) isFrom(r *record.Record) bool {
	digest := r.Digest()
	isSame := bytes.Equal(ch.FromDigest[:DigestCompared], digest[:DigestCompared])
	return r.Version == ch.From && (isSame || ch.FromDigest.IsZero())
}
