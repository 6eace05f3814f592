package mirror

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/pace"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
)

var (
	// ErrUnchanged ends a lookup whose fresh record is the one that its caller knows.
	ErrUnchanged = errors.New("the record is unchanged")

	errNotCurrent = errors.New("the copy of the ledger is catching up, or too few operators can be reached")
	errTooLate    = fmt.Errorf("%w: too few operators have vouched in time", cert.ErrNotFresh)
)

// LocalConfig describes a Local.
type LocalConfig struct {
	// Verifier is told of each change to the roster that the operators show. The caller stores those.
	Verifier *cert.Verifier
	FS       func(shard int) disk.FS // gives each shard's directory; all that is kept there can be fetched again

	// The rest may be nil.
	Dial    transport.DialFunc
	Wrap    func(transport.Conn) transport.Conn
	Log     *slog.Logger
	Metrics prometheus.Registerer
}

// A Local is a mirror whose only reader is its own process. It has checked its ledger against a certified checkpoint, so a lookup needs
// no path in the tree, and only the operators' statements cross the network. Its lookups are fresh by the same rule as a client's.
type Local struct {
	mirror *standalone
	shards []*localShard
}

// A localShard gathers the lookups of one shard into rounds.
type localShard struct {
	loop pace.Loop

	mu       sync.Mutex
	running  bool
	gathered []waiter
}

// A waiter is one call of Lookup.
type waiter struct {
	name     record.NameHash
	known    record.Digest
	deadline time.Time
	done     func(*record.Record, error) // nil once it has been called
	position int                         // of the name in the ask
}

// NewLocal returns a Local, which refuses every lookup until it runs and has caught up.
func NewLocal(cfg LocalConfig) *Local {
	l := &Local{mirror: &standalone{verifier: cfg.Verifier, followers: map[int]*follower{}, Config: Config{
		Genesis: cfg.Verifier.Genesis(), FS: cfg.FS, Limits: admit.Default(), Dial: cfg.Dial, Wrap: cfg.Wrap, Log: cfg.Log, Metrics: cfg.Metrics,
	}}}
	l.mirror.fillDefaults()
	for range l.mirror.Shards {
		l.shards = append(l.shards, &localShard{loop: pace.New()})
	}
	return l
}

// reopenAfter is how long a copy whose disk has failed stays out of use. Opening it again can read much of that disk.
const reopenAfter = time.Minute

const outOfUse = "the copy of the ledger is damaged, and is out of use until a restart"

// Run follows every shard until ctx ends. It returns an error if a ledger cannot be opened at the start. If the disk
// fails after that, as when it is full, Run refuses all lookups and opens the ledgers again until that succeeds.
func (l *Local) Run(ctx context.Context) error {
	use := func(ledgers []*ledger.Ledger) error { l.use(ctx, ledgers); return nil }
	if err := l.mirror.withLedgers(use); err != nil {
		return err
	}
	for ctx.Err() == nil {
		if err := l.mirror.withLedgers(use); err != nil {
			l.rest(ctx, err)
		}
	}
	return nil
}

// use serves lookups from some open ledgers, and returns when they may be closed.
func (l *Local) use(ctx context.Context, ledgers []*ledger.Ledger) {
	serve := func(ctx context.Context) error {
		if err := l.followShards(ctx); err != nil && ctx.Err() == nil {
			l.rest(ctx, err)
		}
		return nil
	}
	if err := ledger.Guard(ctx, serve, ledgers...); err != nil {
		l.mirror.Log.Error(outOfUse, "err", err)
		<-ctx.Done() // Some lookups may still be reading, so the ledgers stay open.
	}
}

func (l *Local) rest(ctx context.Context, cause error) {
	l.mirror.Log.Error("the copy of the ledger has failed, and is out of use until its disk works again", "err", cause)
	pause(ctx, reopenAfter)
}

func (l *Local) followShards(ctx context.Context) error {
	m := l.mirror
	group, ctx := errgroup.WithContext(ctx)
	for shard, f := range m.followers {
		group.Go(func() error { f.Run(ctx); return nil })
		group.Go(func() error { return f.follow(ctx) })
		group.Go(func() error { return m.repair(ctx, f) })
		group.Go(func() error { m.chooseNeighbours(ctx, f); return nil })
		group.Go(func() error { l.shards[shard].run(ctx, f); return nil })
	}
	group.Go(func() error { m.seekOperators(ctx); return nil })
	return group.Wait()
}

// Lookup calls done once, with a name's record, or with nil if the name has never been claimed. Unless there is an error, that is at
// least as new as any write that was saved before Lookup was called. Lookup does not block, and done must not.
//
// If that record has the digest known, the lookup may end with ErrUnchanged instead, which saves reading it. That is just as fresh.
func (l *Local) Lookup(name record.NameHash, known record.Digest, deadline time.Time, done func(*record.Record, error)) {
	sh := l.shards[name.Shard(len(l.shards))]
	sh.mu.Lock()
	if !sh.running {
		sh.mu.Unlock()
		done(nil, errNotCurrent)
		return
	}
	sh.gathered = append(sh.gathered, waiter{name: name, known: known, deadline: deadline, done: done})
	sh.mu.Unlock()
	sh.loop.Wake()
}

// take returns the lookups that have been gathered, and records whether further ones may be.
func (sh *localShard) take(running bool) []waiter {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	waiters := sh.gathered
	sh.running, sh.gathered = running, make([]waiter, 0, len(waiters)+len(waiters)/4)
	return waiters
}

func (sh *localShard) run(ctx context.Context, f *follower) {
	var asking sync.WaitGroup
	defer asking.Wait()
	sh.take(true)
	defer func() { (&round{waiters: sh.take(false)}).fail(errNotCurrent) }()
	source := admit.Unlimited()
	sh.loop.Run(ctx, func(time.Time) (pause time.Duration, again bool) {
		waiters := sh.take(true)
		if f.state() != wire.Live || !f.ready() {
			(&round{waiters: waiters}).fail(errNotCurrent)
			return 0, false
		}
		for part := range slices.Chunk(waiters, cert.MaxQuestion-roster.MaxSeats) { // A statement needs room for its holders.
			asking.Go(func() { (&round{waiters: part}).run(ctx, f.Service, source) })
		}
		return pace.After(len(waiters), time.Duration(f.lastWait.Load())/gatherShare), false
	})
}

// A round is the local lookups that share one ask. To the question it looks like a reader's connection, of which only
// Send is used.
type round struct {
	transport.Conn
	ask   cert.Ask
	known []record.Digest // for each name, the digest that all who wait for it already have, or else zero

	mu      sync.Mutex
	waiters []waiter
	timer   *time.Timer // for the next deadline
}

// run puts the round's names to the operators, each once, and returns when every lookup has ended. No lookup may join a round after its
// nonce has been drawn, since the statements could then be older than the lookup.
func (r *round) run(ctx context.Context, s *Service, source *admit.Source) {
	positions := make(map[record.NameHash]int, len(r.waiters))
	r.ask.Names = make([]record.NameHash, 0, len(r.waiters))
	r.known = make([]record.Digest, 0, len(r.waiters))
	for i := range r.waiters {
		w := &r.waiters[i]
		position, asked := positions[w.name]
		if !asked {
			position = len(r.ask.Names)
			positions[w.name], r.ask.Names = position, append(r.ask.Names, w.name)
			r.known = append(r.known, w.known)
		} else if r.known[position] != w.known {
			r.known[position] = record.Digest{}
		}
		w.position = position
	}
	rand.Read(r.ask.Nonce[:])
	a := &ask{Ask: &wire.Ask{Ask: r.ask}, conn: r, source: source}
	if !s.ration.allows(a) {
		r.Send(refusal(0, wire.Overloaded))
		return
	}
	s.mu.Lock()
	s.names += len(a.Names)
	s.mu.Unlock()
	source.Asking.Add(int64(len(a.Names)))
	r.expire()
	s.serve(ctx, []*ask{a})
	r.fail(errTooLate)
}

// Send takes a question's refusal of the names that are still open.
func (r *round) Send(m wire.Message) {
	if refused, ok := m.(*wire.Refusal); ok {
		r.fail(fmt.Errorf("%w: %v", cert.ErrNotFresh, refused.Reason))
	}
}

func (w *waiter) end(found *record.Record, err error) {
	if w.done != nil {
		w.done(found, err)
		w.done = nil
	}
}

// fail ends every lookup that is still open.
func (r *round) fail(err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.timer != nil {
		r.timer.Stop()
	}
	for i := range r.waiters {
		r.waiters[i].end(nil, err)
	}
}

// deadlineGrain is how late a lookup may be told that its deadline has passed. Each lookup has a deadline of its own,
// and without this rounding the round would be searched once for each.
const deadlineGrain = 10 * time.Millisecond

// expire ends the lookups whose deadlines have passed, and sets a timer for the next.
func (r *round) expire() {
	r.mu.Lock()
	defer r.mu.Unlock()
	now, next := time.Now(), time.Time{}
	for i := range r.waiters {
		switch w := &r.waiters[i]; {
		case !w.deadline.After(now):
			w.end(nil, errTooLate)
		case w.done != nil && (next.IsZero() || w.deadline.Before(next)):
			next = w.deadline
		}
	}
	if !next.IsZero() {
		r.timer = time.AfterFunc(max(next.Sub(now), deadlineGrain), r.expire)
	}
}

// read returns the ledger's checkpoint, and its record and path for each of some names. For a Local's lookups it leaves
// out the paths, and the records that their callers already have.
func (q *question) read(names []record.NameHash, lookups []*lookup) (*cert.CertifiedCheckpoint, []cert.Item, error) {
	r, local := q.asks[0].conn.(*round)
	if !local {
		return q.Ledger.Prove(names)
	}
	checkpoint, entries, records, err := q.Ledger.Entries(names, func(i int, digest record.Digest) bool {
		return digest != r.known[lookups[i].item.Position]
	})
	items := make([]cert.Item, len(records))
	for i, found := range records {
		if items[i].Record, lookups[i].unread = found, 0; found == nil {
			lookups[i].unread = entries[i].Slot.Version
		}
	}
	return checkpoint, items, err
}

// deliver ends the local lookups that a question has answered with one checkpoint. A mirror's own checks are not meant
// to be relied on, so the statements and the checkpoint are verified here by the same code as a client's. The verifier
// remembers their signatures, which makes that cheap.
func (r *round) deliver(q *question, part []*lookup) {
	answer := &cert.Answer{Path: q.tree.Path(0), Statements: q.statements, Checkpoint: part[0].checkpoint}
	if _, err := q.Verifier.Answer(&r.ask, answer); err != nil {
		r.fail(err)
		return
	}
	fresh, quorum := make([]*lookup, len(r.ask.Names)), q.Verifier.Size().Quorum()
	for _, e := range part {
		if answer.Vouchers(e.item.Position, e.version()).Len() >= quorum {
			fresh[e.item.Position] = e
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for i := range r.waiters {
		w := &r.waiters[i]
		switch e := fresh[w.position]; {
		case e == nil:
		case e.item.Record == nil && e.unread > 0:
			w.end(nil, ErrUnchanged)
		default:
			w.end(e.item.Record, nil)
		}
	}
}
