package send

import (
	"container/heap"
	"context"
	"time"

	"github.com/ark-registry/ark/client/internal/async"
	"github.com/ark-registry/ark/client/internal/conn"
	"github.com/ark-registry/ark/client/internal/fault"
	"github.com/ark-registry/ark/client/internal/limits"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// step looks at the writes that are due, and seeks the connections that they were short of.
func (ws *writes) step(now time.Time, then *async.Callbacks) {
	if ws.stirred {
		ws.stirred = false
		for _, w := range ws.schedule {
			if !w.ended && (!w.stuckSince.IsZero() || ws.outdated(w)) {
				w.wake = now
			}
		}
		heap.Init(&ws.schedule)
	}
	ws.rank(now)
	for len(ws.schedule) > 0 && !ws.schedule[0].wake.After(now) {
		if w := ws.schedule[0]; w.ended {
			ws.blameOvertaken(w, now)
			ws.forget(w)
		} else {
			ws.look(w, now, then)
		}
	}
	if ws.short > 0 {
		ws.Connector.Seek(conn.Writing, ws.forClaims.connected.Len()+ws.short)
		ws.short = 0
	}
	if ws.adrift {
		ws.adrift = false
		ws.Spawn(func() { ws.AskMirrors(ws.Ctx) })
	}
	ws.Connector.Revisit(now)
	ws.sender.reader.NoteWrites(ws.Number, ws.pending)
}

func (ws *writes) rank(now time.Time) {
	for _, ss := range ws.allSeats() {
		ss.rank(now, func(seat int) (time.Duration, bool) {
			roundTrip, connected := ws.Operators[seat].Distance()
			return roundTrip + ws.Operators[seat].Handicap, connected
		})
	}
}

// look does what is due for a write. It either ends the write, or schedules it for later.
func (ws *writes) look(w *write, now time.Time, then *async.Callbacks) {
	if !w.deadline.IsZero() && !now.Before(w.deadline) {
		ws.giveUp(w, context.DeadlineExceeded, then)
		return
	}
	if w.loss != nil && !ws.outdated(w) {
		ws.awaitLot(w, now, then)
		return
	}
	// A change of roster is settled as soon as the Verifier has followed it. Its certificate may hold the very key that it
	// retires, so a seat's outcome for it would no longer verify.
	isChange := w.record.Name == record.RosterName && w.record.Version > 1
	if isChange && w.record.Version <= ws.Verifier.Roster().Version() {
		ws.end(w, ws.Verifier.Changes(w.record.Version - 1)[0], nil, then)
		return
	}
	if ws.outdated(w) {
		ws.byDigest.remove(w.digest, w)
		w.loss = nil // Retired keys may have shown it.
		ws.encode(w)
		ws.byDigest.add(w.digest, w)
		w.restart(now)
	}
	// A relay can answer pings and still keep every outcome back. Its seat would then be lost to this Client for good.
	for seat := range w.silent(now).Seats() {
		then.Add(func() { ws.Operators[seat].LeaveRelayFor(wire.NotReady) })
	}
	if w.due(now) && !ws.putOff(w, now) && !ws.yieldTurn(w, now, then) {
		ws.askAnother(w, now, then)
	}
	if w.ended {
		return
	}
	ws.report(w, then)
	w.wake = w.nextAt
	if stuck := !w.nextAt.After(now); stuck || isChange {
		w.wake = now.Add(limits.LookAgain)
	}
	w.wake = limits.Earliest(w.wake, w.deadline)
	heap.Fix(&ws.schedule, w.index)
}

// putOff reports whether a write that has had a long wait must wait again before it is hedged. If no later write has had an
// outcome, the whole registry may have stalled, and hedging everything would multiply its work. So only a few probes are hedged
// then. If the holders were to blame, a probe gets through, and the rest follow.
//
// Each probe is the newest of those that wait, so its outcome frees them all, and it is never put off again. Otherwise liars could
// have the probes spread over all the writes, and serve each one just before it reached an honest seat. A claim for a draw is never one,
// since it would have no outcome until its window ended.
func (ws *writes) putOff(w *write, now time.Time) bool {
	waits := func(w *write) bool {
		return !w.ended && !w.probe && w.drawWait == 0 && w.holders&^w.failing != 0 && w.serial >= ws.answered && now.Sub(w.askedAt) >= limits.ClaimHedgeAfter
	}
	if waits(w) && !now.Before(ws.nextProbe) {
		newest := w
		for _, other := range ws.schedule {
			if other.serial > newest.serial && waits(other) {
				newest = other
			}
		}
		newest.probe, ws.nextProbe = true, now.Add(limits.HedgeAfter)
	}
	if !waits(w) {
		return false
	}
	w.nextAt = now.Add(limits.HedgeAfter)
	return true
}

// askAnother puts a write in the outbox of the best seat that has not had its turn, if one is connected.
func (ws *writes) askAnother(w *write, now time.Time, then *async.Callbacks) {
	ss := ws.seatsFor(w)
	if !w.hasLeft() && ss.wantsAnother() {
		ws.short = max(ws.short, 1)
	}
	if ws.shed(w, now, then) {
		return
	}
	if ws.awaitsSponsoring(w, now) {
		w.stuckSince = now
		return
	}
	if !w.hasLeft() {
		ws.short = max(ws.short, limits.ReadySeats-(ss.connected&^ss.suspects).Len())
	}
	if ss.connected != 0 && !(ws.mayLeave(w, now, then) && ws.hasRung(w)) {
		w.stuckSince = now
		return
	}
	if err := w.checkPrice(); err != nil && ss.connected != 0 { // The roster has been proven, above.
		ws.end(w, nil, err, then)
		return
	}
	ws.heedOpening(w)
	seat, alone, found := ss.choose(w.asked, now)
	if !found && (w.asked == w.size.All() || !w.stuckSince.IsZero() && now.Sub(w.stuckSince) >= limits.NewSeatWait) {
		if w.holders == 0 && w.lacksAllowance() && w.refusedFor(wire.NoAllowance) == len(w.refusals) {
			ws.giveUp(w, fault.ErrNoAllowance, then)
			return
		}
		w.comeRound()
		seat, alone, found = ss.choose(w.asked, now)
	}
	if !found {
		ws.stuck(w, now, then)
		return
	}
	if w.holders.Len() == limits.ReadySeats && !ss.sponsoring.Has(seat) {
		seat = ss.farthest(seat, w.asked, now)
	}
	// A near seat could hold its checkpoint back, and then have a new Client's claim to itself on top of that wait. An honest one has
	// shown it within two round trips, so any longer wait comes out of the seat's time.
	if ss.proven == 0 && w.isClaim && !w.hasLeft() && !ss.sponsoring.Has(seat) {
		late := max(now.Sub(w.began)-2*ss.all[seat].roundTrip, 0)
		alone = max(alone-late, time.Millisecond)
	}
	w.failing = ss.failing
	if w.ask(seat, alone, now); !ss.sponsoring.Has(seat) {
		w.returnToSponsoring(ss.sponsoring)
	}
	ss.all[seat].freed = max(ss.all[seat].freed-1, 0)
	w.stuckSince = time.Time{}
	if out := &ws.outbox[seat]; w.isClaim {
		out.Envelopes = append(out.Envelopes, w.envelope)
	} else {
		out.Updates = append(out.Updates, w.record.Bytes())
	}
}

// shed ends a write that no seat holds, if the registry is overloaded and the caller will not wait. It reports whether it did.
func (ws *writes) shed(w *write, now time.Time, then *async.Callbacks) bool {
	if w.patient || w.holders != 0 {
		return false
	}
	relief, overloaded := ws.seatsFor(w).overloaded(w.asked, now)
	if overloaded && w.hasLeft() {
		ws.giveUp(w, fault.ErrOverloaded, then)
	} else if overloaded {
		ws.end(w, nil, &fault.RefusedError{Reason: fault.ErrOverloaded, RetryAfter: relief}, then)
	}
	return overloaded
}

// stuck deals with a write that has no seat to go to. Another is dialled, unless the seats are full: a crowd that answered that
// with more handshakes would make it worse.
func (ws *writes) stuck(w *write, now time.Time, then *async.Callbacks) {
	if w.stuckSince.IsZero() {
		w.stuckSince = now
	}
	switch _, overloaded := ws.seatsFor(w).overloaded(w.asked, now); {
	case overloaded && w.holders != 0: // it waits for those that have it
	case !overloaded && !w.hasLeft() && now.Sub(w.stuckSince) > limits.ConnectTimeout:
		ws.giveUp(w, context.DeadlineExceeded, then)
	default:
		ws.short = max(ws.short, 1, w.refusalsAwaited())
		ws.adrift = ws.adrift || !overloaded && now.Sub(w.stuckSince) >= limits.LostAfter
	}
}

// flush sends what a step has gathered, and reports whether there was anything. If a connection has broken meanwhile, a call to
// lost is still to come, and undoes what was counted on it.
func (ws *writes) flush() (sent bool) {
	for seat := range ws.outbox {
		out, s := &ws.outbox[seat], ws.Operators[seat]
		ws.owed[seat] += len(out.Envelopes) + len(out.Updates)
		for len(out.Envelopes)+len(out.Updates) > 0 {
			s.MarkUsed()
			ws.expectBurst(seat)
			s.Send(&wire.Submit{Envelopes: takeSome(&out.Envelopes), Updates: takeSome(&out.Updates)})
			sent = true
		}
		*out = wire.Submit{}
	}
	return sent
}

// takeSome cuts as many writes off the front of a list as suit one message.
func takeSome(list *[][]byte) (some [][]byte) {
	n := 0
	for size := 0; n < min(len(*list), wire.MaxSubmit) && size < limits.MaxSubmitBytes/2; n++ {
		size += len((*list)[n])
	}
	some, *list = (*list)[:n], (*list)[n:]
	return some
}
