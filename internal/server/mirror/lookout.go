package mirror

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/internal/trust"
)

const (
	// askFor is how long a server waits for a quorum to show their checkpoints, before it takes itself to be in an outage.
	askFor = 3 * time.Second
	// pagePatience is how long a server goes on believing that it is behind, on the word of one operator, while no page
	// arrives.
	pagePatience = 10 * time.Second
	// silentAfter is how long an operator counts as reachable after it was last heard. It is asked something every keepAlive.
	silentAfter = 2 * keepAlive
	// maxLag is how many checkpoints a server may trail the operators by, as it does in the ordinary course of following them.
	maxLag = 3
)

var (
	errAsking = errors.New("it has yet to hear how far the operators are")
	errBehind = errors.New("it is catching up")
)

// A lookout knows which checkpoints the operators have shown, and so whether the ledger is fit to answer from without a proof of
// freshness. An old disk looks like a good one, so only the operators can tell. But a server that is cut off must still answer, and
// liars can show a true checkpoint and keep its pages to themselves. So a server is silent only
//
//   - until a quorum has shown their checkpoints, for askFor at most;
//   - while it lacks records of the first checkpoint that any operator has shown, for as long as pages keep coming; and
//   - while more operators than can lie are ahead of it, since one of those will serve the pages.
//
// Checkpoint 0 would show that no name has ever been claimed, so with that the server waits for as long as it takes.
type lookout struct {
	verifier *cert.Verifier
	ledger   *ledger.Ledger
	shard    int
	news     chan struct{} // holds a token if there may be a newer checkpoint or roster

	mu       sync.Mutex
	began    time.Time  // when the server began to ask the operators
	seats    []sighting // what each has shown since then
	held     uint64     // the ledger's pages at the last review
	progress time.Time  // when the last of those came, or an operator showed its first checkpoint
	current  time.Time  // when the ledger was last known to be up to date; zero if never
}

// A sighting is what one operator has shown. Its checkpoints are credible, or nil.
type sighting struct {
	first, latest *cert.CertifiedCheckpoint
	heard         time.Time // zero while there is no connection
}

func newLookout(v *cert.Verifier, l *ledger.Ledger, shard int) *lookout {
	return &lookout{verifier: v, ledger: l, shard: shard, news: make(chan struct{}, 1), seats: make([]sighting, v.Size())}
}

// begin forgets all that the operators have shown. The caller then asks them again.
func (o *lookout) begin() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.began = time.Now()
	clear(o.seats)
	o.announce()
}

func (o *lookout) announce() {
	select {
	case o.news <- struct{}{}:
	default:
	}
}

// show takes an operator's checkpoint, if that is credible.
func (o *lookout) show(seat int, k *cert.CertifiedCheckpoint) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	if err := o.verifier.Credible(k, o.shard); err != nil {
		return err
	}
	s := &o.seats[seat]
	s.latest, s.heard = k, time.Now()
	if s.first == nil {
		s.first, o.progress = k, s.heard
	}
	o.announce()
	return nil
}

// hear notes when an operator was last heard, which is the zero time if its connection has ended.
func (o *lookout) hear(seat int, at time.Time) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.seats[seat].heard = at
}

// reachable returns the operators that have shown a checkpoint and still answer, the farthest ahead first. The caller holds the lock.
func (o *lookout) reachable() []sighting {
	seats := slices.DeleteFunc(slices.Clone(o.seats), func(s sighting) bool { return s.latest == nil || time.Since(s.heard) > silentAfter })
	slices.SortFunc(seats, func(a, b sighting) int { return trust.Compare(b.latest, a.latest) })
	return seats
}

// view returns the newest checkpoint that a reachable operator has, or nil, and how many are reachable.
func (o *lookout) view() (newest *cert.CertifiedCheckpoint, operators int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	seats := o.reachable()
	if len(seats) > 0 {
		newest = seats[0].latest
	}
	return newest, len(seats)
}

// seesOutage reports whether fewer than a quorum can be reached, although they have had time to answer.
func (o *lookout) seesOutage() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return !o.began.IsZero() && time.Since(o.began) >= askFor && len(o.reachable()) < o.verifier.Size().Quorum()
}

// fallback returns an earlier checkpoint to fetch before goal, or nil. Operators serve no page of a checkpoint that
// they have not reached, so only liars may hold the pages of the newest. Of the five newest that operators show, one is
// an honest operator's.
func (o *lookout) fallback(goal *cert.CertifiedCheckpoint, stalled bool) *cert.CertifiedCheckpoint {
	o.mu.Lock()
	defer o.mu.Unlock()
	have := o.ledger.Checkpoint()
	for i, s := range o.reachable() {
		if assured := i == o.verifier.Size().Liars(); (assured || stalled) && trust.Precedes(s.latest, goal) && lacks(have, s.latest) {
			return s.latest
		}
	}
	return nil
}

// lacks reports whether checkpoint k has records that an earlier one, which may be nil, does not. A higher number does
// not show that, since an idle shard makes checkpoints too.
func lacks(have, k *cert.CertifiedCheckpoint) bool {
	return have == nil || trust.Precedes(have, k) && have.LogRoot != k.LogRoot
}

// review returns why the ledger is unfit to answer from or, if it is fit, when it was last known to be up to date.
func (o *lookout) review() (current time.Time, unfit error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if held := o.ledger.Held(); held != o.held {
		o.held, o.progress = held, time.Now()
	}
	have := o.ledger.Checkpoint()
	if have == nil {
		o.current = time.Time{}
		return time.Time{}, errBehind
	}
	if err := o.verifier.Credible(have, o.shard); err != nil {
		return time.Time{}, fmt.Errorf("its checkpoint cannot be believed: %w", err)
	}
	answered, owed := 0, false
	for _, s := range o.seats {
		if s.first != nil {
			answered, owed = answered+1, owed || lacks(have, s.first)
		}
	}
	var level []time.Time // when each operator that is not ahead was last heard
	ahead := 0
	for _, s := range o.reachable() {
		if lacks(have, s.first) || lacks(have, s.latest) && s.latest.Number > have.Number+maxLag {
			ahead++
		} else {
			level = append(level, s.heard)
		}
	}
	size, empty := o.verifier.Size(), have.Number == 0
	switch {
	case answered < size.Quorum() && (empty || time.Since(o.began) < askFor):
		return time.Time{}, errAsking
	case ahead > size.Liars(), owed && (empty || time.Since(o.progress) < pagePatience):
		return time.Time{}, errBehind
	case ahead == 0 && len(level) >= size.Quorum():
		slices.SortFunc(level, time.Time.Compare)
		o.wasCurrent(level[len(level)-size.Quorum()])
	}
	return byTheClock(o.current), nil
}

// wasCurrent notes a time at which the ledger was up to date. The caller holds the lock, if the lookout is in use.
func (o *lookout) wasCurrent(at time.Time) {
	if at.After(o.current) {
		o.current = at
	}
}

// byTheClock returns a past moment as a time of day that is no more recent than it truly is. The wall clock may have
// been set back since, and the monotonic one leaves out the time for which the machine was suspended, so the longer of
// their two ages counts.
func byTheClock(moment time.Time) time.Time {
	if moment.IsZero() {
		return moment
	}
	now := time.Now()
	return now.Round(0).Add(-max(now.Sub(moment), now.Round(0).Sub(moment)))
}
