package send

import (
	"time"

	"github.com/ark-registry/ark/client/internal/limits"
	"github.com/ark-registry/ark/roster"
)

// A trackRecord is what a Client has timed for itself of the seats that it has asked first. It rests on nobody's word.
//
// Liars accuse every honest seat that they are asked after, and in a stall honest seats accuse each other. A Client that went by
// witnesses alone would soon suspect all the seats, and go back to the nearest, which may be the liars. See journal/beside-determined-liars.md.
type trackRecord struct {
	size roster.Size
	// usual is how long the last write took that needed no hedge. Outcomes come nearly in order, so it has met the same stalls as the next.
	usual   time.Duration
	timedAt time.Time
	misses  [roster.MaxSeats]float64 // the share of each seat's last writes that only a hedge has saved
	// failing holds the seats that miss most, if they miss often. They are no more than can lie, so five of the rest are honest.
	failing roster.Set
}

const (
	// remembered is about how many writes a seat is judged by.
	remembered = 8
	// failingShare takes three misses in a row.
	failingShare = 0.3
	// missedBy is how much longer than usual a write takes if its first seat has dropped it.
	missedBy = limits.ProvenHedgeAfter / 2
)

// A trial is how one write has tested the seat that had it first.
type trial struct {
	first            roster.Set // that seat
	sentAt, hedgedAt time.Time
	cleared          roster.Set // the holders against which no witness is believed, since the outcome came in the usual time
}

// judge takes a write that has just had its outcome.
func (r *trackRecord) judge(d *delivery, now time.Time) {
	took := now.Sub(d.sentAt)
	switch late := took - r.usual; {
	case d.holders&d.first == 0:
	case d.holders == d.first:
		r.usual, r.timedAt = took, now
		r.score(d.first, 0)
	case d.hedgedAt.Sub(d.sentAt) < missedBy: // An early hedge that is quicker than usual shows that the first seat delays its writes.
		if r.usual != 0 && late > -limits.HedgeAfter && late < limits.HedgeAfter*3/4 {
			d.cleared = d.first
		}
	case late > missedBy || now.Sub(r.timedAt) > took: // A seat that drops everything leaves no newer time to go by.
		r.score(d.first, 1)
	default:
		d.cleared = d.holders
		r.score(d.first, 0)
	}
}

func (r *trackRecord) score(some roster.Set, miss float64) {
	for seat := range some.Seats() {
		r.misses[seat] += (miss - r.misses[seat]) / remembered
	}
	if miss == 0 && some&r.failing == 0 {
		return
	}
	r.failing = 0
	for range r.size.Liars() {
		worst, most := roster.Set(0), failingShare
		for seat := range (r.size.All() &^ r.failing).Seats() {
			if r.misses[seat] > most {
				worst, most = roster.Set(0).With(seat), r.misses[seat]
			}
		}
		r.failing |= worst
	}
}

// grade is lower for a seat that misses less. It is coarse, so that one miss does not send a Client to the other side of the world.
func (r *trackRecord) grade(seat int) int { return int(4 * r.misses[seat]) }
