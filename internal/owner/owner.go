// Package owner carries out an owner's writes so that a crash or a retry loses none and applies none behind the owner's
// back. The command line and the gateways translate their requests into a Change, and its Result or error into their
// own terms.
//
// These rules hold for every write.
//
//   - Each request has an id, and is saved exactly if the name's history has a record with that id. Changes with the
//     same Change.Request, which the comments here call a word, have the same id. Any other change is a new request,
//     and is judged by the name as it then is.
//   - A signed record is stored before it is sent, and stays stored until its outcome has been reported. The next write
//     to the name first settles that record, which means finding out its outcome, so that it cannot take effect later.
//     See State.
//   - A new request that would do harm if it were made twice needs Change.From, unless the name's history shows that
//     nobody has made that change. Package rerun decides that, and whether a word's request has been saved.
//   - No record takes the version of a write that a rescue has lost, while the caller holds that write's certificate.
package owner

import (
	"context"
	"sync"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/pace"
	"github.com/ark-registry/ark/record"
)

// A Registry reads and writes names. It is a *client.Client.
type Registry interface {
	Verifier() *cert.Verifier
	Lookup(ctx context.Context, name string) (*client.Result, error)
	History(ctx context.Context, name string) ([]*record.Record, error)
	Certificate(ctx context.Context, name string, version uint64) (*cert.Certified, error)
	Versions(ctx context.Context, name string, version uint64, digest record.Digest) ([]*record.Record, error)
	Since(ctx context.Context, name string) (uint64, error)
	// With returns the client that makes a write.
	With(client.Options) *client.Client
}

// A Writer makes changes to names. It is safe for concurrent use: writes to one name take turns, and all others run side by side.
// Only Registry is required.
type Writer struct {
	Registry Registry
	// SaveRoster, unless it is nil, saves a change of roster in place of the Registry.
	SaveRoster func(context.Context, *record.Record) (*client.Outcome, error)
	// Store holds the entries of requests. Processes that share one take turns too. If Store is nil nothing is stored, and
	// a write whose outcome is unknown may take effect after the next has been asked for. That suits a gateway whose
	// protocol already has its callers read before they retry.
	Store Store
	// Claimed reports whether a name has ever been claimed, without telling any server the name. If it is nil, a change to a free name
	// begins with a lookup, from which a server can guess the name and claim it first.
	Claimed func(ctx context.Context, name string) (bool, error)
	// BeforeRescue returns, in order, the records of a name from some version on whose certificates the caller holds
	// from before the last rescue. If it is nil, a new record may take the version of a write that the rescue has lost.
	BeforeRescue func(name string, from uint64) ([]*record.Record, error)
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

// A Turn is the sole right to write to one name, like a lock that is held. It is for one goroutine.
type Turn struct {
	w     *Writer
	name  string
	store Store
	leave func()

	entry      Entry    // of the request that is being made
	unreported *outcome // the last outcome, until Reported is called
	restores   bool     // the request's record is one that a rescue has lost
	settled    *outcome // of the earlier Signed entry that this Turn has settled, if any. Lookups from before that are out of date.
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
	s := w.Store
	// Writes to the roster are not stored. Only the parties may decide to send a draft again or drop it, so no later
	// write may finish it for them.
	if s == nil || name == record.RosterName {
		s = noStore{}
	}
	unlock, err := s.Lock(ctx, name, waiting)
	if err != nil {
		leave()
		return nil, err
	}
	return &Turn{w: w, name: name, store: s, leave: func() { unlock(); leave() }}, nil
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

// Close lets the name's next writer go on.
func (t *Turn) Close() error {
	t.leave()
	return nil
}

// save sends a signed record. The one before it may be nil.
func (w *Writer) save(ctx context.Context, prev, signed *record.Record, isRepeated bool) (*Result, error) {
	if signed.Name == record.RosterName && w.SaveRoster != nil {
		return resultOf(w.SaveRoster(ctx, signed))
	}
	return resultOf(w.Registry.With(client.Options{Repeated: isRepeated}).SaveAfter(ctx, prev, signed))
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

// patiently retries a read of history until it succeeds, fails for good, or ctx ends. Servers have history only as far
// as their checkpoint, which can be slow to come while operators restart.
func patiently[T any](ctx context.Context, read func() (T, error)) (T, error) {
	for {
		value, err := read()
		if client.RetryAfter(err) == 0 || !pace.Sleep(ctx, client.RetryAfter(err)) {
			return value, err
		}
	}
}
