package read

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ark-registry/ark/client/internal/async"
	"github.com/ark-registry/ark/client/internal/conn"
	"github.com/ark-registry/ark/client/internal/fault"
	"github.com/ark-registry/ark/client/internal/limits"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/pace"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

const (
	// shedAfter is how long a lookup that has been turned away goes on looking for room, while the operators are overloaded.
	shedAfter = 900 * time.Millisecond
	maxAsk    = 1024
	// slack is the delay that an honest server is forgiven.
	slack = 100 * time.Millisecond

	// These bound the hedges of lookups. Each name that is asked of a second server adds one to a debt. Every
	// repaidShare new names pay one off, and so does every repaidEvery that passes.
	//
	// The debt may grow far enough to move the usual number of pending lookups off four dead servers in turn. It may
	// grow no further, so that a crowd of Clients does not make a slow registry slower. So the bound follows the rate
	// of lookups, and not how many are pending, since those pile up just then. Races may use only the first half of it.
	leastCredit, creditTime  = 32, 2 * time.Second
	repaidShare, repaidEvery = 10, time.Second
	// gatherShare is the part of an answer's usual time for which lookups may be gathered into one ask.
	gatherShare = 8
)

// A lookup is one caller's wait.
type lookup struct {
	name     string
	hash     record.NameHash
	nonce    *[16]byte // if the caller chose it
	atLeast  uint64    // with such a nonce, the version below which an answer is a replay
	deadline time.Time
	done     func(*Result, error)
	isProof  bool // it is made only to prove the roster

	// The rest is guarded by the lock of reads.
	ended bool
	next  *lookup // for the same name, in the same query
}

// A query groups the lookups of one name that had begun when the name was first asked for. A later lookup never joins
// it: an answer is fresh for a lookup only if its nonce was drawn after the lookup began.
type query struct {
	first      *lookup
	answeredAt time.Time
	answeredBy *ask
	asked      []*ask
	refusers   roster.Set // the seats that have said that they are overloaded
	// queued is set while the query is in reads.waiting. If it were there twice, an ask would repeat its name, and its
	// caller could not verify the answer.
	queued bool
}

func (q *query) waiting() bool {
	for l := q.first; l != nil; l = l.next {
		if !l.ended {
			return true
		}
	}
	return false
}

func (q *query) wentTo(s *conn.Server) bool {
	return slices.ContainsFunc(q.asked, func(a *ask) bool { return a.to.Server == s })
}

// A cohort is the queries made in one step. They share one deadline check, which saves a timer for each.
type cohort struct {
	queries  []*query
	began    time.Time
	deadline time.Time // the earliest
}

// A purpose is why an ask was sent.
type purpose uint8

const (
	plain purpose = iota
	raced         // Others were asked at the same moment, so their times can be compared.
	tried         // It is a trial's, and is raced too.
)

// A stage is what a server has done about an ask.
type stage uint8

const (
	awaited  stage = iota
	answered       // It has answered for most of the names.
	refused
)

// An ask is a wire.Ask that a server has not answered in full.
type ask struct {
	wire.Ask
	basis    // what its answers may leave out
	to       candidate
	on       transport.Conn
	queries  []*query // by position; nil once this server has answered
	open     int
	sent     time.Time
	patience time.Duration
	purpose  purpose
	stage    stage
	lone     bool // its server has yet to prove itself, and there was no other to race it against
	rebased  bool // a Basis has replaced the checkpoint
	backedUp bool // others have been asked, or soon will be, for all that is open
	beaten   bool // its server has been banned for it
	appealed bool // the panel has been asked for one of its names
	ownNonce bool // this Client drew it, just before the ask was sent
}

func (a *ask) isRace() bool { return a.purpose == raced || a.purpose == tried }

// reads carries the lookups of one shard.
type reads struct {
	*conn.Shard
	highest    highest
	maxPending int
	writing    atomic.Int64 // how many writes were under way at their last step
	loop       pace.Loop
	supplier   atomic.Pointer[conn.Server] // the server that fetchWhole asks first
	sights     sights

	mu              sync.Mutex
	started, closed bool
	pending         int
	arrived         []*lookup // not in a query yet
	waiting         []*query  // to be asked for, perhaps again
	cohorts         []*cohort
	asks            map[uint64]*ask
	byName          map[record.NameHash]*query // reused by each call of makeQueries
	debt            float64                    // hedged names that have yet to be paid off: see leastCredit
	repaid          time.Time
	rate            meter         // of queries
	usual           time.Duration // the favourite server's usual time to answer
	lastRace        time.Time
	lastProbe       time.Time
	lastAnswer      time.Time // from any server

	asked        int // counts the asks sent
	mirrorSought time.Time
	onOperator   bool // the favourite server has proved itself, and is an operator

	standings   map[*conn.Server]*standing
	sources     []*conn.Server // the shard's servers, and the operators behind relays that have been on the panel
	trial       *trial         // nil unless one began in the last second
	bypassed    time.Time      // when the last trial began
	upheldUntil time.Time      // until when a trial's success counts
}

func newReads(sh *conn.Shard, maxPending int) *reads {
	return &reads{
		Shard: sh, maxPending: maxPending, loop: pace.New(), sources: slices.Clip(sh.Servers),
		standings: map[*conn.Server]*standing{}, asks: map[uint64]*ask{}, byName: map[record.NameHash]*query{},
	}
}

// askOf returns the ask with an ID, or nil unless it is open at that server.
func (r *reads) askOf(s *conn.Server, id uint64) *ask {
	r.mu.Lock()
	defer r.mu.Unlock()
	if a := r.asks[id]; a != nil && a.to.Server == s {
		return a
	}
	return nil
}

// Wake has the lookups that wait looked at.
func (r *reads) Wake() { r.loop.Wake() }

// begin starts some lookups, or refuses them all. They arrive together, so that they can share an ask.
func (r *reads) begin(ls ...*lookup) {
	var err error
	r.Reconsider()
	r.mu.Lock()
	if !r.started {
		r.started = r.Spawn(r.run)
	}
	switch {
	case r.closed || r.Ctx.Err() != nil:
		err = fault.RefusedClosed
	case r.pending+len(ls) > r.maxPending:
		err = fault.RefusedFull
	default:
		r.pending += len(ls)
		r.arrived = append(r.arrived, ls...)
		if len(r.arrived) == len(ls) {
			r.loop.Wake()
		}
	}
	for _, l := range ls {
		l.ended = err != nil
	}
	r.mu.Unlock()
	if err != nil {
		for _, l := range ls {
			l.done(nil, err)
		}
	}
}

func (r *reads) locked(f func(then *async.Callbacks)) {
	var then async.Callbacks
	r.mu.Lock()
	f(&then)
	r.mu.Unlock()
	then.Run()
}

func (r *reads) fail(l *lookup, err error, then *async.Callbacks) {
	if !l.ended {
		l.ended = true
		r.pending--
		then.Add(func() { l.done(nil, err) })
	}
}

func (r *reads) failAll(queries []*query, err error, then *async.Callbacks) {
	for _, q := range queries {
		for l := q.first; l != nil; l = l.next {
			r.fail(l, err, then)
		}
	}
}

func (r *reads) run() {
	r.loop.Run(r.Ctx, func(now time.Time) (pause time.Duration, again bool) {
		r.locked(func(then *async.Callbacks) {
			pause = pace.After(len(r.arrived), r.usual/gatherShare)
			r.makeQueries(now)
			r.expire(now, then)
			r.supervise(now)
			r.bypass(now)
			r.dispatch(now, then)
			again = len(r.cohorts)+len(r.asks) > 0
		})
		return pause, again
	})
	r.locked(func(then *async.Callbacks) {
		r.closed = true
		r.makeQueries(time.Now())
		for _, c := range r.cohorts {
			r.failAll(c.queries, fault.RefusedClosed, then)
		}
	})
}

// makeQueries turns the new lookups into queries, one for each name.
func (r *reads) makeQueries(now time.Time) {
	if len(r.arrived) == 0 {
		return
	}
	queries, limit := make([]query, 0, len(r.arrived)), now.Add(limits.LookupTimeout)
	c := &cohort{queries: make([]*query, 0, len(r.arrived)), began: now, deadline: limit}
	for _, l := range r.arrived {
		if l.deadline.IsZero() || l.deadline.After(limit) {
			l.deadline = limit
		} else if l.deadline.Before(c.deadline) {
			c.deadline = l.deadline
		}
		if q := r.byName[l.hash]; q != nil && l.nonce == nil {
			l.next, q.first = q.first, l
			continue
		}
		queries = append(queries, query{first: l, queued: true})
		q := &queries[len(queries)-1]
		c.queries = append(c.queries, q)
		if l.nonce == nil {
			r.byName[l.hash] = q
		}
	}
	clear(r.byName)
	clear(r.arrived)
	r.arrived, r.cohorts, r.waiting = r.arrived[:0], append(r.cohorts, c), append(r.waiting, c.queries...)
	r.debt = max(0, r.debt-float64(len(queries))/repaidShare)
	r.rate.add(len(queries), now)
}

// expire fails the lookups whose time is up, and forgets the cohorts that have ended.
func (r *reads) expire(now time.Time, then *async.Callbacks) {
	r.cohorts = slices.DeleteFunc(r.cohorts, func(c *cohort) bool {
		if now.After(c.deadline) {
			for _, q := range c.queries {
				for l := q.first; l != nil; l = l.next {
					if now.After(l.deadline) {
						r.fail(l, errLookupTimeout, then)
					}
				}
			}
		}
		if now.Sub(c.began) > shedAfter {
			r.shedLate(c, then)
		}
		for len(c.queries) > 0 && !c.queries[0].waiting() {
			c.queries = c.queries[1:]
		}
		return len(c.queries) == 0
	})
}

var errLookupTimeout = fault.Unavailable(context.DeadlineExceeded)
