package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// Claim registers a name for owner, whose keys sign. A nil error means that the name had this owner and this data at some
// moment during the call, so an interrupted Claim can be made again. If the name is held otherwise, the error is a
// *LostError with the record that holds it. Each call is a new claim, so one that is made again takes back a name that has been
// released meanwhile. To prevent that, keep the record that BeforeSend is shown, and give it to Save.
//
// The claim is sealed, and the name is not looked up until the claim has an outcome, because a lookup tells the operators what is wanted.
//
// A call whose record is saved succeeds, even if the name is edited, transferred or released before the call ends. It knows that
// record from an identical claim of long ago by its signature, which is made with record.Uniquely. A key that is kept elsewhere
// always makes the same signature. With such a key, the error for a claim that is saved and has been overtaken matches ErrClaimedBefore.
func (c *Client) Claim(ctx context.Context, name string, owner record.Owner, data []byte, keys ...record.Signer) (*Outcome, error) {
	cl := c.newClaim(name, owner, data, keys)
	first, err := cl.signAfter(nil)
	if err != nil {
		return nil, err
	}
	if err := c.permit(first); err != nil {
		return nil, err
	}
	shown, err := c.decide(ctx, nil, first, true)
	if err != nil {
		return nil, err
	}
	// The certificate may be of any age. Only a lookup says who has the name now.
	return cl.pursue(ctx, func() (*cert.Certified, error) { return c.newestSince(ctx, first, shown) })
}

// Reclaim is Claim for a name that has had an owner, and goes by what the name is now. It begins with a lookup, which would give
// away a name that was never claimed. It is the way on from ErrClaimedBefore, for a caller who knows that the earlier claim is old.
func (c *Client) Reclaim(ctx context.Context, name string, owner record.Owner, data []byte, keys ...record.Signer) (*Outcome, error) {
	cl := c.newClaim(name, owner, data, keys)
	return cl.pursue(ctx, func() (*cert.Certified, error) {
		now, err := c.lookupPatiently(ctx, name)
		switch {
		case err != nil && len(cl.signed) > 0:
			return nil, undetermined("the name's newest version could not be read", err)
		case err != nil:
			return nil, err
		case now.Record == nil:
			return nil, &RefusedError{Reason: ErrNotCertified}
		}
		return now.Certified(), nil
	})
}

// A claim is one call's attempt on a name.
type claim struct {
	*Client
	name   string
	owner  record.Owner
	data   []byte
	keys   []record.Signer
	unique bool             // no other call can have signed the same records
	signed []*record.Record // by this call
}

func (c *Client) newClaim(name string, owner record.Owner, data []byte, keys []record.Signer) *claim {
	cl := &claim{Client: c, name: name, owner: owner, data: data}
	cl.keys, cl.unique = record.Uniquely(keys...)
	return cl
}

// signAfter signs the version after a release, or version 1 if release is nil.
func (cl *claim) signAfter(release *record.Record) (*record.Record, error) {
	next, err := DraftClaim(cl.name, release, cl.owner, cl.data)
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
		began := cl.reconsider()
		current, err := newest()
		if err != nil {
			return nil, err
		}
		now := current.Record
		isHeld := holds(now, cl.owner, cl.data)
		if isHeld && slices.ContainsFunc(cl.signed, func(r *record.Record) bool { return r.Prev == now.Prev }) {
			return &Outcome{Certified: current}, nil
		}
		overtaken, err := cl.savedBefore(ctx, current)
		switch {
		case cl.reconsider() != began && !cl.stands(current): // The history has brought news of the roster.
			continue
		case err != nil:
			return nil, undetermined("the name has moved on, and whether this claim had it first could not be read", err)
		case isHeld:
			return &Outcome{Certified: current, Unchanged: overtaken == nil}, nil
		case overtaken != nil && cl.unique:
			return &Outcome{Certified: overtaken}, nil
		case overtaken != nil:
			return nil, &UnknownError{Reasons: []error{fmt.Errorf("%w, as version %d", ErrClaimedBefore, overtaken.Record.Version)}}
		case !now.Owner.IsNobody():
			return nil, &LostError{Certified: current}
		}

		again, err := cl.signAfter(now)
		if err != nil {
			return nil, err
		}
		// The name was free during this call, so whichever record has the next version got it during this call too. That does not
		// follow if the roster has changed since the lookup, for retired keys may have passed an old release off as the newest version.
		outcome, err := cl.SaveAfter(ctx, now, again)
		if _, unknown := errors.AsType[*UnknownError](err); unknown || cl.reconsider() == began {
			return outcome, err
		}
	}
}

// savedBefore returns the certificate of a record of this call's that is an earlier version than current, or nil if none is.
func (cl *claim) savedBefore(ctx context.Context, current *cert.Certified) (*cert.Certified, error) {
	for _, r := range cl.signed {
		if r.Version >= current.Record.Version {
			continue
		}
		certified, err := cl.linkBackTo(ctx, current, r)
		// The history is served only from checkpoints, which can be slow to come while operators restart.
		for attempt := 0; RetryAfter(err) > 0 && cl.stands(current) && cl.pauseAfter(ctx, attempt, err); attempt++ {
			certified, err = cl.linkBackTo(ctx, current, r)
		}
		if certified != nil || err != nil {
			return certified, err
		}
	}
	return nil, nil
}

// linkBackTo turns the certificate of a later version into r's. It returns nil if another record has r's version.
func (c *Client) linkBackTo(ctx context.Context, later *cert.Certified, r *record.Record) (*cert.Certified, error) {
	// An owner could keep others from a released name by giving it a long history first. The word of more seats than can lie
	// spares them the walk.
	if later.Record.Version-r.Version > wire.MaxHistory {
		_, err := underOneRoster(ctx, c, func(ctx context.Context) ([]*record.Record, error) {
			return c.beginWalk(ctx).page(ctx, r.Slot(), r.Digest())
		})
		if errors.Is(err, errOtherRecord) {
			return nil, nil
		}
	}
	next, err := c.linkBack(ctx, later, r.Version+1)
	if err != nil || next.Record.Prev != r.Digest() {
		return nil, err
	}
	next.Record, next.Later = r, append([]*record.Record{next.Record}, next.Later...)
	return next, nil
}

// newestSince returns the newest record of a name, for whose first claim a certificate has been shown.
func (c *Client) newestSince(ctx context.Context, claim *record.Record, shown *cert.Certified) (*cert.Certified, error) {
	now, err := c.lookupPatiently(ctx, claim.Name)
	for err == nil && !c.stands(shown) { // The lookup has brought news of the roster, and the certificate may be a forgery.
		if now.Record != nil && c.stands(now.Certified()) {
			return now.Certified(), nil
		}
		if shown, err = c.decideAgain(ctx, nil, claim); err != nil {
			return nil, err
		}
		now, err = c.lookupPatiently(ctx, claim.Name)
	}
	if err == nil && (now.Record == nil || now.Record.Version < shown.Record.Version) {
		err = errStaleAnswer
	}
	switch {
	case err != nil:
		return nil, undetermined("version 1 is decided, but the name's newest version could not be read", err)
	case now.Record.Version == shown.Record.Version:
		return shown, nil
	}
	return now.Certified(), nil
}
