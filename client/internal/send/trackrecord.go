package send

import (
	"cmp"
	"time"

	"github.com/ark-registry/ark/client/internal/limits"
	"github.com/ark-registry/ark/roster"
)

// A trackRecord is what a Client has timed for itself of its seats. It rests on nobody's word.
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
	// missedBy is how much longer than usual a write takes if a seat has dropped it.
	missedBy = limits.ProvenHedgeAfter / 2
)

// judge takes a write that has just had its outcome. It returns the holders against which no witness is to be believed, since the outcome
// has come in the usual time.
func (r *trackRecord) judge(d *delivery, now time.Time) (cleared roster.Set) {
	hopes := cmp.Or(d.holders&^r.failing, d.holders)
	for seat := range d.holders.Seats() {
		took, one := now.Sub(d.leftAt)-d.givenAfter[seat], roster.Set(0).With(seat)
		switch late, hedged := took-r.usual, took-now.Sub(d.askedAt); {
		case hopes == one && (hedged == 0 || late <= missedBy):
			r.usual, r.timedAt, cleared = took, now, cleared|one
			r.score(one, 0)
		case hedged < missedBy: // An early hedge that is quicker than usual shows that the seat delays its writes.
			if r.usual != 0 && late > -limits.HedgeAfter && late < limits.HedgeAfter*3/4 {
				cleared |= one
			}
		case late > missedBy || now.Sub(r.timedAt) > took: // A seat that drops everything leaves no newer time to go by.
			r.score(one, 1)
		case d.ahead[seat]&hopes == 0:
			cleared |= hopes
			r.score(one, 0)
		}
	}
	return cleared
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
