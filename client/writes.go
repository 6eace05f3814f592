package client

import (
	"container/heap"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

const (
	// connectTimeout is when a write that no seat would take is refused, whatever its deadline.
	connectTimeout = 5 * time.Second
	// lookAgain is how soon a write is looked at again while it waits for something that has no set time.
	lookAgain = 50 * time.Millisecond
	// stepEvery lets the writes of a busy Client share messages, each of which costs a seat more than a write does. A write
	// that comes alone leaves at once.
	stepEvery = 6 * time.Millisecond
)

var rosterName = record.HashName(record.RosterName)

// A write is one caller's wait. A claim first waits for its notice to ripen (notice.go). Then it is revealed, as any other
// record is at once, and delivered until a certificate comes (delivery.go).
type write struct {
	record   *record.Record
	deadline time.Time // zero for none
	done     func(*cert.Certified, error)
	// preparedFor is set by Prepare. Such a write only tends its notice until that time, and is never revealed.
	preparedFor time.Time

	// The rest is guarded by the lock of writes.
	wake       time.Time // when to look at it next
	index      int       // in the schedule
	ended      bool
	stuckSince time.Time // when it first found too few seats to take it
	reported   Progress
	notice     *notice // nil unless it is a claim
	delivery
}

// A schedule is a heap of the writes under way, with the one to look at soonest on top.
type schedule []*write

func (a schedule) Len() int           { return len(a) }
func (a schedule) Less(i, j int) bool { return a[i].wake.Before(a[j].wake) }

func (a schedule) Swap(i, j int) {
	a[i], a[j] = a[j], a[i]
	a[i].index, a[j].index = i, j
}

func (a *schedule) Push(x any) {
	w := x.(*write)
	w.index = len(*a)
	*a = append(*a, w)
}

func (a *schedule) Pop() any {
	last := len(*a) - 1
	w := (*a)[last]
	(*a)[last] = nil
	*a = (*a)[:last]
	return w
}

// writes carries the writes of one shard.
type writes struct {
	*shard
	woken chan struct{}

	mu              sync.Mutex
	started, closed bool
	schedule        schedule
	stirred         bool                     // a connection has come or gone, so every write is to be looked at
	bySlot          map[record.Slot][]*write // of those revealed
	byDigest        map[record.Digest]record.Slot
	notices         notices
	seats           seats
	firsts          firsts
	retries         retryBudget
}

func newWrites(sh *shard) *writes {
	return &writes{
		shard: sh, woken: make(chan struct{}, 1), seats: newSeats(sh),
		bySlot: map[record.Slot][]*write{}, byDigest: map[record.Digest]record.Slot{},
	}
}

func (ws *writes) locked(f func(then *callbacks)) {
	var then callbacks
	ws.mu.Lock()
	f(&then)
	ws.mu.Unlock()
	then.run()
}

// wake asks for a step. It never blocks.
func (ws *writes) wake() {
	select {
	case ws.woken <- struct{}{}:
	default:
	}
}

// begin takes a write on. It calls done once, perhaps before it returns.
func (ws *writes) begin(w *write) {
	if err := ws.admit(w); err != nil {
		w.done(nil, err)
	}
}

func (ws *writes) admit(w *write) error {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if !ws.started {
		ws.started = ws.spawn(ws.run)
	}
	isClaim := w.record.Version == 1
	switch {
	case ws.closed || ws.ctx.Err() != nil:
		w.ended = true
		return errClosed
	case len(ws.schedule) >= ws.maxPending || isClaim && len(ws.notices.byDigest) >= noticesPerWrite*ws.maxPending:
		w.ended = true
		return errFull
	}
	if isClaim {
		w.notice = ws.notices.join(w)
	}
	heap.Push(&ws.schedule, w)
	ws.wake()
	return nil
}

// hasten has a write looked at in the next step.
func (ws *writes) hasten(w *write) {
	w.wake = time.Time{}
	heap.Fix(&ws.schedule, w.index)
	ws.wake()
}

func (ws *writes) end(w *write, shown *cert.Certified, err error, then *callbacks) {
	if w.ended {
		return
	}
	w.ended = true
	heap.Remove(&ws.schedule, w.index)
	if w.notice != nil {
		ws.notices.leave(w, shown != nil)
	}
	if w.revealed() {
		ws.unlist(w)
	}
	then.add(func() { w.done(shown, err) })
}

// list makes a revealed write known to the replies that concern it.
func (ws *writes) list(w *write) {
	slot := w.record.Slot()
	ws.bySlot[slot] = append(ws.bySlot[slot], w)
	ws.byDigest[w.record.Digest()] = slot
}

func (ws *writes) unlist(w *write) {
	slot, digest := w.record.Slot(), w.record.Digest()
	others := slices.DeleteFunc(ws.bySlot[slot], func(other *write) bool { return other == w })
	if len(others) == 0 {
		delete(ws.bySlot, slot)
	} else {
		ws.bySlot[slot] = others
	}
	if !slices.ContainsFunc(others, func(other *write) bool { return other.record.Digest() == digest }) {
		delete(ws.byDigest, digest)
	}
}

// giveUp ends a write without an outcome. It counts as refused only if the record never left: one seat that has it, even
// one that said it had turned it away, can have it certified at any time.
func (ws *writes) giveUp(w *write, cause error, then *callbacks) {
	if w.revealed() {
		ws.end(w, nil, w.unknown(cause), then)
	} else {
		ws.end(w, nil, unavailable(cause), then)
	}
}

func (ws *writes) run() {
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	for ws.ctx.Err() == nil {
		select {
		case <-ws.ctx.Done():
			continue
		case <-ws.woken:
		case <-timer.C:
		}
		began := time.Now()
		ws.locked(func(then *callbacks) { timer.Reset(time.Until(ws.step(time.Now(), then))) })
		time.Sleep(stepEvery - time.Since(began))
	}
	ws.locked(func(then *callbacks) {
		ws.closed = true
		for len(ws.schedule) > 0 {
			ws.giveUp(ws.schedule[0], ErrClosed, then)
		}
	})
}

// step looks at the writes that are due, sends what comes of that, and returns when the next step is due.
func (ws *writes) step(now time.Time, then *callbacks) (next time.Time) {
	if ws.stirred {
		ws.stirred = false
		for _, w := range ws.schedule {
			w.wake = time.Time{}
		}
	}
	ws.seats.survey(now)
	for len(ws.schedule) > 0 && !ws.schedule[0].wake.After(now) {
		w := ws.schedule[0]
		wake := ws.look(w, now, then)
		if !w.ended {
			w.wake = earliest(wake, w.deadline)
			heap.Fix(&ws.schedule, w.index)
		}
	}
	ws.seats.flush()
	ws.writing.Store(int64(len(ws.schedule)))
	ws.seats.recruit(now)
	next = earliest(now.Add(time.Hour), ws.notices.sweep(now))
	if len(ws.schedule) > 0 {
		next = earliest(next, ws.schedule[0].wake)
	}
	return next
}

// earliest returns the earlier of a time and a limit, which is zero for none.
func earliest(t, limit time.Time) time.Time {
	if !limit.IsZero() && limit.Before(t) {
		return limit
	}
	return t
}

// look does what is due for a write. Unless that ends the write, it returns a later time at which to look again.
func (ws *writes) look(w *write, now time.Time, then *callbacks) (wake time.Time) {
	switch {
	case !w.deadline.IsZero() && !now.Before(w.deadline):
		ws.giveUp(w, context.DeadlineExceeded, then)
		return now
	case !w.preparedFor.IsZero():
		return ws.prepare(w, now, then)
	case w.revealed():
		return ws.deliver(w, now, then)
	}
	to, at := ws.audience(w, now)
	if to == 0 {
		return ws.stuck(w, now, then)
	}
	if now.Before(at) {
		ws.report(w, Progress{Stage: Noticed, Seats: to.Len(), Until: at}, then)
		if w.notice.short {
			return earliest(at, now.Add(lookAgain))
		}
		return at
	}
	// Those that had the notice may have left since, and then any seat will do.
	to &= ws.seats.connected
	if to == 0 {
		to = ws.seats.enlist(w.class(), ws.width, 0)
	}
	if to == 0 {
		return ws.stuck(w, now, then)
	}
	ws.reveal(w, to, now)
	return ws.deliver(w, now, then)
}

// stuck deals with a write that too few seats will take. If some are overloaded it is refused at once, since its caller
// may have something better to do than wait. Otherwise connections are given time to come.
func (ws *writes) stuck(w *write, now time.Time, then *callbacks) (wake time.Time) {
	if w.stuckSince.IsZero() {
		w.stuckSince = now
	}
	relief, overloaded := ws.seats.relief(w.class(), now)
	switch {
	case overloaded:
		ws.end(w, nil, &RefusedError{ErrOverloaded, max(relief, lookAgain)}, then)
	case now.Sub(w.stuckSince) > connectTimeout:
		ws.giveUp(w, context.DeadlineExceeded, then)
	default:
		ws.report(w, Progress{Stage: Connecting}, then)
	}
	return now.Add(lookAgain)
}

// report tells Config.Progress of a change in how a write stands.
func (ws *writes) report(w *write, p Progress, then *callbacks) {
	if ws.progress == nil {
		return
	}
	p.Record = w.record
	if p != w.reported {
		w.reported = p
		then.add(func() { ws.progress(p) })
	}
}

// connect seeks the seats that a write would need, and reports whether it has them, or all that are to be had.
func (ws *writes) connect() (ready bool) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	now := time.Now()
	ws.seats.survey(now)
	have := ws.seats.enlist(updates, ws.width, 0).Len()
	ws.seats.recruit(now)
	return have == ws.width || have >= ws.safeWidth() && !ws.seats.untried
}

// stir has every write looked at, because a seat has become usable, or has failed.
func (ws *writes) stir() {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if len(ws.schedule) > 0 {
		ws.stirred = true
		ws.wake()
	}
}

// lost forgets all that was sent on a connection that has broken, since none of it need have arrived.
func (ws *writes) lost(s *server) {
	if s.seat == noSeat {
		return
	}
	now := time.Now()
	ws.mu.Lock()
	ws.withdrawNotices(s.seat, now)
	for _, w := range ws.schedule {
		w.holders = w.holders.Without(s.seat)
	}
	ws.mu.Unlock()
	ws.stir()
}

// refused takes a seat's refusal of a notice or of a record.
func (ws *writes) refused(s *server, m *wire.Refusal) {
	if s.seat == noSeat {
		return
	}
	now := time.Now()
	ws.locked(func(then *callbacks) {
		if n := ws.notices.byDigest[m.Record]; n != nil {
			ws.noticeRefused(n, s.seat, m, now)
			return
		}
		slot, listed := ws.byDigest[m.Record]
		if !listed {
			return
		}
		for _, w := range slices.Clone(ws.bySlot[slot]) {
			if w.record.Digest() == m.Record {
				ws.recordRefused(w, s.seat, m, now, then)
			}
		}
	})
}

// superfluous reports whether a message that begins with head is an outcome that nobody waits for. Every seat that has a
// record returns its certificate, and all but the first are dropped unread.
func (ws *writes) superfluous(head []byte) bool {
	slot, isOutcome := wire.OutcomeSlot(head)
	return isOutcome && !ws.awaits(slot)
}

func (ws *writes) awaits(slot record.Slot) bool {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	return len(ws.bySlot[slot]) > 0
}

// outcome verifies a certificate, outside the lock, and ends the writes that it settles.
func (ws *writes) outcome(s *server, m *wire.Outcome) error {
	if s.seat == noSeat || !ws.awaits(m.Slot) {
		return nil
	}
	arrived := time.Now()
	err := cert.ErrInvalid
	if shown := m.Certified.Record.Slot(); shown.Name == m.Slot.Name && shown.Version >= m.Slot.Version {
		err = ws.verifier.Certified(m.Certified)
	}
	switch {
	case err == nil:
		ws.locked(func(then *callbacks) { ws.settle(m.Slot, m.Certified, arrived, then) })
	case errors.Is(err, cert.ErrUnknownRoster) || errors.Is(err, cert.ErrRetired): // an honest seat can send either
	default:
		ws.locked(func(*callbacks) { ws.seats.expel(s.seat, arrived) })
		ws.connector.shun(s, arrived.Add(liarsDemotion)) // or it could keep this Client verifying forgeries
	}
	return err
}

// settle ends every write that waits on a slot, with the certificate of that slot or of a later version of its name.
func (ws *writes) settle(slot record.Slot, shown *cert.Certified, now time.Time, then *callbacks) {
	waiting := ws.bySlot[slot]
	delete(ws.bySlot, slot)
	for _, w := range waiting {
		if w.record.Digest() == shown.Record.Digest() {
			ws.learn(w, shown, now)
		}
		ws.end(w, shown, nil, then)
	}
}
