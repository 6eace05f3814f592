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
	// Extensions replace the name's, unless they are nil. Usually they are nil, and new references in the data are
	// pinned as the record is signed. A caller whose references were made earlier calls zonetext.Pin itself, and passes
	// the result here.
	Extensions record.Extensions
	// Memo replaces the name's memo, unless it is nil. Otherwise a Set keeps that, and a Transfer drops it.
	Memo []byte
	// Remember may return a memo in place of the one that next would get. It must depend on its arguments alone.
	Remember func(from *record.Record, next *record.Content) []byte
	Keys     []record.Signer

	// From is the version that the change must follow, or 0 for the newest. For a claim it is the version of a release.
	// However many requests have the same From, at most one makes a change, and each learns what became of the next
	// version.
	From uint64
	// FromDigest is the digest of version From, if the caller knows it. After a rescue a number may belong to another
	// record. Only the first DigestCompared bytes count.
	FromDigest record.Digest
	// Request is the caller's idempotency key, called its word, from which the change's id is derived. It must be used
	// for this change only. A repetition with the same word gets the outcome of the record that has the id, whoever has
	// sent it and whatever has become of the name since.
	//
	// Before revision 3 of the rules records have no id, so a repetition is recognised only while the request's Entry
	// lasts.
	Request string
	// Shared says that callers with another Store may give the same Request. They can know of this run only by its id.
	// So a change with no From then makes a version even if the name is already as it asks: see also IdleError.
	Shared bool
	// MayLackID says that a run of a Shared request may have been made before revision 3, and so have left no id.
	MayLackID bool
	// New says that Request has just been drawn at random, so that there is no need to search the name's history for
	// its id.
	New bool
	// Retry says that an earlier run may have saved this claim, with no id by which to recognise it. The claim then
	// does not take a released name, since it could undo a release made after that run.
	Retry bool
	// WasClaimed says that the name of a claim is known to have been claimed before. The name is then read first, which
	// gives nothing away and may save paying for a claim that cannot win.
	WasClaimed bool
	// Current is a lookup of the name that the caller has made during this request, which spares another. If the name
	// has changed since, the change is Lost.
	Current *client.Result
	// Kept spares the read of the history. It returns the caller's copy of an earlier version, or nil, and is not trusted.
	Kept func(version uint64) *record.Record

	// Revise works out the data of a Set, or of a Transfer that changes the data too, from the version that it is to follow. It returns
	// ErrInapplicable, perhaps wrapped, if the change makes no sense for that version.
	Revise func(from *record.Record) ([]byte, error)
	// Recognises is needed if Revise depends on more than the version, and so may give other data each time. It reports
	// whether some run of Revise on from could have given this data. That is how a retry recognises its earlier result.
	Recognises func(from *record.Record, data []byte) bool
	// Redo says that Revise can be applied to any version, whatever else has changed. Then, if another write comes
	// first and there is no From, the change is made again to the new version.
	Redo bool
	// Resembles is for a Set whose Revise would do harm if it ran twice, as an undo would. It is given a name's history
	// up to some version, and reports whether that version could be the result of the same request. If so, the change
	// fails with a RepeatError.
	Resembles func(history []*record.Record) bool
	// Always says that the change makes a version even if the name is already as it asks.
	Always bool
	// Confirmed says that a person will see the version that is being changed, and agree. The change then needs no
	// check against being a blind retry.
	Confirmed bool
	// ReplacesData is handed back in the Result, even after a crash. It says that the caller has seen or given all of the new data.
	ReplacesData bool

	// OnRead is shown each lookup of a claimed name that the change is about to be judged by. An error stops it.
	OnRead func(*client.Result) error
	// Approve is asked before a change to a name that has an owner is signed, and an error from it stops the change. It
	// is not asked if the change alters nothing, or the keys cannot sign it.
	Approve func(from *record.Record, next *record.Content) error
	// Hold, if set, delays a signed record before it is sent. It must call store at the moment from which a crash
	// should leave the record pending, and return when the record may be sent. An error stops the change.
	Hold func(ctx context.Context, store func() error) error

	id       record.RequestID
	isTraced bool // the history has a version that may be this request's
	checked  bool // Writer.Check has passed the change for Current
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

// mayRepeat reports whether the change may be a repetition whose record could be anywhere in the name's history.
func (ch *Change) mayRepeat() bool { return ch.Request != "" && !ch.New && ch.From == 0 }

// contentAfter returns the content that results from applying the change to from, which is nil for a name that was
// never claimed. The change's Data must be complete.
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
	if ch.Remember != nil && ch.Verb != Claim && err == nil {
		if memo := ch.Remember(from, &next); memo != nil {
			next.Memo = memo
		}
	}
	if ch.Extensions != nil {
		next.Extensions = ch.Extensions
	}
	return next, err
}

// kept returns the caller's copy of a version, if it has the right one.
func (ch *Change) kept(version uint64, digest record.Digest) *record.Record {
	if ch.Kept == nil {
		return nil
	}
	if r := ch.Kept(version); r != nil && r.Digest() == digest {
		return r
	}
	return nil
}

// needsTrace reports whether the change must make a version after r even if it has nothing to do. Otherwise a
// repetition would find no sign of this run, and would undo whatever had been written in between. A version in format 1
// that is as a MayLackID change asks is such a sign to other callers.
func (ch *Change) needsTrace(r *record.Record) bool {
	return ch.Shared && ch.From == 0 && !ch.isTraced && !(ch.MayLackID && r.Format == record.Format1)
}

// isNeedlessAt reports whether an edit, a transfer or a release would leave a version as it is. from may be nil.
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
