package client

import (
	"slices"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

const (
	// A record whose outcome is overdue goes to more seats, with another named first. The wait doubles each time.
	firstRetry, longestRetry = time.Second, 4 * time.Second
	// refreshFrom is the retry from which the holders are sent the record again too, since a seat does not wait for ever.
	refreshFrom = 3
)

// A delivery is how far a revealed record has got.
type delivery struct {
	revealedAt time.Time  // zero until the record has left this process
	spread     int        // how many holders it should have
	holders    roster.Set // the seats that were sent it, have not refused it, and are still connected
	opener     int        // the seat that was named first to begin with
	first      int        // the seat that was named first most lately
	named      roster.Set // all the seats that have been named first
	refusals   map[int]*wire.Refusal
	refusers   roster.Set // those that have refused it since the last retry, and are not asked again before the next
	retries    int
	retryAt    time.Time
}

func (d *delivery) revealed() bool { return !d.revealedAt.IsZero() }

// refusedFor counts the seats whose latest refusal gave a reason.
func (d *delivery) refusedFor(reason wire.Reason) (seats int) {
	for _, m := range d.refusals {
		if m.Reason == reason {
			seats++
		}
	}
	return seats
}

// unknown is the error for a delivery that ends with no outcome.
func (d *delivery) unknown(cause error) *UnknownError {
	err := &UnknownError{Reasons: []error{cause}}
	for _, m := range d.refusals {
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
	return err
}

// reveal sends a record for the first time, to the best of the seats that may have it.
func (ws *writes) reveal(w *write, audience roster.Set, now time.Time) {
	ws.list(w)
	ws.retries.earn()
	w.revealedAt, w.retryAt, w.spread = now, now.Add(firstRetry), ws.width
	ranked := ws.seats.rank(make([]int, 0, roster.MaxSeats), audience, ws.width+(audience&ws.seats.passedOver(ws.width)).Len())
	if now.Before(ws.seats.busyUntil) {
		ws.firsts = firsts{} // While all seats are busy, the times of writes say nothing about any one of them.
	}
	w.opener = ws.firsts.choose(ws.seats.withoutDemoted(ranked))
	ws.nameFirst(w, w.opener)
	for _, seat := range ranked {
		if seat != w.opener {
			ws.sendBackup(w, seat)
		}
	}
	if w.notice == nil {
		return
	}
	w.notice.revealed = true
	// When the near seats are too busy, those that take a claim are the liars and a far one, whose flag would come after a thief's notice.
	if w.notice.wait > 0 && now.Before(ws.seats.waryUntil) {
		for seat := range (ws.seats.nearest(ws.safeWidth(), ws.seats.connected&^ws.seats.mute) &^ w.holders).Seats() {
			ws.seats.flag(seat, w.record)
		}
	}
}

func (ws *writes) nameFirst(w *write, seat int) {
	w.first, w.named, w.holders = seat, w.named.With(seat), w.holders.With(seat)
	ws.seats.submit(seat, w.record, true)
}

func (ws *writes) sendBackup(w *write, seat int) {
	w.holders = w.holders.With(seat)
	ws.seats.submit(seat, w.record, false)
}

// deliver sees to it that enough seats hold a revealed record and that one of them is first, and returns when to look again.
func (ws *writes) deliver(w *write, now time.Time, then *callbacks) (wake time.Time) {
	slot := w.record.Slot()
	// A change of roster is settled as soon as the Verifier has followed it. Its certificate may hold the very key that it
	// retires, so a seat's outcome for it would no longer verify.
	isChange := slot.Name == rosterName && slot.Version > 1
	if isChange {
		if changes := ws.verifier.Changes(slot.Version - 1); len(changes) > 0 {
			ws.settle(slot, changes[0], now, then)
			return now
		}
	}
	rename := !w.holders.Has(w.first)
	if !now.Before(w.retryAt) {
		rename = ws.retry(w, now) || rename
	}
	if rename {
		ws.rename(w)
	}
	// A seat that is too busy for a record is not replaced before the next retry, or an overload would feed on itself.
	missing := w.spread - (w.holders | w.refusers).Len()
	more := ws.seats.enlist(w.class(), missing, w.holders|w.refusers)
	for seat := range more.Seats() {
		ws.sendBackup(w, seat)
	}
	ws.report(w, Progress{Stage: Sent, Seats: w.holders.Len(), Retries: w.retries}, then)
	if isChange || more.Len() < missing && (w.holders == 0 || ws.seats.untried) {
		return earliest(now.Add(lookAgain), w.retryAt)
	}
	return w.retryAt
}

// retry widens a delivery whose outcome is overdue, and reports whether the budget allowed that.
func (ws *writes) retry(w *write, now time.Time) bool {
	allowed := ws.retries.spend(now)
	if !allowed {
		w.retryAt = now.Add(firstRetry)
		return false
	}
	size := ws.verifier.Size()
	w.retries++
	w.retryAt = now.Add(min(firstRetry<<min(w.retries, refreshFrom), longestRetry))
	w.spread, w.refusers = min(w.spread+size.Liars(), int(size)), 0
	if w.retries >= refreshFrom {
		w.holders = 0
	}
	if ws.seats.pick(w.class(), 1, w.named) == 0 {
		w.named = 0
	}
	return true
}

// rename names another seat first, if there is one that has not had its turn.
func (ws *writes) rename(w *write) {
	skip := w.named | w.refusers
	if w.retries == 0 && (w.holders != 0 || w.refusers.Len() >= ws.verifier.Size().OneHonest()) {
		skip |= ^w.holders
	}
	for seat := range ws.seats.pick(w.class(), 1, skip).Seats() {
		ws.nameFirst(w, seat)
	}
}

// recordRefused weighs a seat's refusal of a record. Refusals are unsigned, so a reason is believed only when so many seats
// give it that one of them is honest.
func (ws *writes) recordRefused(w *write, seat int, m *wire.Refusal, now time.Time, then *callbacks) {
	if !w.holders.Has(seat) {
		return
	}
	if w.refusals == nil {
		w.refusals = map[int]*wire.Refusal{}
	}
	w.refusals[seat], w.refusers, w.holders = m, w.refusers.With(seat), w.holders.Without(seat)
	size, agreeing := ws.verifier.Size(), w.refusedFor(m.Reason)
	if m.Reason.Temporary() && m.Reason != wire.FutureVersion {
		ws.seats.refused(seat, w.class(), m, now)
	} else {
		// Enough honest seats must judge the record, even if all the liars keep quiet.
		w.spread = max(w.spread, size.OneHonest()+size.Liars())
	}
	switch {
	case agreeing >= size.OneHonest() && !m.Reason.Temporary():
		// What one honest operator finds invalid all do, so it can never be certified.
		ws.end(w, nil, &RefusedError{Reason: m.Reason.Err()}, then)
	case agreeing >= size.Quorum() && m.Reason == wire.FutureVersion:
		ws.giveUp(w, ErrFutureVersion, then)
	case m.Reason == wire.Overloaded && (agreeing >= size.Quorum() || agreeing >= size.OneHonest() && w.holders == 0):
		ws.giveUp(w, ErrOverloaded, then)
	default:
		ws.hasten(w)
	}
}

// learn takes what a record's own certificate shows about the seats that were sent it.
func (ws *writes) learn(w *write, shown *cert.Certified, now time.Time) {
	for seat, m := range w.refusals {
		if !m.Reason.Temporary() {
			ws.seats.shun(seat, now)
		}
	}
	// A slot that took rounds, or was decided long ago, says nothing of how quick its first seat is.
	if shown.Certificate != nil && shown.Certificate.Entry.Round == 0 {
		ws.firsts.observe(w.opener, now.Sub(w.revealedAt))
	}
}

// A retryBudget keeps a Client from adding much to the load while everything is late. It allows a retry for every tenth write,
// and a few each second besides, so that a Client with few writes is never held back.
type retryBudget struct {
	spent float64
	at    time.Time
}

const (
	retriesSaved     = 256
	retriesPerWrite  = 0.1
	retriesPerSecond = 8
)

func (b *retryBudget) earn() { b.spent = max(0, b.spent-retriesPerWrite) }

func (b *retryBudget) spend(now time.Time) bool {
	b.spent, b.at = max(0, b.spent-retriesPerSecond*now.Sub(b.at).Seconds()), now
	if b.spent+1 > retriesSaved {
		return false
	}
	b.spent++
	return true
}
