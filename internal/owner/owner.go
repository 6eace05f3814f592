// Package owner carries out an owner's writes so that a crash or a retry loses none and applies none behind the owner's back. The
// command line and the gateways translate their requests into a Change, and its Result or error into their own terms.
//
// Three rules hold for every write.
//
//   - A signed record is stored before it is sent, and stays stored until its outcome has been reported. The next write to the name
//     settles that record first, so that it cannot take effect later.
//   - Every Change is a new request, and is judged by the name as it then is. Only Change.From and Change.Request tie two together.
//   - A change that would do harm if it were made twice needs Change.From, unless the name's history shows that it has not been made.
package owner

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"syscall"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/pace"
	"github.com/ark-registry/ark/internal/store/namefiles"
	"github.com/ark-registry/ark/record"
)

// A Registry reads and writes names. It is a *client.Client.
type Registry interface {
	Verifier() *cert.Verifier
	Lookup(ctx context.Context, name string) (*client.Result, error)
	History(ctx context.Context, name string) ([]*record.Record, error)
	Certificate(ctx context.Context, name string, version uint64) (*cert.Certified, error)
	Claim(ctx context.Context, name string, owner record.Owner, data []byte, keys ...record.Signer) (*client.Outcome, error)
	Reclaim(ctx context.Context, name string, released uint64, owner record.Owner, data []byte, keys ...record.Signer) (*client.Outcome, error)
	Set(ctx context.Context, from *record.Record, data []byte, keys ...record.Signer) (*client.Outcome, error)
	Transfer(ctx context.Context, from *record.Record, to record.Owner, keys ...record.Signer) (*client.Outcome, error)
	Release(ctx context.Context, from *record.Record, keys ...record.Signer) (*client.Outcome, error)
	SaveAfter(ctx context.Context, prev, r *record.Record) (*client.Outcome, error)
}

// A Writer makes changes to names. It is safe for concurrent use: writes to one name take turns, and all others run side by side.
// Only Registry is required.
type Writer struct {
	Registry Registry
	// Store holds the signed records. Processes that share its directory take turns too. A packed one carries thousands of writes a
	// second. If Store is nil nothing is stored, and a write whose outcome is unknown may take effect after the next has been asked
	// for. That suits a gateway whose protocol already has its callers read before they retry.
	Store *namefiles.Store
	// Claimed reports whether a name has ever been claimed, without telling any server the name. If it is nil, a change to a free name
	// begins with a lookup, from which a server can guess the name and claim it first.
	Claimed func(ctx context.Context, name string) (bool, error)
	// Limit bounds each wait for the registry. It is applied afresh after Change.Revise and Change.Approve, which may wait for a person.
	// A claim that waits for a draw has the length of its window on top.
	Limit func(context.Context) (context.Context, context.CancelFunc)
	// Notify is told why a write is taking longer than usual. The version is 0 for Waiting.
	Notify func(event Event, name string, version uint64)

	mu     sync.Mutex
	queues map[string]*queue // of the names that have a Turn, or a caller that waits for one
}

// An Event is something that a person who waits for a write may want to hear of.
type Event int

const (
	Waiting  Event = iota // another writer has the name's turn
	Settling              // an earlier request's record is being settled
	Dropped               // that record can never be saved, and is forgotten
	Redoing               // another record has taken the version, and the change is made again to that one
)

// Do settles whatever is pending for a name, and then makes a change. A caller that has to store or report the result before its
// record is forgotten uses a Turn instead.
func (w *Writer) Do(ctx context.Context, ch Change) (*Result, error) {
	t, err := w.Take(ctx, ch.Name)
	if err != nil {
		return nil, err
	}
	defer t.Close()
	result, err := t.Make(ctx, ch)
	if err != nil {
		return nil, err
	}
	return result, t.Reported()
}

// A Turn is the sole right to write to one name. It is for one goroutine.
type Turn struct {
	w      *Writer
	name   string
	store  store
	leave  func()
	forget func() error // what Reported has to do, or nil

	earlier *entry // the stored record that was settled last, if any. What was read before that is out of date.
}

// A queue is where the writers of one name in this process wait, so that only the first of them polls the store's lock.
type queue struct {
	head    chan struct{} // holds a value while somebody has the turn
	writers int
}

// Take waits for a name's turn, for as long as ctx lasts. The name must be canonical. The caller must Close the Turn.
func (w *Writer) Take(ctx context.Context, name string) (*Turn, error) {
	waiting := sync.OnceFunc(func() { w.notify(Waiting, name, 0) })
	leave, err := w.enqueue(ctx, name, waiting)
	if err != nil {
		return nil, err
	}
	s := store{w.Store, name}
	if name == record.RosterName { // Its draft is the parties' to send again or to drop, so no later write may finish it for them.
		s = store{nil, name}
	}
	unlock, err := s.lock(ctx, waiting)
	if err != nil {
		leave()
		return nil, err
	}
	return &Turn{w: w, name: name, store: s, leave: func() { unlock(); leave() }}, nil
}

// Pending returns, in order, the names that have a record whose outcome has not been reported. It needs a Store.
func (w *Writer) Pending() ([]string, error) {
	found, err := w.Store.Scan(pendingFile)
	return slices.Sorted(maps.Keys(found)), err
}

func (w *Writer) enqueue(ctx context.Context, name string, waiting func()) (leave func(), err error) {
	w.mu.Lock()
	if w.queues == nil {
		w.queues = map[string]*queue{}
	}
	q := w.queues[name]
	if q == nil {
		q = &queue{head: make(chan struct{}, 1)}
		w.queues[name] = q
	}
	q.writers++
	contended := q.writers > 1
	w.mu.Unlock()

	dequeue := func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		if q.writers--; q.writers == 0 {
			delete(w.queues, name)
		}
	}
	if contended {
		waiting()
	}
	select {
	case q.head <- struct{}{}:
		return func() { <-q.head; dequeue() }, nil
	case <-ctx.Done():
		dequeue()
		return nil, ctx.Err()
	}
}

// Reported says that the caller has stored or passed on the last Result, so that its record can be forgotten. Until then a crash
// leaves the record pending, and the next writer finds the outcome out again.
func (t *Turn) Reported() error {
	if t.forget != nil {
		if err := t.forget(); err != nil {
			return err
		}
	}
	t.forget = nil
	return nil
}

// Close lets the name's next writer go on.
func (t *Turn) Close() error {
	t.leave()
	return nil
}

// Settle returns the outcome of the record that is pending, which the caller passes on before it calls Reported. It reads the name, and
// sends the record again only if that shows no outcome. The Result is nil if there is no such record, or if it can never be saved.
// Make, Draft and Send settle by themselves.
func (t *Turn) Settle(ctx context.Context) (*Result, error) {
	earlier, err := t.store.read(pendingFile)
	if err != nil || earlier == nil {
		return nil, err
	}
	signed := earlier.signed
	ctx, cancel := t.w.limit(ctx)
	defer cancel()
	t.earlier = earlier
	t.w.notify(Settling, t.name, signed.Version)
	result, err := t.sendAgain(ctx, signed)
	if refused, ok := errors.AsType[*client.RefusedError](err); ok && !refused.Temporary() {
		t.w.notify(Dropped, t.name, signed.Version)
		t.forget = t.store.forget
		return nil, t.Reported()
	} else if err != nil { // Even a refusal says nothing of the earlier attempt.
		return nil, &UnknownError{Name: t.name, Version: signed.Version, Earlier: true, Cause: err}
	}
	result.Old, result.ReplacesData, earlier.result, t.forget = true, earlier.ReplacesData, result, t.store.forget
	switch {
	case result.Status == Lost:
	case result.Certified.Record.Digest() == signed.Digest():
		t.forget = func() error { return t.store.keepUntold(earlier) }
	default:
		result.Status = Duplicate
	}
	return result, nil
}

// sendAgain refuses a record if a fresh lookup shows that the version before it does not exist. A rescue may have given that up, or the
// author of a draft may have invented it. No outcome will come then, and the next version is free to be signed.
func (t *Turn) sendAgain(ctx context.Context, signed *record.Record) (*Result, error) {
	if signed.Version != 1 { // A lookup would give away the name that is being claimed.
		if now, err := t.w.Registry.Lookup(ctx, signed.Name); err == nil && (now.Record == nil || now.Record.Version < signed.Version-1) {
			return nil, &client.RefusedError{Reason: record.ErrWrongParent}
		}
	}
	return resultOf(t.w.Registry.SaveAfter(client.Repeated(ctx), nil, signed))
}

// begin makes sure that no stored record is replaced before its outcome is known.
func (t *Turn) begin(ctx context.Context) error {
	if t.forget == nil {
		if _, err := t.Settle(ctx); err != nil {
			return err
		}
	}
	return t.Reported()
}

// Send saves a record that has been signed elsewhere. The record before it may be nil; otherwise it spares a lookup. The status is
// Saved if that version of the name has the record's content, whichever of the owner's keys have signed it, and whenever.
func (t *Turn) Send(ctx context.Context, prev, signed *record.Record) (*Result, error) {
	if err := t.begin(ctx); err != nil {
		return nil, err
	}
	ctx, cancel := t.w.limit(ctx)
	defer cancel()
	if err := t.remember(&entry{signed: signed}, ""); err != nil {
		return nil, t.failed(signed.Version, "", &client.RefusedError{Reason: err})
	}
	result, err := resultOf(t.w.Registry.SaveAfter(ctx, prev, signed))
	if err != nil {
		return nil, t.failed(signed.Version, "", err)
	}
	t.forget = func() error { return t.store.forgetAll(signed.Version) }
	return result, nil
}

// remember makes a record pending, and the entry of its request, if it has one.
func (t *Turn) remember(e *entry, request string) error {
	if err := t.store.put(e, filesFor(request)...); err != nil {
		return &StoreError{err}
	}
	return nil
}

// failed returns the error for a write that has no certificate. The next writer sends whatever is pending, so a refused record counts as
// unwritten only once it is forgotten. Even a store that has failed may have put it in place.
func (t *Turn) failed(version uint64, request string, err error) error {
	if _, refused := errors.AsType[*client.RefusedError](err); refused && !errors.Is(err, client.ErrOutcomeUnknown) {
		stored, unread := t.store.read(pendingFile)
		isAbsent := stored == nil && (unread == nil || errors.Is(unread, syscall.EISDIR))
		unremoved := t.store.remove(filesFor(request)...)
		if err = errors.Join(err, unremoved); unremoved == nil || isAbsent {
			return err
		}
	}
	return &UnknownError{Name: t.name, Version: version, Cause: err}
}

func (w *Writer) limit(ctx context.Context) (context.Context, context.CancelFunc) {
	if w.Limit == nil {
		return context.WithCancel(ctx)
	}
	limited, cancel := w.Limit(ctx)
	return client.OutlastDraws(limited, ctx), cancel
}

func (w *Writer) notify(event Event, name string, version uint64) {
	if w.Notify != nil {
		w.Notify(event, name, version)
	}
}

// patiently repeats a read of history for as long as ctx lasts and trying again could be of use. Servers have history only as far as
// their checkpoint, which can be slow to come while operators restart.
func patiently[T any](ctx context.Context, read func() (T, error)) (T, error) {
	for {
		value, err := read()
		if client.RetryAfter(err) == 0 || !pace.Sleep(ctx, client.RetryAfter(err)) {
			return value, err
		}
	}
}
