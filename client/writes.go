package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/pace"
	"github.com/ark-registry/ark/record"
)

const (
	// connectGrace is how long a first write waits for the other operators once a quorum is connected. Whoever hears of a
	// name early can race for it, so it should reach all of them together.
	connectGrace = 400 * time.Millisecond
	// connectTimeout is when a write that could not be sent is refused, whatever its deadline.
	connectTimeout = 5 * time.Second

	firstResend, longestResend = time.Second, 4 * time.Second
	sweepEvery                 = 50 * time.Millisecond
	// maxSubmitBytes keeps a message well within what an operator takes from a client.
	maxSubmitBytes = 128 << 10
)

// A write is one caller's wait.
type write struct {
	record   *record.Record
	deadline time.Time // zero for none
	done     func(*cert.Certified, error)

	// The rest is guarded by the lock of writes.
	began       time.Time
	sent, ended bool
	refusals    map[int]*wire.Refusal // the latest of each seat
}

// kind is 0 for a first claim and 1 for anything else. Operators turn claims away first.
func (w *write) kind() int { return int(min(w.record.Version-1, 1)) }

// writes carries the writes of one shard.
type writes struct {
	*shard
	loop pace.Loop

	mu          sync.Mutex
	closed      bool
	pending     int
	unsent      []*write
	contests    map[record.Slot]*contest
	byDigest    map[record.Digest]*contest // of the records sent
	quorumSince time.Time
	swept       time.Time
	usual       time.Duration // how long outcomes have lately taken to come by themselves
	throttles   [2]throttle   // by kind
}

func newWrites(sh *shard) *writes {
	return &writes{shard: sh, loop: pace.New(), contests: map[record.Slot]*contest{}, byDigest: map[record.Digest]*contest{}}
}

func (ws *writes) locked(f func(then *after)) {
	var then after
	ws.mu.Lock()
	f(&then)
	ws.mu.Unlock()
	then.run()
}

func (ws *writes) begin(w *write) {
	var err error
	w.began = time.Now()
	ws.mu.Lock()
	switch {
	case ws.closed || ws.ctx.Err() != nil:
		err = errClosed
	case ws.pending >= ws.maxPending || ws.throttles[w.kind()].holdsBack(w.began):
		err = errFull
	default:
		ws.pending++
		if ws.unsent = append(ws.unsent, w); len(ws.unsent) == 1 {
			ws.loop.Wake()
		}
	}
	w.ended = err != nil
	ws.mu.Unlock()
	if err != nil {
		w.done(nil, err)
	}
}

func (ws *writes) end(w *write, shown *cert.Certified, err error, then *after) {
	if !w.ended {
		w.ended = true
		ws.pending--
		then.add(func() { w.done(shown, err) })
	}
}

// giveUp ends a write without an outcome. It counts as refused only if the record never left: one operator that has it,
// even one that said it had turned it away, can have it certified at any time.
func (ws *writes) giveUp(w *write, cause error, then *after) {
	if !w.sent {
		ws.end(w, nil, unavailable(cause), then)
		return
	}
	err := &UnknownError{Reasons: []error{cause}}
	for _, m := range w.refusals {
		// Liars alone must not be able to tell an owner that a good record is bad.
		if !m.Reason.Temporary() {
			continue
		}
		if reason := m.Reason.Err(); !slices.Contains(err.Reasons, reason) {
			err.Reasons = append(err.Reasons, reason)
		}
		if err.RetryAfter == 0 || retryTime(m) < err.RetryAfter {
			err.RetryAfter = retryTime(m)
		}
	}
	ws.end(w, nil, err, then)
}

func (ws *writes) run() {
	ws.loop.Run(ws.ctx, func(now time.Time) (sent int, again bool) {
		ready := ws.ready()
		var records, reminders [][]byte
		ws.locked(func(then *after) {
			if now.Sub(ws.swept) >= sweepEvery {
				ws.swept = now
				records, reminders = ws.sweep(now, then)
			}
			if ready {
				sent, records = len(ws.unsent), append(records, ws.reveal(now)...)
			}
			again = len(ws.unsent)+len(ws.contests) > 0
		})
		for _, s := range ws.operators {
			s.submit(records)
		}
		if len(reminders) > 0 {
			for _, seat := range rand.Perm(len(ws.operators))[:ws.verifier.Size().OneHonest()] {
				ws.operators[seat].submit(reminders)
			}
		}
		return sent, again
	})
	ws.locked(func(then *after) {
		ws.closed = true
		for _, w := range ws.unsent {
			ws.giveUp(w, ErrClosed, then)
		}
		for _, c := range ws.contests {
			for _, w := range c.writes {
				ws.giveUp(w, ErrClosed, then)
			}
		}
	})
}

func (s *server) submit(records [][]byte) {
	for len(records) > 0 {
		n := 0
		for size := 0; n < min(len(records), wire.MaxSubmit) && size < maxSubmitBytes; n++ {
			size += len(records[n])
		}
		s.send(&wire.Submit{Records: records[:n]})
		records = records[n:]
	}
}

// ready reports whether a quorum is connected, and the other operators have had their chance.
func (ws *writes) ready() bool {
	var connected, connecting int
	for _, s := range ws.operators {
		if conn, err := s.state(); conn != nil {
			connected++
		} else if err == nil {
			connecting++
		}
	}
	if connected < ws.verifier.Size().Quorum() {
		return false
	}
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if ws.quorumSince.IsZero() {
		ws.quorumSince = time.Now()
	}
	return connecting == 0 || time.Since(ws.quorumSince) > connectGrace
}

// reveal opens contests for the new writes, and returns their records, which must then be sent.
func (ws *writes) reveal(now time.Time) (records [][]byte) {
	for _, w := range ws.unsent {
		if w.ended {
			continue
		}
		c := ws.contests[w.record.Slot()]
		if c == nil {
			c = &contest{slot: w.record.Slot(), askedAt: now}
			ws.contests[c.slot] = c
		}
		w.sent, c.writes, ws.byDigest[w.record.Digest()] = true, append(c.writes, w), c
		records = append(records, w.record.Bytes())
	}
	clear(ws.unsent)
	ws.unsent = ws.unsent[:0]
	return records
}

// sweep ends the writes whose time is up, and returns the records to submit again because an outcome is overdue.
// Each operator may reply with a whole certificate, so the first time is only a reminder to a few.
func (ws *writes) sweep(now time.Time, then *after) (records, reminders [][]byte) {
	over := func(w *write) bool {
		if !w.ended && (!w.deadline.IsZero() && now.After(w.deadline) || !w.sent && now.Sub(w.began) > connectTimeout) {
			ws.giveUp(w, context.DeadlineExceeded, then)
		}
		return w.ended
	}
	ws.unsent = slices.DeleteFunc(ws.unsent, over)
	for _, c := range ws.contests {
		// The roster's own slots need no reply, and their certificates may hold the very key that they retire.
		if c.slot.Name == rosterName && c.slot.Version > 1 {
			if changes := ws.verifier.Changes(c.slot.Version - 1); len(changes) > 0 {
				ws.settle(c.slot, changes[0], then)
			}
		}
		ws.prune(c, over)
		// While everything is slow, an outcome is not overdue, and asking again would only add to the load.
		if len(c.writes) == 0 || now.Sub(c.askedAt) < min(max(firstResend, 2*ws.usual)<<min(c.resends, 2), longestResend) {
			continue
		}
		if raw := c.writes[0].record.Bytes(); c.resends == 0 { // one record draws the outcome for all
			reminders = append(reminders, raw)
		} else {
			records = append(records, raw)
		}
		c.askedAt, c.resends = now, c.resends+1
	}
	return records, reminders
}

// prune drops the writes that are over, and the contest with the last of them.
func (ws *writes) prune(c *contest, over func(*write) bool) {
	before := len(c.writes)
	c.writes = slices.DeleteFunc(c.writes, func(w *write) bool {
		if !over(w) {
			return false
		}
		delete(ws.byDigest, w.record.Digest())
		return true
	})
	if len(c.writes) == 0 {
		delete(ws.contests, c.slot)
	} else if len(c.writes) < before {
		for _, w := range c.writes { // the same record may have been submitted twice
			ws.byDigest[w.record.Digest()] = c
		}
	}
}

// connected tells an operator that has come back what is still open.
func (ws *writes) connected(s *server) {
	if s.seat == noSeat {
		return
	}
	var records [][]byte
	ws.locked(func(*after) {
		for _, c := range ws.contests {
			records = append(records, c.writes[0].record.Bytes())
		}
	})
	s.submit(records)
	ws.loop.Wake()
}

func (ws *writes) refused(s *server, m *wire.Refusal) {
	ws.locked(func(then *after) {
		c := ws.byDigest[m.Record]
		if c == nil || s.seat == noSeat {
			return
		}
		for _, w := range c.writes {
			if w.record.Digest() == m.Record && !w.ended {
				ws.weigh(w, s.seat, m, then)
			}
		}
	})
}

// weigh ends a write once so many have refused it for one reason that an honest operator is among them.
func (ws *writes) weigh(w *write, seat int, m *wire.Refusal, then *after) {
	if w.refusals == nil {
		w.refusals = map[int]*wire.Refusal{}
	}
	w.refusals[seat] = m
	agreeing, size := 0, ws.verifier.Size()
	for _, other := range w.refusals {
		if other.Reason == m.Reason {
			agreeing++
		}
	}
	switch {
	case agreeing < size.OneHonest():
	case !m.Reason.Temporary():
		// What one honest operator finds invalid all do, so it can never be certified.
		ws.end(w, nil, &RefusedError{Reason: m.Reason.Err()}, then)
	case m.Reason == wire.Overloaded:
		ws.throttles[w.kind()].refused++
		ws.giveUp(w, ErrOverloaded, then)
	case m.Reason == wire.FutureVersion && agreeing >= size.Quorum():
		ws.giveUp(w, ErrFutureVersion, then)
	}
}
