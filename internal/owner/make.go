package owner

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/zonetext"
	"github.com/ark-registry/ark/record"
)

// maxRedos bounds how often a change is made again because another writer came first. Each time, one of them has succeeded.
const maxRedos = 100

// draftPatience is how long the draft of a claim waits for the checkpoint that gives it its Since.
const draftPatience = 5 * time.Second

// Make carries a change out. The caller must pass the Result on, and then call Reported or Keep.
func (t *Turn) Make(ctx context.Context, ch Change) (*Result, error) {
	ch.identify()
	for redos := 0; ; redos++ {
		if err := t.begin(ctx); err != nil {
			return nil, err
		}
		if redos > 0 || t.settled != nil {
			ch.Current, ch.checked = nil, false
		}
		t.entry = Entry{Name: t.name, ID: ch.id, Worded: ch.Request != "", ReplacesData: ch.ReplacesData}
		result, err := t.resolve(ctx, ch)
		if err != nil {
			return nil, err
		}
		t.unreported = &outcome{entry: t.entry, result: result}
		if mayRedo := ch.Redo && ch.From == 0; redos >= maxRedos || !result.isTraceless && (result.Status != Lost || !mayRedo) {
			return result, nil
		}
		t.w.notify(Redoing, t.name, result.Certified.Record.Version)
	}
}

// resolve returns the outcome that the change's request has already. If it has none, resolve signs and sends a new
// record.
func (t *Turn) resolve(ctx context.Context, ch Change) (*Result, error) {
	if ch.Request != "" {
		if result, err := t.recall(ctx, &ch); result != nil || err != nil {
			return result, err
		}
	}
	result, err := t.attempt(ctx, ch)
	if _, isUnowned := errors.AsType[*zonetext.UnownedError](err); isUnowned && ch.mayRepeat() {
		// The data refers to a name with no owner. That name may have had one when an earlier run saved this request,
		// so look for that run's record before failing.
		if own, unread := t.Find(ctx, ch); own != nil || unread != nil {
			return own, unread
		}
	}
	if err != nil || ch.Verb != Claim || ch.From != 0 || result.Status == Saved {
		return result, err
	}
	return t.pursueClaim(ctx, ch, result)
}

// pursueClaim goes on with a claim whose record has not won. The history is searched only now, since before the claim
// was sent a lookup would have revealed a free name that somebody wants.
func (t *Turn) pursueClaim(ctx context.Context, ch Change, result *Result) (*Result, error) {
	shown := result.Certified.Record
	if own, err := t.hasRun(ctx, &ch, shown); own != nil || err != nil {
		return own, err
	}
	switch {
	case result.Status == Unchanged && ch.needsTrace(shown):
		return t.leaveTrace(ctx, ch, shown)
	case shown.Held() || ch.Retry:
		return result, nil
	}
	// The name was released after the claim's Since, so claim it again from that release.
	ch.From, ch.FromDigest = shown.Version, shown.Digest()
	return t.signAndSend(ctx, &ch, shown)
}

// leaveTrace saves a version that has the change's id, and is otherwise as the one before.
func (t *Turn) leaveTrace(ctx context.Context, ch Change, from *record.Record) (*Result, error) {
	ch.Verb, ch.Data = Set, from.Data
	return t.signAndSend(ctx, &ch, from)
}

// Draft returns what Make would sign, and the version that it follows, for keys that are kept elsewhere. A claim is drafted as
// version 1, with no lookup of its name, unless it has a From or released is set.
func (t *Turn) Draft(ctx context.Context, ch Change, released bool) (next record.Content, from *record.Record, err error) {
	if err := t.begin(ctx); err != nil {
		return next, nil, err
	}
	reading, cancel := t.w.limit(ctx)
	defer cancel()
	current, err := t.newest(reading, &ch, released)
	if err != nil {
		return next, nil, err
	}
	from = current.Record
	if ch.From != 0 && from != nil && !ch.isFrom(from) {
		return next, nil, &StaleError{ch.From, from}
	}
	if err := ch.prepare(from, true); err != nil {
		return next, nil, err
	}
	if next, err = ch.contentAfter(from); err != nil {
		return next, nil, err
	}
	pinning, cancel := t.w.limit(ctx) // The time limit starts afresh, since the user may have spent long in an editor.
	defer cancel()
	if from == nil && t.format() == record.Format2 {
		// A draft can be made with no network. It then has no Since, and takes only a name that has never been claimed.
		brief, cancel := context.WithTimeout(pinning, draftPatience)
		defer cancel()
		next.Since, _ = t.w.Registry.Since(brief, t.name)
	}
	err = t.complete(pinning, &ch, &next, from)
	return next, from, err
}

func (t *Turn) format() record.Format { return t.w.Registry.Verifier().Roster().Rules.RecordFormat() }

// complete fills in a draft's format, its random id, its tenure and the pins of its references. It fails wherever the
// signing of that draft would.
func (t *Turn) complete(ctx context.Context, ch *Change, next *record.Content, from *record.Record) error {
	blank := record.After(t.name, from, t.format())
	next.Format, next.Request, next.Tenure, next.Freed = blank.Format, blank.Request, blank.Tenure, blank.Freed
	if from != nil {
		next.Since = blank.Since
	}
	isOwn := func(lost *record.Record) bool { return ch.asRequest().Made(from, lost) }
	if err := t.spareLost(ctx, next.Version, isOwn); err != nil {
		return err
	}
	return zonetext.Pin(next, from, func(name string) (*record.Record, error) {
		found, err := t.w.Lookup(ctx, name)
		if err != nil {
			return nil, &ReadError{Name: name, Cause: err}
		}
		return found.Record, nil
	})
}

// Check returns the error with which Make would refuse a change, and signs nothing. It is for a caller that has many
// changes, and has looked all their names up at once. current is nil for a name that was never claimed, and for a
// claim, whose name is not read.
//
// Make does not read the name again for a change that has passed Check. It signs the version after current, so the
// change is Lost if another writer has come between.
func (w *Writer) Check(ctx context.Context, ch *Change, current *record.Record) error {
	ch.identify()
	reader := &Turn{w: w, name: ch.Name, store: noStore{}}
	if ch.Verb == Claim {
		return reader.rehearse(ctx, ch, nil)
	}
	made, err := reader.examine(ctx, ch, current)
	if _, isMade := errors.AsType[*IdleError](err); isMade {
		return nil // The name is as the change asks, which is no reason to hold other changes back. Make will report it.
	}
	switch isIdle := ch.isNeedlessAt(current); {
	case made != nil || err != nil:
		return err
	case current.Free() && !isIdle:
		return &client.RefusedError{Reason: client.ErrNotClaimed}
	case !ch.canSignFor(current.Owner) && (ch.Verb == Set || !isIdle || !reader.hasSay(ch, current)):
		return &NotOwnerError{ch.Name, current.Owner}
	case !isIdle || ch.needsTrace(current):
		if err := reader.rehearse(ctx, ch, current); err != nil {
			return err
		}
	}
	ch.Current, ch.checked = &client.Result{Name: ch.Name, Record: current}, true
	return nil
}

// rehearse builds the record that a change would sign, and returns what is wrong with it.
func (t *Turn) rehearse(ctx context.Context, ch *Change, from *record.Record) error {
	next, err := ch.contentAfter(from)
	if err != nil {
		return err
	}
	ctx, cancel := t.w.limit(ctx)
	defer cancel()
	return t.complete(ctx, ch, &next, from)
}

// attempt makes a change to the newest version, once.
func (t *Turn) attempt(ctx context.Context, ch Change) (*Result, error) {
	reading, cancel := t.w.limit(ctx)
	defer cancel()
	current, err := t.newest(reading, &ch, false)
	if err != nil {
		return nil, err
	}
	from := current.Record
	if ch.OnRead != nil && from != nil {
		if err := ch.OnRead(current); err != nil {
			return nil, err
		}
	}
	if !ch.checked {
		if made, err := t.examine(ctx, &ch, from); made != nil || err != nil {
			return made, err
		}
	}
	switch {
	case ch.Verb == Claim && from.Held():
		return &Result{Status: Lost, Certified: current.Certified()}, nil
	// If the keys have no say over the name, go on, so that the change is refused for its signature.
	case !ch.isNeedlessAt(from) || !t.hasSay(&ch, from):
		return t.signAndSend(ctx, &ch, from)
	case ch.needsTrace(from):
		return t.leaveTrace(ctx, ch, from)
	case ch.checked: // The result needs a certificate, and Check was given none, so read the name.
		ch.Current, ch.checked = nil, false
		return t.attempt(ctx, ch)
	}
	if err := t.w.Registry.Verifier().Certified(current.Certified()); err != nil { // A change of roster since the lookup may have voided the certificate.
		return nil, &ReadError{Name: t.name, Cause: err}
	}
	return t.attribute(&ch, &Result{Certified: current.Certified(), ReplacesData: ch.ReplacesData})
}

// hasSay reports whether one of the change's keys owns a version, or has signed it.
func (t *Turn) hasSay(ch *Change, r *record.Record) bool {
	keys := record.PublicKeys(ch.Keys)
	isOwner := slices.ContainsFunc(keys, func(key record.PublicKey) bool { return slices.Contains(r.Owner.Keys, key) })
	return isOwner || r.SignedBy(t.w.Registry.Verifier().ID(), keys)
}

// examine decides whether a change may follow the newest version, and completes its data. It returns a Result only if
// the change has been made already.
func (t *Turn) examine(ctx context.Context, ch *Change, from *record.Record) (*Result, error) {
	if from == nil {
		return nil, nil
	}
	if made, err := t.hasRun(ctx, ch, from); made != nil || err != nil {
		return made, err
	} else if ch.From != 0 && !ch.isFrom(from) {
		return nil, &StaleError{ch.From, from}
	}
	canSign := ch.canSignFor(from.Owner)
	if err := ch.prepare(from, canSign); err != nil {
		return nil, err
	} else if !canSign && ch.Verb != Set && ch.isNeedlessAt(from) && ch.needsTrace(from) && t.hasSay(ch, from) {
		return nil, &IdleError{t.name, from.Version}
	}
	return nil, nil
}

// newest looks up the version that a change is made from. The result has no record for a name that was never claimed.
func (t *Turn) newest(ctx context.Context, ch *Change, released bool) (*client.Result, error) {
	if ch.Verb == Claim && ch.From == 0 && !released {
		return new(client.Result), nil // A lookup would tell the operators which name is wanted.
	}
	if ch.Current != nil && ch.Verb != Claim {
		return ch.Current, nil
	}
	current, err := t.w.Lookup(ctx, t.name)
	switch {
	case err != nil:
		return nil, &ReadError{Name: t.name, Cause: err}
	case current.Record == nil && ch.Verb == Claim && ch.From != 0:
		return nil, &client.RefusedError{Reason: client.ErrNotCertified}
	}
	return current, nil
}

// Lookup is like Registry.Lookup, but sends no server a name that Claimed says is free. The result then has no record,
// and no proof.
func (w *Writer) Lookup(ctx context.Context, name string) (*client.Result, error) {
	if w.Claimed != nil {
		if claimed, err := w.Claimed(ctx, name); err != nil {
			return nil, err
		} else if !claimed {
			return &client.Result{Name: name}, nil
		}
	}
	return w.Registry.Lookup(ctx, name)
}

// prepare completes the data of a change to a name that has an owner, and has it approved. If the keys cannot sign the
// change, it calls neither Revise nor Approve, so that nobody edits or confirms in vain.
func (ch *Change) prepare(from *record.Record, canSign bool) (err error) {
	if ch.Verb == Claim || from.Free() {
		return nil
	}
	if ch.Revise != nil && canSign {
		if ch.Data, err = ch.Revise(from); err != nil {
			return err
		}
	} else if ch.Revise != nil && ch.Verb == Transfer && !ch.Always {
		ch.Data = from.Data // These keys no longer own the name, perhaps because this very transfer has been made.
	} else if ch.Revise != nil {
		return &NotOwnerError{ch.Name, from.Owner}
	}
	next, err := ch.contentAfter(from)
	if err != nil || !canSign || from.SameState(&next) || ch.Approve == nil {
		return nil // There is nothing to approve. The client meets the same case, and reports it.
	}
	return ch.Approve(from, &next)
}

// signAndSend signs a change and sends it. Each signed record is stored before it is sent. A claim may sign two.
func (t *Turn) signAndSend(ctx context.Context, ch *Change, from *record.Record) (*Result, error) {
	next, err := ch.contentAfter(from)
	if err != nil {
		return nil, err
	}
	ctx, cancel := t.w.limit(ctx)
	defer cancel()
	if t.settled != nil {
		// This claim may repeat the one that was just settled. It then reuses that one's pins, so that it does not fail
		// over a reference that has lapsed since.
		if earlier := t.settled.result; from == nil && earlier != nil && earlier.Certified.Record.SameAsked(&next) {
			next.Extensions = earlier.Certified.Record.Extensions
		}
	}
	// Since lets a claim take a released name. A claim that may be a repetition gets none, or it could undo a release
	// made after its first run.
	if from == nil && !ch.mayRepeat() && !ch.Retry {
		if next.Since, err = t.w.Registry.Since(ctx, t.name); err != nil {
			return nil, t.failed(t.entry.ID, next.Version, err)
		}
	}
	version, hasSigned := next.Version, false
	store := func(signed *record.Record) error {
		version, hasSigned = signed.Version, true
		if err := t.SpareLost(ctx, signed); err != nil {
			return err
		}
		if ch.Hold != nil {
			return ch.Hold(ctx, func() error { return t.remember(signed) })
		}
		return t.remember(signed)
	}
	registry := t.w.Registry.With(client.Options{Repeated: ch.WasClaimed || t.settled != nil, BeforeSend: store})
	next.SetNewRequest(ch.id) // The history has been searched for it, if there was a need.
	result, err := resultOf(registry.SignAndSave(ctx, from, next, ch.Keys...))
	if errors.Is(err, record.ErrBadSignature) && !hasSigned {
		return nil, &NotOwnerError{ch.Name, next.Signer(from)}
	} else if err != nil {
		return nil, t.failed(t.entry.ID, version, err)
	}
	result.ReplacesData = ch.ReplacesData
	switch won := result.Certified.Record; {
	case result.Status == Saved: // A claim is sent without a search, and an earlier run has signed the very same record.
		result.Earlier = ch.WasClaimed && !t.restores && ch.kept(won.Version, won.Digest()) != nil
	// Another run of this request has won, with other keys or differently revised data. The winner of a claim may be of
	// any age, and is left to pursueClaim.
	case from != nil && won.Prev == from.Digest() && ch.asRequest().Made(from, won):
		result.Status, result.Earlier = Saved, true
	case result.Status != Lost:
		result.isTraceless = from != nil && ch.needsTrace(won)
		return t.attribute(ch, result)
	}
	return result, nil
}

// remember stores the request's entry as Signed.
func (t *Turn) remember(signed *record.Record) error {
	if id := idOf(signed); !t.entry.Worded && id != t.entry.ID {
		if t.entry.State == Signed { // This claim's first record, a version 1 in format 1, has lost.
			if err := t.store.Delete(t.name, t.entry.ID); err != nil {
				return &StoreError{err}
			}
		}
		t.entry.ID = id
	}
	t.entry.State, t.entry.Record = Signed, signed.Bytes()
	if err := t.store.Put(&t.entry); err != nil {
		return &StoreError{err}
	}
	return nil
}

// attribute sets the status for a record that holds the change, but that this run did not sign. That is Unchanged or
// Duplicate, or Saved if an earlier run with no word signed it and was never told.
func (t *Turn) attribute(ch *Change, result *Result) (*Result, error) {
	r := result.Certified.Record
	if result.Status = Unchanged; ch.From != 0 && r.Version > ch.From {
		result.Status = Duplicate
	}
	if ch.Request != "" {
		return result, nil
	}
	earlier, err := t.store.Get(t.name, idOf(r))
	isUntold := earlier != nil && earlier.State == Decided && !earlier.Worded && earlier.Digest == r.Digest()
	if isUntold {
		if t.entry.State == Signed { // This request's own record has lost to that one.
			err = t.store.Delete(t.name, t.entry.ID)
		}
		result.Status, t.entry = Saved, *earlier
	}
	if err != nil {
		return nil, &UnknownError{Name: t.name, Version: r.Version, Cause: err}
	}
	return result, nil
}
