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
	Keys  []record.Signer

	// From is the version that the change must follow, or 0 for the newest. For a claim it is the version of a release. Any number of
	// requests with one From make one change at most, and each learns what became of the next version.
	From uint64
	// FromDigest is that version's digest, if the caller knows it. After a rescue a number may belong to another record.
	FromDigest record.Digest
	// Request is a word of the caller's that makes all changes to the name which have it one request, for a caller that cannot know From.
	// Once a record has been signed for it, a repetition gets that record's outcome, whoever has settled it and whatever has become of
	// the name since. That lasts until Turn.ForgetRequest, and needs a Writer.Store.
	Request string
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
	// Exact says that the data must be saved byte for byte, and so cannot be given the comment that tells one writer's record from another's.
	Exact bool
	// Always says that a Transfer with a Revise makes a version even if the name is already as it asks.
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

	checked bool // Writer.Check has passed the change for Current
}

// ErrInapplicable is for Change.Revise.
var ErrInapplicable = errors.New("the change cannot be made to that version")

// contentAfter returns what the change makes of a version, which is nil for a name that was never claimed. Its data must be complete.
func (ch *Change) contentAfter(from *record.Record) (record.Content, error) {
	switch ch.Verb {
	case Claim:
		return client.DraftClaim(ch.Name, from, ch.Owner, ch.Data)
	case Set:
		return client.DraftSet(from, ch.Data)
	case Transfer:
		next, err := client.DraftTransfer(from, ch.Owner)
		if ch.Revise != nil {
			next.Data = ch.Data
		}
		return next, err
	}
	return client.DraftRelease(from)
}

// send has the client sign and save the version after from.
func (ch *Change) send(ctx context.Context, r Registry, from *record.Record) (*client.Outcome, error) {
	// Two writers of one change must be able to tell whose record has won. For a claim the client sees to that by itself.
	keys, _ := record.Uniquely(ch.Keys...)
	switch {
	case ch.Verb == Claim && ch.From != 0:
		return r.Reclaim(ctx, ch.Name, ch.From, ch.Owner, ch.Data, ch.Keys...)
	case ch.Verb == Claim:
		return r.Claim(ctx, ch.Name, ch.Owner, ch.Data, ch.Keys...)
	case ch.Verb == Set:
		return r.Set(ctx, from, ch.Data, keys...)
	case ch.Verb == Transfer && ch.Revise != nil && from.Held() && (ch.Always || !bytes.Equal(ch.Data, from.Data)):
		next, err := ch.contentAfter(from)
		if err != nil {
			return nil, err
		}
		signed, err := next.SignWith(r.Verifier().ID(), from, keys...)
		if err != nil {
			return nil, &client.RefusedError{Reason: err}
		}
		return r.SaveAfter(ctx, from, signed)
	case ch.Verb == Transfer:
		return r.Transfer(ctx, from, ch.Owner, keys...)
	}
	return r.Release(ctx, from, keys...)
}

// isNeedlessAt reports whether a version, which may be nil, is already as an edit, a transfer or a release asks.
func (ch *Change) isNeedlessAt(from *record.Record) bool {
	if from == nil || ch.Verb == Claim || ch.Always {
		return false
	}
	next, err := ch.contentAfter(from)
	return err == nil && from.SameState(&next) || ch.Verb == Release && from.Released()
}

func (ch *Change) canSignFor(o record.Owner) bool { return o.CanSign(record.PublicKeys(ch.Keys)) }

// isFrom reports whether r is the version that From names.
func (ch *Change) isFrom(r *record.Record) bool {
	return r.Version == ch.From && (ch.FromDigest.IsZero() || ch.FromDigest == r.Digest())
}
