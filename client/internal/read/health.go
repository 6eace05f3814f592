package read

import (
	"cmp"
	"time"
)

const (
	// firstPatience is how long a server that has never answered is given, beyond its round trip.
	firstPatience = 500 * time.Millisecond
	// overdueHandicap puts a server that is behind with its answers after those that have yet to prove themselves.
	overdueHandicap = 3 * firstPatience
	// outrunBan is how long a server is banned for leaving a name unanswered that another has long answered, and
	// forgersBan how long for an answer that does not verify.
	outrunBan, forgersBan = 2 * time.Second, 32 * time.Second
)

// A state says whether a server may be asked for names. Where several would hold, the server is in the last of them.
//
//	ready ── misses an ask's patience ──▶ overdue ── answers, or the ask is given up ──▶ ready
//	any ──── is outrun, or forges ──────▶ banned ─── time passes, or the roster changes ▶ ready
//	any ──── refuses ───────────────────▶ resting or full ── time passes ──▶ as it was
type state uint8

const (
	ready   state = iota // It is asked in the order of its speed.
	overdue              // It is asked only after those that are ready.
	banned               // It is asked last, since with nobody else left it can do no harm.
	resting              // It has refused an ask, and is left alone for the time that it named.
	full                 // The same, and it gave overload as its reason.
)

// A health is all that a Client knows of how one server answers lookups. It reads no clock and takes no lock: each method is an event or
// a question, and is told the time.
type health struct {
	// raced is the server's average time to answer, counting only races. In those its rivals met the same conditions,
	// so a stall of the whole registry does not count against the one server in use. It is 0 until the server has
	// proved itself.
	raced time.Duration
	// usual averages the time to answer any ask. It is 0 until the server has answered one.
	usual time.Duration

	asked  time.Time // when it was last sent an ask
	heard  time.Time // when the latest ask that it has mostly answered was sent
	probed time.Time // when it was last sent a probe

	isBehind    bool  // an ask that was sent after heard is overdue
	rest        state // resting or full, until restsUntil
	restsUntil  time.Time
	bannedUntil time.Time
}

// stateAt returns the state at a time. For a time that has passed, it counts the rests and bans that have begun since.
func (h *health) stateAt(now time.Time) state {
	switch {
	case now.Before(h.restsUntil):
		return h.rest
	case now.Before(h.bannedUntil):
		return banned
	case h.isBehind:
		return overdue
	}
	return ready
}

// isFull reports whether the server has said that it is overloaded, for a time that has yet to pass.
func (h *health) isFull(now time.Time) bool { return h.stateAt(now) == full }

// isReliable reports whether the server is keeping up with the asks that it has taken, and has been under no ban since some time.
func (h *health) isReliable(since time.Time) bool {
	return !h.isBehind && !since.Before(h.bannedUntil)
}

// isProven reports whether the server has finished a race since it last failed.
func (h *health) isProven() bool { return h.raced > 0 }

// hasOvertaken reports whether the server has mostly answered an ask that was sent at a time, or a later one.
//
// What is still open in such an ask is then held up by its names, and not by the server: no server can answer for a name while a write to
// it is undecided. If that counted against the server, a stalled log would drive a reader from each of its servers in turn, with all its
// other names. A censor gains nothing by this, since it is banned as soon as another server answers for the name.
func (h *health) hasOvertaken(sent time.Time) bool { return !sent.After(h.heard) }

// handicap returns what is added to the server's time when servers are ranked.
func (h *health) handicap(now time.Time) time.Duration {
	switch h.stateAt(now) {
	case overdue:
		return overdueHandicap
	case banned:
		return max(outrunBan, h.bannedUntil.Sub(now))
	}
	return 0
}

// patience is how long an answer may take before another server is asked too.
func (h *health) patience(roundTrip time.Duration) time.Duration {
	if h.usual > 0 {
		return h.usual + max(h.usual/2, slack)
	}
	return roundTrip + firstPatience
}

// answered notes that a server has answered for most of the names of an ask. That moment is what is timed, so that one
// quick name cannot excuse the rest.
func (h *health) answered(sent, now time.Time, race bool) {
	took := now.Sub(sent)
	if waitedForAWrite := h.usual > 0 && took > h.patience(0) && h.hasOvertaken(sent); waitedForAWrite {
		return
	}
	if sent.After(h.heard) {
		h.heard = sent
	}
	h.usual = (7*cmp.Or(h.usual, took) + took) / 8
	if race {
		h.raced = (cmp.Or(h.raced, took) + took) / 2
	}
}

// refused notes that the server is to be left alone until a time. Unless it is only overloaded, it must then prove itself again.
func (h *health) refused(until time.Time, overloaded bool) {
	if h.rest, h.restsUntil = full, until; !overloaded {
		h.rest, h.raced = resting, 0
	}
}

// lost notes that the connection has broken.
func (h *health) lost() { h.raced = 0 }

// strike bans the server for the given length of time. Repeated bans do not get longer. An attacker who can delay an
// honest server's packets can get it banned again and again, and the reader must return to that server soon after the
// attack stops.
func (h *health) strike(now time.Time, length time.Duration) {
	h.raced, h.usual = 0, 0
	if until := now.Add(length); until.After(h.bannedUntil) {
		h.bannedUntil = until
	}
}

// pardon lifts the ban.
func (h *health) pardon() { h.bannedUntil = time.Time{} }
