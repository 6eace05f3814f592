package write

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client/internal/conn"
	"github.com/ark-registry/ark/client/internal/fault"
	"github.com/ark-registry/ark/client/internal/read"
	"github.com/ark-registry/ark/client/internal/send"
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

// Reclaim claims the version after one release.
func (wr *Writer) Reclaim(
	ctx context.Context, name string, released uint64, owner record.Owner, data []byte, keys ...record.Signer,
) (*Outcome, error) {
	cl, err := wr.newClaim(record.Content{Name: name, Owner: owner, Data: data}, keys)
	if err != nil {
		return nil, err
	}
	for {
		began := wr.Reconsider()
		outcome, err := cl.followRelease(ctx, released)
		// If the roster has changed meanwhile, retired keys may have passed an old release off as the newest version.
		if _, unknown := errors.AsType[*fault.UnknownError](err); unknown || wr.Reconsider() == began {
			return outcome, err
		}
	}
}

func (cl *claim) followRelease(ctx context.Context, released uint64) (*Outcome, error) {
	now, err := cl.reader.LookupPatiently(ctx, cl.wanted.Name)
	switch {
	case err != nil && len(cl.signed) > 0:
		return nil, fault.Undetermined("the name's newest version could not be read", err)
	case err != nil:
		return nil, err
	case released == 0 || now.Record == nil || now.Record.Version < released:
		return nil, &fault.RefusedError{Reason: fault.ErrNotCertified}
	case now.Record.SameAsked(&cl.wanted):
		return &Outcome{Certified: now.Certified(), Unchanged: !slices.ContainsFunc(cl.signed, now.Record.SameRequest)}, nil
	case now.Record.Version > released || !now.Record.Released():
		// The newest version alone cannot show that a record of this call has lost: a co-owner may have written after it.
		overtaken, err := cl.savedBefore(ctx, now.Certified())
		if err != nil {
			return nil, fault.Undetermined("the name has moved on, and whether this claim had it first could not be read", err)
		} else if overtaken != nil {
			return &Outcome{Certified: overtaken}, nil
		}
		return nil, &fault.LostError{Certified: now.Certified(), Loser: cl.rivalOf(now.Record)}
	}
	signed, err := cl.signAfter(ctx, now.Record)
	if err != nil {
		return nil, err
	}
	return cl.saveOwn(ctx, now.Record, signed)
}

// Since returns the Content.Since of a claim that is first made now.
func (wr *Writer) Since(ctx context.Context, name string) (uint64, error) {
	name, err := record.Canonical(name)
	if err != nil {
		return 0, &fault.RefusedError{Reason: err}
	}
	// A claim would wait for this lookup anyway.
	if format, err := wr.newestFormat(ctx); err != nil || format == record.Format1 {
		return 0, err
	}
	seen, err := wr.sender.SeenCheckpoint(ctx, name)
	if err != nil {
		return 0, err
	}
	return seen + 1, nil
}

// claimAny claims a name that may never have been claimed, or may have been released.
func (wr *Writer) claimAny(ctx context.Context, wanted record.Content, keys []record.Signer) (*Outcome, error) {
	cl, err := wr.newClaim(wanted, keys)
	if err != nil {
		return nil, err
	}
	if wanted.Request.IsZero() {
		cl.isNew = !wr.isRepeated && !wr.unsettled.mayHaveDropped(&cl.wanted)
		cl.signed = wr.unsettled.of(&cl.wanted)
	}
	if cl.isRetry = len(cl.signed) > 0; cl.isRetry {
		cl.wanted.Request = cmp.Or(cl.signed[0].Request, cl.wanted.Request)
	} else if err := cl.signFirst(ctx); err != nil {
		return nil, err
	}
	outcome, err := cl.send(ctx)
	_, isRefused := errors.AsType[*fault.RefusedError](err)
	switch isUnknown := errors.Is(err, fault.ErrOutcomeUnknown); {
	case isUnknown && cl.isRetry:
		wr.unsettled.replace(cl.signed[0], cl.signed)
	case isUnknown && wanted.Request.IsZero():
		wr.unsettled.add(cl.signed)
	case cl.isRetry && !isRefused:
		// Several calls may have resumed the same record at once. Only one may be told that the write is its own, or
		// each would think that it held a lock.
		if isFirst := wr.unsettled.replace(cl.signed[0], nil); !isFirst && err == nil && !outcome.Unchanged {
			outcome.Duplicate = true
		}
	}
	return outcome, err
}

func (cl *claim) signFirst(ctx context.Context) error {
	now, err := cl.Since(ctx, cl.wanted.Name)
	if err != nil {
		return err
	}
	if cl.isNew {
		cl.wanted.Since = now
	}
	_, err = cl.signAfter(ctx, nil)
	return err
}

// send delivers the claim's version 1, and goes on until the claim has an outcome.
func (cl *claim) send(ctx context.Context) (*Outcome, error) {
	first := cl.signed[0]
	if err := cl.permitCall(first); err != nil {
		return nil, err
	}
	ctx, cancel := cl.sender.ThroughDraw(ctx, first.Slot().Name)
	defer cancel()
	cl.loss = cl.sender.WatchLoss(first)
	defer cl.loss.Close()
	shown, err := cl.decideFirst(ctx, first)
	if err != nil {
		return nil, err
	}
	return cl.conclude(ctx, shown)
}

// conclude works out the result of a claim that was sent as version 1, once a seat has shown some certificate of the
// name.
func (cl *claim) conclude(ctx context.Context, shown *cert.Certified) (*Outcome, error) {
	first := cl.signed[0]
	if isOwn := !cl.isRetry && shown.Record.SameRequest(first); isOwn && cl.isTelling(first) && cl.Stands(shown) {
		return &Outcome{Certified: shown}, nil
	}
	// The certificate may be of any age, so it does not show who has the name now. Only the proof that comes with a
	// loss, or a lookup, shows that.
	outcome, err := cl.pursue(ctx, func() (*cert.Certified, error) { return cl.newest(ctx, shown) })
	// Only the certificate of the winner's version 1 states the lot of a draw. If the winner has already edited the
	// name, the losers must still be shown that certificate.
	if lost, ok := errors.AsType[*fault.LostError](err); ok && cl.isRival(shown) && cl.Stands(shown) && lost.Certified.Record.Owner.Equal(shown.Record.Owner) {
		return nil, &fault.LostError{Certified: shown, Loser: first}
	}
	return outcome, err
}

// concludeSigned is conclude for a claim that has been signed elsewhere.
func (wr *Writer) concludeSigned(ctx context.Context, r *record.Record, shown *cert.Certified, loss *send.LossWatch) (*Outcome, error) {
	cl := &claim{Writer: wr, loss: loss, wanted: r.Content, signed: []*record.Record{r}}
	outcome, err := cl.conclude(ctx, shown)
	if err == nil && !outcome.Certified.Record.SameContent(&r.Content) {
		return nil, &fault.LostError{Certified: outcome.Certified, Loser: cl.rivalOf(outcome.Certified.Record)}
	}
	return outcome, err
}

// isRival reports whether a certificate shows that a stranger's claim has won in a registry that holds draws.
func (cl *claim) isRival(shown *cert.Certified) bool {
	isOurs := func(key record.PublicKey) bool { return slices.Contains(cl.wanted.Owner.Keys, key) }
	statesLot := shown.Certificate != nil && shown.Record.SameSlot(&cl.signed[0].Content) && len(shown.Later) == 0
	return statesLot && cl.isDrawing(shown.Record.Slot().Name) && !slices.ContainsFunc(shown.Record.Owner.Keys, isOurs)
}

// A claim is one call's attempt on a name.
type claim struct {
	*Writer
	wanted record.Content // as for Writer.sign
	// isNew says that no earlier call can have saved the request, so that it may follow any release. A repetition may
	// follow only those that its Since allows for, or it would undo what the owner has done in between.
	isNew bool
	// isRetry says that signed comes from an earlier call. That may have been saved long ago, and the name be a stranger's
	// by now. So this call succeeds only if the name is as it asks.
	isRetry bool
	keys    []record.Signer
	signed  []*record.Record // the records that it has signed, beginning with version 1
	loss    *send.LossWatch  // nil once it has been used, or if the claim has none
}

func (wr *Writer) newClaim(wanted record.Content, keys []record.Signer) (_ *claim, err error) {
	wanted.Name, err = record.Canonical(wanted.Name)
	// Checking that a public key is valid costs more than a signature. A key that was derived from its secret in this
	// process needs no check, so only the others are checked.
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

// isTelling reports whether finding this record certified would prove that this call saved it, because no other request
// can have signed the same bytes. See record.Uniquely.
func (cl *claim) isTelling(own *record.Record) bool {
	return !own.Request.IsZero() || slices.ContainsFunc(cl.keys, isSecret)
}

// pursue works out a claim's result from the name's newest record. If that is a release, it claims the next version.
func (cl *claim) pursue(ctx context.Context, newest func() (*cert.Certified, error)) (*Outcome, error) {
	for {
		began := cl.Reconsider()
		current, err := newest()
		if err != nil {
			return nil, err
		}
		now := current.Record
		isHeld := now.SameAsked(&cl.wanted)
		if isHeld && slices.ContainsFunc(cl.signed, func(r *record.Record) bool { return r.SameSlot(&now.Content) }) {
			return &Outcome{Certified: current, Duplicate: !slices.ContainsFunc(cl.signed, now.SameRequest)}, nil
		}
		overtaken, err := cl.savedBefore(ctx, current)
		isOpen := cl.signed[0].MayFollow(now) // A seat has shown an old certificate.
		switch {
		case cl.Reconsider() != began && !cl.Stands(current): // The history has brought news of the roster.
			continue
		case err != nil:
			return nil, fault.Undetermined("the name has moved on, and whether this claim had it first could not be read", err)
		case overtaken != nil && !cl.isRetry && cl.isTelling(overtaken.Record):
			return &Outcome{Certified: overtaken}, nil
		case isHeld:
			return &Outcome{Certified: current, Unchanged: true}, nil
		case overtaken != nil && cl.isRetry:
			return nil, &fault.LostError{Certified: current}
		case overtaken != nil:
			return nil, &fault.UnknownError{Reasons: []error{fmt.Errorf("%w: %v", fault.ErrClaimedBefore, record.ErrNeedsFormat2)}}
		case !isOpen && !(cl.isNew && now.Released()):
			return nil, &fault.LostError{Certified: current, Loser: cl.rivalOf(now)}
		}

		var again *record.Record
		if isOpen {
			again = cl.signed[0].PlacedAfter(now)
		} else if again, err = cl.signAfter(ctx, now); err != nil {
			return nil, err
		}
		// The name was free at some moment during this call, so whichever record has the next version also got it
		// during this call. That does not follow if the roster has changed since the lookup: retired keys may have
		// passed off an old release as the newest version.
		outcome, err := cl.saveOwn(ctx, now, again)
		if _, refused := errors.AsType[*fault.RefusedError](err); refused && isOpen && !errors.Is(err, record.ErrBadSignature) {
			return nil, fault.Undetermined("it has been sent once, and could not be sent again", err)
		}
		if _, unknown := errors.AsType[*fault.UnknownError](err); unknown || cl.Reconsider() == began {
			return outcome, err
		}
	}
}

// rivalOf returns this call's record for the same version as another, or nil if it has signed none.
func (cl *claim) rivalOf(other *record.Record) *record.Record {
	for _, r := range slices.Backward(cl.signed) {
		if r.SameSlot(&other.Content) {
			return r
		}
	}
	return nil
}

// savedBefore returns the certificate of a record of this call's that is an earlier version than current, or nil if none is.
func (cl *claim) savedBefore(ctx context.Context, current *cert.Certified) (*cert.Certified, error) {
	for _, r := range cl.signed {
		if r.Version >= current.Record.Version {
			continue
		}
		certified, err := cl.traceBack(ctx, current, r)
		// The history may have to wait for a checkpoint, which can be slow to come while operators restart.
		for attempt := 0; fault.RetryAfter(err) > 0 && cl.Stands(current) && cl.PauseAfter(ctx, attempt, err); attempt++ {
			certified, err = cl.traceBack(ctx, current, r)
		}
		if certified != nil || err != nil {
			return certified, err
		}
	}
	return nil, nil
}

// traceBack returns the certificate of a claim, given that of its name's newest version, or nil if the claim has not
// won. Each record says which claim it comes from, and when the name was last freed before that. So a loser reads no
// history, unless the name has been released and claimed again since it signed.
func (wr *Writer) traceBack(ctx context.Context, newest *cert.Certified, claim *record.Record) (*cert.Certified, error) {
	if claim.Since == 0 || claim.Version > 1 {
		return wr.linkBackTo(ctx, newest, claim)
	}
	w, r := read.BeginWalk(ctx), newest.Record
	for page := []*record.Record(nil); !r.SameContent(&claim.Content); r, page = page[0], page[1:] {
		if r.Freed < claim.Since && !r.ComesFrom(claim) {
			return nil, nil
		}
		if len(page) > 0 {
			continue
		}
		var err error
		page, err = conn.UnderOneRoster(ctx, wr.Pool, func(ctx context.Context) ([]*record.Record, error) {
			return wr.reader.Page(ctx, w, record.Slot{Name: r.Slot().Name, Version: r.Version - 1}, r.Prev)
		})
		if err != nil {
			return nil, err
		}
	}
	return wr.reader.LinkBack(ctx, newest, r.Version)
}

// linkBackTo turns the certificate of a later version into r's. It returns nil if another record has r's version.
func (wr *Writer) linkBackTo(ctx context.Context, later *cert.Certified, r *record.Record) (*cert.Certified, error) {
	// An owner could keep others from a released name by first giving it a history too long to walk. So for a long one,
	// the word of five seats is taken instead.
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

// newest returns a record that has been the newest of the claim's name during this call. A seat's proof of the loss
// gives one. Without that it makes a lookup, and still takes the proof if that comes first.
func (cl *claim) newest(ctx context.Context, shown *cert.Certified) (*cert.Certified, error) {
	loss := cl.loss
	if cl.loss = nil; loss == nil { // A second call is for a change of roster.
		return cl.newestSince(ctx, cl.signed[0], shown)
	}
	if proven := loss.Newest(); proven != nil {
		return proven, nil
	}
	looking, stop := loss.Until(ctx)
	defer stop()
	now, err := cl.newestSince(looking, cl.signed[0], shown)
	if err == nil || looking.Err() == nil || ctx.Err() != nil {
		return now, err
	}
	if proven := loss.Newest(); proven != nil {
		return proven, nil
	}
	return cl.newestSince(ctx, cl.signed[0], shown)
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
		return nil, fault.Undetermined("the name has been claimed, but its newest version could not be read", err)
	case now.Record.Version == shown.Record.Version:
		return shown, nil
	}
	return now.Certified(), nil
}
