package write

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client/internal/conn"
	"github.com/ark-registry/ark/client/internal/fault"
	"github.com/ark-registry/ark/client/internal/read"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// Claim registers a name for owner, whose keys sign.
func (wr *Writer) Claim(ctx context.Context, name string, owner record.Owner, data []byte, keys ...record.Signer) (*Outcome, error) {
	cl := wr.newClaim(name, owner, data, keys)
	first, err := cl.signAfter(nil)
	if err != nil {
		return nil, err
	}
	if err := wr.permitCall(ctx, first); err != nil {
		return nil, err
	}
	ctx, cancel := wr.sender.ThroughDraw(ctx, first.Slot().Name)
	defer cancel()
	shown, err := wr.decideFirst(ctx, first)
	switch {
	case err != nil:
		return nil, err
	case cl.unique && shown.Record.Digest() == first.Digest() && wr.Stands(shown):
		// Nobody had this record before the call signed it, so the name became the owner's during the call.
		return &Outcome{Certified: shown}, nil
	}
	// The certificate may be of any age. Only a lookup says who has the name now.
	outcome, err := cl.pursue(ctx, func() (*cert.Certified, error) { return wr.newestSince(ctx, first, shown) })
	// Only the winner's first certificate states the lot of a draw, and a quick edit must not keep that from the losers.
	if lost, ok := errors.AsType[*fault.LostError](err); ok && cl.isRival(shown) && wr.Stands(shown) && lost.Certified.Record.Owner.Equal(shown.Record.Owner) {
		return nil, &fault.LostError{Certified: shown, Loser: first}
	}
	return outcome, err
}

// isRival reports whether a certificate shows that a stranger has won version 1 of a name in a registry that holds draws.
func (cl *claim) isRival(shown *cert.Certified) bool {
	isOurs := func(key record.PublicKey) bool { return slices.Contains(cl.wanted.Owner.Keys, key) }
	return cl.isDrawing(shown.Record) && shown.Certificate != nil && shown.Record.Version == 1 && len(shown.Later) == 0 && !slices.ContainsFunc(shown.Record.Owner.Keys, isOurs)
}

// Reclaim is Claim for a name whose version released is a release.
func (wr *Writer) Reclaim(ctx context.Context, name string, released uint64, owner record.Owner, data []byte, keys ...record.Signer) (*Outcome, error) {
	if released == 0 {
		return nil, &fault.RefusedError{Reason: fault.ErrNotCertified}
	}
	cl := wr.newClaim(name, owner, data, keys)
	cl.released = released
	return cl.pursue(ctx, func() (*cert.Certified, error) {
		now, err := wr.reader.LookupPatiently(ctx, name)
		switch {
		case err != nil && len(cl.signed) > 0:
			return nil, fault.Undetermined("the name's newest version could not be read", err)
		case err != nil:
			return nil, err
		case now.Record == nil:
			return nil, &fault.RefusedError{Reason: fault.ErrNotCertified}
		}
		return now.Certified(), nil
	})
}

// A claim is one call's attempt on a name.
type claim struct {
	*Writer
	name     string
	wanted   record.Content // only its owner and its data are set
	released uint64         // the version of the only release that it may follow, or 0 if the caller has named none
	keys     []record.Signer
	unique   bool             // no other call can have signed the same records
	signed   []*record.Record // by this call
}

func (wr *Writer) newClaim(name string, owner record.Owner, data []byte, keys []record.Signer) *claim {
	cl := &claim{Writer: wr, name: name, wanted: record.Content{Owner: owner, Data: data}}
	cl.keys, cl.unique = record.Uniquely(keys...)
	return cl
}

// signAfter signs the version after a release, or version 1 if release is nil.
func (cl *claim) signAfter(release *record.Record) (*record.Record, error) {
	next, err := DraftClaim(cl.name, release, cl.wanted.Owner, cl.wanted.Data)
	if err != nil {
		return nil, err
	}
	r, err := cl.sign(next, release, cl.keys)
	if err == nil {
		cl.signed = append(cl.signed, r)
	}
	return r, err
}

// pursue ends a claim by the name's newest record, and claims the next version if that is a release.
func (cl *claim) pursue(ctx context.Context, newest func() (*cert.Certified, error)) (*Outcome, error) {
	for {
		began := cl.Reconsider()
		current, err := newest()
		if err != nil {
			return nil, err
		}
		now := current.Record
		isHeld := now.SameState(&cl.wanted)
		if isHeld && slices.ContainsFunc(cl.signed, func(r *record.Record) bool { return r.Prev == now.Prev }) {
			return &Outcome{Certified: current}, nil
		}
		overtaken, err := cl.savedBefore(ctx, current)
		mayFollow := err == nil && overtaken == nil && now.Released() && cl.mayFollow(ctx, current)
		switch {
		case cl.Reconsider() != began && !cl.Stands(current): // The history has brought news of the roster.
			continue
		case err != nil:
			return nil, fault.Undetermined("the name has moved on, and whether this claim had it first could not be read", err)
		case isHeld:
			return &Outcome{Certified: current, Unchanged: overtaken == nil}, nil
		case overtaken != nil && cl.unique:
			return &Outcome{Certified: overtaken}, nil
		case overtaken != nil:
			return nil, &fault.UnknownError{Reasons: []error{fmt.Errorf("%w, as version %d", fault.ErrClaimedBefore, overtaken.Record.Version)}}
		case !mayFollow:
			return nil, &fault.LostError{Certified: current, Loser: cl.rivalOf(now)}
		}

		again, err := cl.signAfter(now)
		if err != nil {
			return nil, err
		}
		// The name was free during this call, so whichever record has the next version got it during this call too. That does not
		// follow if the roster has changed since the lookup, for retired keys may have passed an old release off as the newest version.
		outcome, err := cl.SaveAfter(ctx, now, again)
		if _, unknown := errors.AsType[*fault.UnknownError](err); unknown || cl.Reconsider() == began {
			return outcome, err
		}
	}
}

// rivalOf returns this call's record for the same version as another, or nil if it has signed none.
func (cl *claim) rivalOf(other *record.Record) *record.Record {
	for _, r := range slices.Backward(cl.signed) {
		if r.Version == other.Version {
			return r
		}
	}
	return nil
}

// mayFollow reports whether the claim may take the version after a release. A call that repeats an earlier one must not, or it would
// undo what the owner has done since. So the caller must have named the release, or else the history must show that no earlier
// call has been saved. An owner can make a history as long as it likes, and only one that fits a page is read.
func (cl *claim) mayFollow(ctx context.Context, release *cert.Certified) bool {
	if version := release.Record.Version; cl.released != 0 || version > wire.MaxHistory {
		return version == cl.released
	}
	search := func(ctx context.Context) (bool, error) { return cl.wasMadeBefore(ctx, release.Record) }
	made, err := conn.UnderOneRoster(ctx, cl.Pool, search)
	for attempt := 0; fault.RetryAfter(err) > 0 && cl.Stands(release) && cl.PauseAfter(ctx, attempt, err); attempt++ {
		made, err = conn.UnderOneRoster(ctx, cl.Pool, search)
	}
	return err == nil && !made
}

// wasMadeBefore reports whether a version before a release is a claim with this owner and this data. It holds one page at a time, so
// that readers of long histories, who share a budget, cannot keep a claim from its name.
func (cl *claim) wasMadeBefore(ctx context.Context, release *record.Record) (bool, error) {
	w, later := read.BeginWalk(ctx), release
	for later.Version > 1 {
		page, err := cl.reader.Page(ctx, w, record.Slot{Name: later.Slot().Name, Version: later.Version - 1}, later.Prev)
		if err != nil {
			return false, err
		}
		for _, r := range page {
			if r.Released() && later.SameState(&cl.wanted) {
				return true, nil
			}
			later = r
		}
	}
	return later.SameState(&cl.wanted), nil
}

// savedBefore returns the certificate of a record of this call's that is an earlier version than current, or nil if none is.
func (cl *claim) savedBefore(ctx context.Context, current *cert.Certified) (*cert.Certified, error) {
	for _, r := range cl.signed {
		if r.Version >= current.Record.Version {
			continue
		}
		certified, err := cl.linkBackTo(ctx, current, r)
		// The history may have to wait for a checkpoint, which can be slow to come while operators restart.
		for attempt := 0; fault.RetryAfter(err) > 0 && cl.Stands(current) && cl.PauseAfter(ctx, attempt, err); attempt++ {
			certified, err = cl.linkBackTo(ctx, current, r)
		}
		if certified != nil || err != nil {
			return certified, err
		}
	}
	return nil, nil
}

// linkBackTo turns the certificate of a later version into r's. It returns nil if another record has r's version.
func (wr *Writer) linkBackTo(ctx context.Context, later *cert.Certified, r *record.Record) (*cert.Certified, error) {
	// An owner could keep others from a released name by giving it a long history first. The word of more seats than can lie
	// spares them the walk.
	if later.Record.Version-r.Version > wire.MaxHistory {
		_, err := conn.UnderOneRoster(ctx, wr.Pool, func(ctx context.Context) ([]*record.Record, error) {
			return wr.reader.Page(ctx, read.BeginWalk(ctx), r.Slot(), r.Digest())
		})
		if errors.Is(err, read.ErrOtherRecord) {
			return nil, nil
		}
	}
	next, err := wr.reader.LinkBack(ctx, later, r.Version+1)
	if err != nil || next.Record.Prev != r.Digest() {
		return nil, err
	}
	next.Record, next.Later = r, append([]*record.Record{next.Record}, next.Later...)
	return next, nil
}

// newestSince returns the newest record of a name, for whose first claim a certificate has been shown.
func (wr *Writer) newestSince(ctx context.Context, claim *record.Record, shown *cert.Certified) (*cert.Certified, error) {
	now, err := wr.reader.LookupPatiently(ctx, claim.Name)
	for err == nil && !wr.Stands(shown) { // The lookup has brought news of the roster, and the certificate may be a forgery.
		if now.Record != nil && wr.Stands(now.Certified()) {
			return now.Certified(), nil
		}
		if shown, err = wr.decideAgain(ctx, nil, claim); err != nil {
			return nil, err
		}
		now, err = wr.reader.LookupPatiently(ctx, claim.Name)
	}
	if err == nil && (now.Record == nil || now.Record.Version < shown.Record.Version) {
		err = fault.ErrStaleAnswer
	}
	switch {
	case err != nil:
		return nil, fault.Undetermined("version 1 is decided, but the name's newest version could not be read", err)
	case now.Record.Version == shown.Record.Version:
		return shown, nil
	}
	return now.Certified(), nil
}
