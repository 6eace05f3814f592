package write

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client/internal/conn"
	"github.com/ark-registry/ark/client/internal/fault"
	"github.com/ark-registry/ark/client/internal/read"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/zonetext"
	"github.com/ark-registry/ark/record"
)

// Claim registers a name for owner, whose keys sign.
func (wr *Writer) Claim(ctx context.Context, name string, owner record.Owner, data []byte, keys ...record.Signer) (*Outcome, error) {
	if err := zonetext.CheckAddresses(name, nil, data); err != nil {
		return nil, &fault.RefusedError{Reason: err}
	}
	return wr.claimAny(ctx, record.Content{Name: name, Owner: owner, Data: data}, keys)
}

// claimAny claims a name that may never have been claimed, or may have been released.
func (wr *Writer) claimAny(ctx context.Context, wanted record.Content, keys []record.Signer) (*Outcome, error) {
	cl, err := wr.newClaim(wanted, keys)
	if err != nil {
		return nil, err
	}
	// The Client may not have heard of the amendment that brings format 2. The claim would wait for this lookup anyway.
	if wr.Verifier.Roster().Rules.RecordFormat() == record.Format1 {
		if _, err := wr.reader.LookupPatiently(ctx, record.RosterName); err != nil {
			return nil, err
		}
	}
	first, err := cl.signAfter(ctx, nil)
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
	case shown.Record.SameRequest(first) && cl.isTelling(first) && wr.Stands(shown):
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
	statesLot := shown.Certificate != nil && shown.Record.Version == 1 && len(shown.Later) == 0
	return statesLot && cl.isDrawing(shown.Record.Slot().Name) && !slices.ContainsFunc(shown.Record.Owner.Keys, isOurs)
}

// Reclaim is Claim for a name whose version released is a release.
func (wr *Writer) Reclaim(ctx context.Context, name string, released uint64, owner record.Owner, data []byte, keys ...record.Signer) (*Outcome, error) {
	if released == 0 {
		return nil, &fault.RefusedError{Reason: fault.ErrNotCertified}
	}
	if err := zonetext.CheckAddresses(name, nil, data); err != nil {
		return nil, &fault.RefusedError{Reason: err}
	}
	cl, err := wr.newClaim(record.Content{Name: name, Owner: owner, Data: data}, keys)
	if err != nil {
		return nil, err
	}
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
	wanted   record.Content // as for Writer.sign
	released uint64         // the version of the only release that it may follow, or 0 if the caller has named none
	keys     []record.Signer
	signed   []*record.Record // by this call
}

func (wr *Writer) newClaim(wanted record.Content, keys []record.Signer) (_ *claim, err error) {
	wanted.Name, err = record.Canonical(wanted.Name)
	// The check of a key costs more than a signature, and one that was made from its secret here needs none.
	foreign := slices.DeleteFunc(slices.Clone(wanted.Owner.Keys), func(public record.PublicKey) bool {
		return slices.ContainsFunc(keys, func(key record.Signer) bool { return isSecret(key) && key.Public() == public })
	})
	if err := cmp.Or(err, record.Owner{Keys: foreign}.CheckKeys()); err != nil {
		return nil, &fault.RefusedError{Reason: err}
	}
	if wanted.Request.IsZero() {
		wanted.Request = record.NewRequestID()
	}
	return &claim{Writer: wr, wanted: wanted, keys: keys}, nil
}

// signAfter signs the version after a release, or version 1 if release is nil.
func (cl *claim) signAfter(ctx context.Context, release *record.Record) (*record.Record, error) {
	r, err := cl.sign(ctx, cl.wanted, release, cl.keys)
	if err == nil {
		cl.signed = append(cl.signed, r)
	}
	return r, err
}

// isTelling reports whether no other request can have signed the same record as this call. See randomised.
func (cl *claim) isTelling(own *record.Record) bool {
	return !own.Request.IsZero() || slices.ContainsFunc(cl.keys, isSecret)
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
		isHeld := now.SameAsked(&cl.wanted)
		if isHeld && slices.ContainsFunc(cl.signed, func(r *record.Record) bool { return r.Prev == now.Prev }) {
			return &Outcome{Certified: current, Duplicate: !slices.ContainsFunc(cl.signed, now.SameRequest)}, nil
		}
		overtaken, err := cl.savedBefore(ctx, current)
		mayFollow := err == nil && overtaken == nil && now.Released() && cl.mayFollow(ctx, current)
		switch {
		case cl.Reconsider() != began && !cl.Stands(current): // The history has brought news of the roster.
			continue
		case err != nil:
			return nil, fault.Undetermined("the name has moved on, and whether this claim had it first could not be read", err)
		case overtaken != nil && cl.isTelling(overtaken.Record):
			return &Outcome{Certified: overtaken}, nil
		case isHeld:
			return &Outcome{Certified: current, Unchanged: true}, nil
		case overtaken != nil:
			return nil, fault.Undetermined("this claim or an older one is saved, and overtaken", record.ErrNeedsFormat2)
		case !mayFollow:
			return nil, &fault.LostError{Certified: current, Loser: cl.rivalOf(now)}
		}

		again, err := cl.signAfter(ctx, now)
		if err != nil {
			return nil, err
		}
		// The name was free during this call, so whichever record has the next version got it during this call too. That does not
		// follow if the roster has changed since the lookup, for retired keys may have passed an old release off as the newest version.
		outcome, err := cl.saveOwn(ctx, now, again)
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
			if r.Released() && later.SameAsked(&cl.wanted) {
				return true, nil
			}
			later = r
		}
	}
	return later.SameAsked(&cl.wanted), nil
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
