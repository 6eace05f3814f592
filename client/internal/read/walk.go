package read

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ark-registry/ark/client/internal/async"
	"github.com/ark-registry/ark/client/internal/conn"
	"github.com/ark-registry/ark/client/internal/fault"
	"github.com/ark-registry/ark/client/internal/limits"
	"github.com/ark-registry/ark/internal/forwarding"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A page of history is large, and may take many seconds to cross a slow link. Asking again would only put more copies on that link. So a
// request for a page stays open until the page is in hand, and nobody else is asked while a reply is arriving. If several copies are still
// arriving after a second, all but the quickest are stopped.
//
// A bad server can send its reply as slowly as it likes, and the Client cannot tell that from a slow link. So the rule in appeal.go comes
// first: once a walk has used half of its time it goes to the panel, whatever is arriving.

const (
	// defaultTime stands in for the time to the deadline if a walk's caller has set none. A walk may use half of that
	// time.
	defaultTime = time.Minute
	// stalledAfter is how long a walk may bring neither a whole page nor bytes of one, before it goes to the panel.
	stalledAfter = limits.LookupTimeout / 2
	// pagePause is the time between two rounds of the nearby servers. Mirrors have history only as far as their checkpoint, which is
	// about a second behind.
	pagePause = 200 * time.Millisecond
	// listenEvery is how often a caller that waits for a large reply looks whether it is arriving.
	listenEvery = 50 * time.Millisecond
	// awaitEvery is how often a caller that has nobody to ask yet looks for its first connection.
	awaitEvery = 2 * time.Millisecond
)

var (
	ErrOtherRecord = errors.New("that version has another digest")
	errHearsay     = errors.New("a server that is no operator shows another record")
)

// A Walk reads something page by page, such as one name's history.
type Walk struct {
	began    time.Time
	late     time.Time // when it has used half of its time
	advanced time.Time // when it last got a whole page, or saw a reply arriving
	appealed bool      // it has gone to the panel, and so does for every further page
}

// BeginWalk starts the clock of a walk, which has until the deadline of ctx.
func BeginWalk(ctx context.Context) *Walk {
	now := time.Now()
	deadline, ok := ctx.Deadline()
	if !ok {
		deadline = now.Add(defaultTime)
	}
	return &Walk{began: now, late: lateAt(now, deadline), advanced: now}
}

// A fetch is the search for one page, which is a list of T.
type fetch[T any] struct {
	walk    *Walk
	reads   *reads
	request func(context.Context, *conn.Server) ([]T, error) // returns one server's page, verified
	isWhole func([]T) bool                                   // reports whether an honest server would have sent no more
	atOnce  int                                              // how many of the nearby servers are asked together
	source  *conn.Server                                     // the one to ask first, if any, and then the one that has sent the longest page

	open    []*conn.Server // those that owe a reply, and so are not asked again
	cancels map[*conn.Server]context.CancelFunc
	replies chan pageReply[T]
	longest []T

	untried    []*conn.Server // the nearby servers that this round has yet to ask
	latest     []*conn.Server // the few that were asked last
	hasAsked   bool
	askedFew   time.Time
	beganRound time.Time
	askedPanel time.Time

	// The deniers are the servers that have shown another record than the digest asked for. A gateway's caller can name
	// any digest, and each denial costs a whole page. So no denier is asked again, and the search ends once they are so
	// many that one must be honest.
	deniers      []*conn.Server
	denyingSeats roster.Set
}

type pageReply[T any] struct {
	from *conn.Server
	page []T
	err  error
}

// Page is Versions, from the ledger alone.
func (rd *Reader) Page(ctx context.Context, w *Walk, from record.Slot, digest record.Digest) ([]*record.Record, error) {
	older := func(ctx context.Context, s *conn.Server) ([]*record.Record, error) {
		isOperator := s.OnlyOperator()
		page, err := olderAt(ctx, s, from, digest)
		if err == ErrOtherRecord && !isOperator() && s.Itself() != s { // A relay's denial is not its operator's.
			isOperator = s.Itself().OnlyOperator()
			page, err = olderAt(ctx, s.Itself(), from, digest)
		}
		if err == ErrOtherRecord && !isOperator() {
			err = errHearsay
		}
		return page, err
	}
	f := &fetch[*record.Record]{walk: w, reads: rd.readsOf(from.Name), request: older, isWhole: isWholePage, atOnce: limits.Racers}
	return f.run(ctx)
}

// fetchWhole fetches something large, for which any reply that verifies will do. It asks one server at a time, beginning with the last
// that was of use. It goes to the panel after patience at the latest.
func fetchWhole[T any](ctx context.Context, r *reads, patience time.Duration, request func(context.Context, *conn.Server) (T, error)) (none T, _ error) {
	if err := ctx.Err(); err != nil {
		return none, fault.Unavailable(err)
	}
	f := &fetch[T]{walk: BeginWalk(ctx), reads: r, isWhole: func([]T) bool { return true }, atOnce: 1, source: r.supplier.Load()}
	f.walk.late = limits.Earliest(f.walk.late, time.Now().Add(patience))
	f.request = func(ctx context.Context, s *conn.Server) ([]T, error) {
		reply, err := request(ctx, s)
		if err != nil {
			return nil, err
		}
		return []T{reply}, nil
	}
	page, err := f.run(ctx)
	if err != nil {
		return none, err
	}
	// If an operator has stood in for a mirror that was a moment behind, go back to the mirror next time. The
	// operator's link is needed for votes.
	if f.source.Seat == conn.NoSeat || time.Since(f.walk.began) >= raceEvery {
		r.supplier.Store(f.source)
	}
	return page[0], nil
}

// run gives up when ctx ends, or when no page has been arriving for limits.LookupTimeout.
func (f *fetch[T]) run(ctx context.Context) ([]T, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	w := f.walk
	f.replies, f.cancels = make(chan pageReply[T]), map[*conn.Server]context.CancelFunc{}
	for heard := time.Now(); !f.found(); {
		now, arriving := time.Now(), slices.ContainsFunc(f.open, (*conn.Server).IsSending)
		if arriving {
			heard, w.advanced = now, now
		}
		switch isLate := !now.Before(w.late); {
		case f.denyingSeats.Len() >= f.reads.Verifier.Size().OneHonest():
			return nil, fault.Unavailable(ErrOtherRecord)
		case now.Sub(heard) >= limits.LookupTimeout && f.longest != nil:
			return f.longest, nil
		case now.Sub(heard) >= limits.LookupTimeout:
			return nil, errLookupTimeout
		case isLate || !arriving:
			w.appealed = w.appealed || isLate || now.Sub(w.advanced) >= stalledAfter
			f.askPanel(ctx, now)
			f.askNearby(ctx, now)
		case !w.appealed && now.Sub(f.askedFew) >= raceEvery:
			f.keepQuickest()
		}
		if err := f.listen(ctx); err != nil {
			return nil, fault.Unavailable(err)
		}
	}
	if f.isWhole(f.longest) {
		w.advanced = time.Now()
	}
	return f.longest, nil
}

// found reports whether the longest page so far will do. A liar on the panel may be quick to send a short one, so there only a whole page
// ends the wait for the others.
func (f *fetch[T]) found() bool {
	return f.longest != nil && (!f.walk.appealed || f.isWhole(f.longest) || len(f.open) == 0)
}

// keepQuickest gives up the copies of the page that are arriving more slowly than another, since all may share one slow link.
func (f *fetch[T]) keepQuickest() {
	quickest := slices.MaxFunc(f.open, func(a, b *conn.Server) int { return cmp.Compare(a.Arrived(), b.Arrived()) })
	for _, s := range f.open {
		if mayHoldWrite := s.TakesWrites() && f.reads.writing.Load() > 0; s != quickest && s.IsSending() && !mayHoldWrite {
			f.cancels[s]()
		}
	}
}

// askPanel asks the five operators of the panel, if the walk has turned to them. Those that have had no page to give
// are asked again once a second.
func (f *fetch[T]) askPanel(ctx context.Context, now time.Time) {
	if !f.walk.appealed || now.Sub(f.askedPanel) < raceEvery {
		return
	}
	var panel []*conn.Server
	f.reads.locked(func(*async.Callbacks) {
		panel = f.reads.panel(f.denyingSeats, now) // If the digest is right, those that have denied it are liars.
	})
	if f.askedPanel.IsZero() {
		f.latest, f.askedFew = panel, now
	}
	f.askedPanel = now
	f.ask(ctx, panel)
}

// askNearby asks the next few of the nearest servers, once those that were asked last have replied or had their time. It goes on beside
// the panel, more slowly, since a reader may be able to reach nothing but mirrors.
func (f *fetch[T]) askNearby(ctx context.Context, now time.Time) {
	patience, pause := raceEvery, pagePause
	if f.walk.appealed {
		patience, pause = limits.CallTimeout, raceEvery
	}
	if slices.ContainsFunc(f.latest, f.owes) && now.Sub(f.askedFew) < patience {
		return
	}
	if len(f.untried) == 0 && now.Sub(f.beganRound) >= pause {
		f.reads.Connector.Seek(conn.Reading, limits.Racers)
		f.untried, f.beganRound = f.nearby(now), now
	} else if !f.hasAsked {
		f.untried = f.nearby(now)
	}
	f.untried = slices.DeleteFunc(f.untried, f.needsNoRequest)
	few := min(f.atOnce, len(f.untried))
	f.latest, f.untried, f.askedFew = f.untried[:few], f.untried[few:], now
	f.ask(ctx, f.latest)
}

// nearby returns the servers that are connected, nearest first.
func (f *fetch[T]) nearby(now time.Time) (servers []*conn.Server) {
	f.reads.locked(func(*async.Callbacks) {
		for _, c := range f.reads.candidates(f.reads.Servers, now) {
			if c.Server == f.source {
				servers = slices.Insert(servers, 0, c.Server)
			} else {
				servers = append(servers, c.Server)
			}
		}
	})
	return servers
}

func (f *fetch[T]) owes(s *conn.Server) bool { return slices.Contains(f.open, s) }

func (f *fetch[T]) needsNoRequest(s *conn.Server) bool {
	return f.owes(s) || slices.Contains(f.deniers, s)
}

// ask sends requests that stay open until ctx ends.
func (f *fetch[T]) ask(ctx context.Context, servers []*conn.Server) {
	for _, s := range servers {
		if f.needsNoRequest(s) {
			continue
		}
		f.open, f.hasAsked = append(f.open, s), true
		wanted, cancel := context.WithCancel(ctx)
		f.cancels[s] = cancel
		go func() {
			defer cancel()
			page, err := f.request(wanted, s)
			if errors.Is(err, context.Canceled) && ctx.Err() == nil {
				s.Dismiss()
			}
			select {
			case f.replies <- pageReply[T]{s, page, err}:
			case <-ctx.Done():
			}
		}()
	}
}

// listen takes one reply, if one comes before it is time to look again at whom to ask.
func (f *fetch[T]) listen(ctx context.Context) error {
	wait := listenEvery
	if !f.hasAsked {
		wait = awaitEvery
	}
	if untilLate := time.Until(f.walk.late); untilLate > 0 {
		wait = min(wait, untilLate)
	}
	select {
	case reply := <-f.replies:
		f.take(reply)
	case <-time.After(wait):
	case <-ctx.Done():
		return ctx.Err()
	case <-f.reads.Ctx.Done():
		return fault.ErrClosed
	}
	return nil
}

func (f *fetch[T]) take(reply pageReply[T]) {
	f.open = slices.DeleteFunc(f.open, func(s *conn.Server) bool { return s == reply.from })
	if len(reply.page) > len(f.longest) {
		f.longest, f.source = reply.page, reply.from
	}
	if reply.err == ErrOtherRecord || reply.err == errHearsay {
		f.deniers = append(f.deniers, reply.from)
	}
	if reply.err == ErrOtherRecord {
		f.denyingSeats = f.denyingSeats.With(reply.from.Seat)
	}
}

// isWholePage reports whether an honest server would have sent no more versions. The first roster is in no ledger.
func isWholePage(records []*record.Record) bool {
	bytes, last := 0, records[len(records)-1]
	for _, r := range records {
		bytes += len(r.Bytes())
	}
	return last.Version == 1 || last.Version == 2 && last.Name == record.RosterName || len(records) == wire.MaxHistory || bytes >= wire.HistoryBytes
}

func olderAt(ctx context.Context, s *conn.Server, from record.Slot, digest record.Digest) ([]*record.Record, error) {
	m, err := conn.Exchange[*wire.History](ctx, s, func(id uint64) wire.Message { return &wire.GetHistory{ID: id, Slot: from} })
	if err != nil {
		return nil, err
	}
	if len(m.Records) == 0 {
		return nil, fault.ErrUnavailable
	}
	r := m.Records[0]
	if r.Slot() != from || r.Digest() != digest && !forwarding.IsUnlinked(ctx) {
		return nil, ErrOtherRecord
	}
	for _, older := range m.Records[1:] {
		if err := r.Follows(older); err != nil {
			return nil, err
		}
		r = older
	}
	return m.Records, nil
}
