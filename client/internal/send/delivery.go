package send

import (
	"slices"
	"time"

	"github.com/ark-registry/ark/client/internal/fault"
	"github.com/ark-registry/ark/client/internal/limits"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// A delivery is how far one write has got among the seats, and decides when another is asked. It does no I/O and reads no clock.
//
// Any seat may drop a write in silence, so the write is hedged: it goes to one more seat each time that a pause runs out, until so
// many hold it that one is honest. A refusal brings in the next seat at once. A second refusal ends the try, and the next try
// begins after a back-off with seats that have not been asked, or else two liars could refuse the write for ever.
type delivery struct {
	size    roster.Size
	isClaim bool
	// These are set for a claim under the rules of an opening. See draws.go.
	drawWait   time.Duration
	isRationed bool
	sponsoring roster.Set

	holders roster.Set // the seats that were sent it, have not refused it, and are still connected
	asked   roster.Set // the seats that have had their turn
	// ahead has, for each seat, those that held the write already when that seat was asked.
	ahead   [roster.MaxSeats]roster.Set
	askedAt time.Time // when a seat was last asked; zero until the write has left this process
	nextAt  time.Time // when another is to be asked

	leftAt     time.Time                      // when the first seat was asked
	givenAfter [roster.MaxSeats]time.Duration // and how much later each was last
	cleared    roster.Set                     // see trackRecord.judge
	failing    roster.Set                     // as of when a seat was last asked. Those are given no time.

	cameRound   bool                  // some seats have had a second turn
	refusedOnce bool                  // in this try
	tries       int                   // that have ended
	refusals    map[int]*wire.Refusal // each seat's latest
}

func (d *delivery) hasLeft() bool { return !d.askedAt.IsZero() }

// silent returns the holders if they have had all the time that they could need.
func (d *delivery) silent(now time.Time) roster.Set {
	if now.Sub(d.askedAt) < limits.HoldLimit+d.drawWait {
		return 0
	}
	return d.holders
}

// due reports whether another seat is to be asked. It first gives up on the holders that are silent.
func (d *delivery) due(now time.Time) bool {
	if d.silent(now) != 0 {
		d.holders, d.refusedOnce = 0, false
		d.tries++
	}
	return !now.Before(d.nextAt)
}

// ask notes that the write has been sent to a seat. If no other holds it, that seat has it to itself for the time alone.
func (d *delivery) ask(seat int, alone time.Duration, now time.Time) {
	d.ahead[seat], d.askedAt = d.holders, now
	if d.leftAt.IsZero() {
		d.leftAt = now
	}
	d.givenAfter[seat] = now.Sub(d.leftAt)
	d.holders, d.asked = d.holders.With(seat), d.asked.With(seat)
	isOnlyHope := d.holders&^d.failing == roster.Set(0).With(seat) && d.holders.Len() < d.size.OneHonest()
	if d.nextAt = now.Add(d.pause()); isOnlyHope && !d.isEntering() {
		d.nextAt = now.Add(alone)
	}
}

// pause is how long the present holders are given before another is added.
func (d *delivery) pause() time.Duration {
	switch holders := (d.holders &^ d.failing).Len(); {
	case d.holders.Len() >= d.size.OneHonest():
		return limits.HoldLimit + d.drawWait
	case holders == 0:
		return 0
	case d.isEntering():
		return limits.HedgeAfter
	case holders > 1 && d.isClaim:
		return limits.ClaimHedgeAfter
	default:
		return limits.HedgeAfter << (holders - 1)
	}
}

// distrust takes back the longer time that the only holder was given.
func (d *delivery) distrust() { d.nextAt = limits.Earliest(d.nextAt, d.askedAt.Add(d.pause())) }

// comeRound gives another turn to the seats that have refused the write.
func (d *delivery) comeRound() { d.asked, d.cameRound = d.holders, true }

// restart begins afresh, for an envelope that no seat has seen.
func (d *delivery) restart(now time.Time) {
	d.holders, d.asked, d.refusedOnce, d.cameRound, d.nextAt = 0, 0, false, false, now
}

// drop notes that a holder has refused the write or, if there is no refusal, that its connection has broken.
func (d *delivery) drop(seat int, m *wire.Refusal, now time.Time) {
	if m != nil {
		if d.refusals == nil {
			d.refusals = map[int]*wire.Refusal{}
		}
		d.refusals[seat] = m
	}
	d.holders = d.holders.Without(seat)
	if d.goesStraightOn(m) {
		d.nextAt = now
		return
	}
	if !d.refusedOnce {
		d.refusedOnce, d.nextAt = true, now
		return
	}
	d.refusedOnce, d.nextAt = false, now.Add(max(limits.BackOff(d.tries), d.pause()))
	d.tries++
}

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
func (d *delivery) unknown(cause error) *fault.UnknownError {
	err := &fault.UnknownError{Reasons: []error{cause}}
	if cause != fault.ErrNoAllowance && d.lacksAllowance() {
		err.Reasons = append(err.Reasons, fault.ErrNoAllowance)
	}
	for _, m := range d.refusals {
		// Liars alone must not be able to tell an owner that a good record is bad.
		if !m.Reason.Temporary() {
			continue
		}
		if reason := m.Reason.Err(); !slices.Contains(err.Reasons, reason) {
			err.Reasons = append(err.Reasons, reason)
		}
		if err.RetryAfter == 0 || fault.RetryTime(m) < err.RetryAfter {
			err.RetryAfter = fault.RetryTime(m)
		}
	}
	return err
}
