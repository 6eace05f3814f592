package send

import (
	"errors"
	"slices"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client/internal/async"
	"github.com/ark-registry/ark/client/internal/conn"
	"github.com/ark-registry/ark/client/internal/fault"
	"github.com/ark-registry/ark/client/internal/limits"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// This file has what writes does with the seats' replies. Each method is called from the goroutine of the seat's connection.

// Superfluous reports whether a message that begins with head is an outcome beyond one for each write that the server has been sent.
// It is then dropped unread.
func (ws *writes) Superfluous(s *conn.Server, head []byte) bool {
	if _, isOutcome := wire.OutcomeSlot(head); !isOutcome {
		return false
	}
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if !s.TakesWrites() || ws.owed[s.Seat] == 0 {
		return true
	}
	ws.owed[s.Seat]--
	return false
}

// settled reports whether a slot has just had its certificate, so that its name is no secret any more.
func (ws *writes) settled(slot record.Slot) bool {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	return len(ws.bySlot[slot]) > 0 && !slices.ContainsFunc(ws.bySlot[slot], func(w *write) bool { return !w.ended })
}

// Outcome ends the writes that a certificate settles. It is verified outside the lock, unless the slot has just been settled.
//
// A server can tell whether its outcome was verified, if only by the time that this takes. So one for a slot that nobody waits for
// is treated just like one that is awaited. Otherwise a false outcome would test a guess at the name of a sealed claim.
func (ws *writes) Outcome(s *conn.Server, m *wire.Outcome) error {
	if shown := m.Certified.Record.Slot(); shown.Name != m.Slot.Name || shown.Version < m.Slot.Version {
		return cert.ErrInvalid
	}
	awaited := !ws.settled(m.Slot)
	if awaited {
		if err := ws.verify(s, m); err != nil {
			return err
		}
	}
	ws.locked(func(then *async.Callbacks) {
		for _, w := range slices.Clone(ws.bySlot[m.Slot]) {
			if awaited && !w.ended {
				w.cleared = ws.seatsFor(w).judge(&w.delivery, time.Now())
			}
			if m.Bundled && w.holders.Has(s.Seat) {
				ws.bundledBy(s.Seat, w)
			}
			if awaited && !w.ended && w.holders.Has(s.Seat) {
				w.overtaken = w.ahead[s.Seat] & w.holders
				ws.hurryPassedOver(s.Seat, w)
			}
			w.overtaken = w.overtaken.Without(s.Seat)
			if awaited && !ws.lacksLot(w, s.Seat, m.Certified) { // or else it is not verified, and must not end a write that has begun since
				ws.settle(w, m.Certified, then)
			}
		}
	})
	return nil
}

// settle ends a write with its outcome. Only now is it clear that the seats which found fault with the record were of no use.
func (ws *writes) settle(w *write, shown *cert.Certified, then *async.Callbacks) {
	for seat, m := range w.refusals {
		if !aboutTheSeat(m.Reason) {
			ws.seatsFor(w).refused(seat, time.Now())
		}
	}
	ws.answered = max(ws.answered, w.serial)
	ws.end(w, shown, nil, then)
}

// aboutTheSeat reports whether a reason says nothing of the record. Other reasons are not held against a seat at once, or a
// stranger could send bad records through a gateway, and so drive its Client away from the nearest seats.
func aboutTheSeat(reason wire.Reason) bool {
	return reason == wire.Overloaded || reason == wire.NotReady || reason == wire.NoAllowance
}

// verify checks an outcome, and hangs up on a seat that has forged it. That seat could otherwise keep this Client verifying.
func (ws *writes) verify(s *conn.Server, m *wire.Outcome) error {
	err := ws.Verifier.Certified(m.Certified)
	honest := err == nil || errors.Is(err, cert.ErrUnknownRoster) || errors.Is(err, cert.ErrRetired)
	if !honest {
		now := time.Now()
		ws.locked(func(*async.Callbacks) {
			for _, ss := range ws.allSeats() {
				ss.suspect(s.Seat, now)
			}
		})
		ws.Connector.Shun(s, now.Add(limits.SuspectsPenalty))
	}
	return err
}

// bundledBy takes a seat's word that it bundled a write.
func (ws *writes) bundledBy(seat int, w *write) {
	ws.hurry(ws.seatsFor(w).bundled(seat, w.ahead[seat]&^w.cleared, time.Now()))
}

// blameOvertaken suspects the seats that have kept a write's outcome to themselves for all of limits.WitnessWait, since another sent it. A seat
// that bundles its writes has no witness against it, and could otherwise make each of them take limits.ProvenHedgeAfter for as long as it liked.
func (ws *writes) blameOvertaken(w *write, now time.Time) {
	ws.hurry(ws.seatsFor(w).suspectAll(w.overtaken, now))
}

// hurryPassedOver hedges the writes that a seat was given well before one that it has just answered. An honest seat answers nearly in
// order, so it has probably dropped those, and they would otherwise wait for all of limits.ProvenHedgeAfter. This is TCP's fast retransmit.
func (ws *writes) hurryPassedOver(seat int, answered *write) {
	now := time.Now()
	if answered.holders.Len() > 1 || now.Before(ws.nextSearch) { // The search takes as long as there are writes.
		return
	}
	ws.nextSearch = now.Add(limits.LookAgain)
	for _, held := range ws.heldBy(seat) {
		if held.isClaim == answered.isClaim && held.holders.Len() == 1 && answered.askedAt.Sub(held.askedAt) >= limits.HedgeAfter {
			held.nextAt = limits.Earliest(held.nextAt, now.Add(limits.ReorderWait))
			ws.reschedule(held)
		}
	}
}

// hurry has what some new suspects hold hedged sooner.
func (ws *writes) hurry(suspects roster.Set) {
	for suspect := range suspects.Seats() {
		for _, held := range ws.heldBy(suspect) {
			held.distrust()
			ws.reschedule(held)
		}
	}
}

// Refused takes a seat's refusal of an envelope or an update.
func (ws *writes) Refused(seat int, m *wire.Refusal) {
	now := time.Now()
	ws.locked(func(then *async.Callbacks) {
		for _, w := range slices.Clone(ws.byDigest[m.Record]) {
			if w.holders.Has(seat) {
				ws.weigh(w, seat, m, now, then)
			}
		}
	})
}

// weigh acts on one refusal. Refusals are unsigned, so a reason is believed only when so many seats give it that one is honest.
func (ws *writes) weigh(w *write, seat int, m *wire.Refusal, now time.Time, then *async.Callbacks) {
	if ws.outdated(w) { // the seat is right, whatever its reason, and the next step seals the claim again
		w.restart(now)
		ws.reschedule(w)
		return
	}
	w.drop(seat, m, now)
	if aboutTheSeat(m.Reason) {
		ws.seatsFor(w).refused(seat, now)
	}
	if m.Reason == wire.Overloaded { // All that is sent before a refusal comes back is wasted, so a far or slow seat rests for longer.
		rest := max(fault.RetryTime(m), min(limits.RestFactor*now.Sub(w.askedAt), limits.LongestRest))
		ws.seatsFor(w).all[seat].room = room{restUntil: now.Add(rest)}
		ws.seatsFor(w).line.join(w)
	}
	agreeing := w.refusedFor(m.Reason)
	oneHonest, quorum := agreeing >= w.size.OneHonest(), agreeing >= w.size.Quorum()
	switch {
	case oneHonest && !m.Reason.Temporary():
		// What one honest operator finds invalid all do, so it can never be certified.
		ws.end(w, nil, &fault.RefusedError{Reason: m.Reason.Err()}, then)
	case quorum && m.Reason == wire.FutureVersion: // fewer may just be behind
		ws.giveUp(w, fault.ErrFutureVersion, then)
	case !w.patient && m.Reason == wire.Overloaded && (quorum || oneHonest && w.holders == 0 && ws.seatsFor(w).proven == 0):
		// Four of five may lie, so a Client that has been served before goes on to nine.
		ws.giveUp(w, fault.ErrOverloaded, then)
	case !w.patient && m.Reason == wire.NotReady && quorum:
		ws.giveUp(w, fault.ErrUnavailable, then)
	case !ws.shed(w, now, then):
		ws.reschedule(w)
	}
}

// Full takes a seat's word that it has no place for the connection, as a refusal of all that was sent on it.
func (ws *writes) Full(seat int, m *wire.Refusal, until time.Time) {
	now := time.Now()
	ws.locked(func(then *async.Callbacks) {
		for _, ss := range ws.allSeats() {
			ss.all[seat].room = room{restUntil: until}
		}
		for _, w := range ws.heldBy(seat) {
			ws.weigh(w, seat, m, now, then)
		}
	})
}

// Lost stops counting on a seat whose connection has broken, since nothing that was sent on it need have arrived.
func (ws *writes) Lost(seat int) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	now := time.Now()
	for _, ss := range ws.allSeats() { // It may have restarted, and then takes writes a moment before it has caught up.
		ss.proven = ss.proven.Without(seat)
	}
	for _, w := range ws.heldBy(seat) {
		w.drop(seat, nil, now)
		ws.seatsFor(w).refused(seat, now)
		ws.reschedule(w)
	}
}

// DropHearsay drops what the former holders of some seats have said and done, and has every claim sealed again at once.
func (ws *writes) DropHearsay(reseated roster.Set) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	for number := range reseated.Seats() {
		for _, ss := range ws.allSeats() {
			ss.all[number], ss.proven = seat{}, ss.proven.Without(number)
		}
		for _, w := range ws.schedule {
			delete(w.refusals, number)
		}
	}
	ws.stirred = true
	ws.woken.Wake()
}
