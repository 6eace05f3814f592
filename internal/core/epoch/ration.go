package epoch

import (
	"time"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/roster"
)

// A Ration is how often one seat has lately had an epoch ended for it.
//
// The end of an epoch holds up everybody's writes for a moment, and a liar can always say that it has lost its memory. An honest
// operator needs a rejoin only after a reboot or a lost disk, which is rare. So the first two requests of all seats together are granted at once.
// Later ones wait until the epoch has had the rules' RejoinCheckpoints, and from a seat's fourth until it has had twice as many.
// seconds.go has how a seat's first request is spared that wait.
type Ration struct {
	Used uint8  // rejoins since the seat last had a quiet day
	Last uint64 // the agreed time of the last of those
}

const (
	// rejoinsAtOnce is two, since an operator may be killed again as it comes back.
	rejoinsAtOnce = 2
	// mostUsed is where the wait stops doubling. An operator that is killed again and again as it rejoins must be back within a minute.
	mostUsed = rejoinsAtOnce + 1
	quietDay = uint64(24 * time.Hour / time.Millisecond)
)

// CodeRations is the layout at the end of the fold's state.
func (e *Epoch) CodeRations(c *codec.Codec) {
	c.Bool(&e.Due)
	for seat := range e.Rations {
		codec.Uint(c, &e.Rations[seat].Used, mostUsed)
		c.Uint64(&e.Rations[seat].Last)
		c.Fixed(e.Rejoins[seat].GrantedTo[:])
	}
}

func (r Ration) usedBy(now Moment) uint8 {
	if now.Time > r.Last+quietDay {
		return 0
	}
	return r.Used
}

// wait returns how many checkpoints an epoch must have had, before it ends for a seat.
func (e *Epoch) wait(seat int, now Moment, rules roster.Rules) uint64 {
	var byAll uint8
	for _, r := range e.Rations {
		byAll += r.usedBy(now)
	}
	if byAll < rejoinsAtOnce {
		return 0
	}
	return uint64(rules.RejoinCheckpoints) << (max(e.Rations[seat].usedBy(now), rejoinsAtOnce) - rejoinsAtOnce)
}

// isDue reports whether the epoch should end for the seats that are rejoining. All are let in together, so it takes only one whose wait
// is over. Nobody waits while the end would hold no write up, or when five seats ask, since one of those is honest.
func (e *Epoch) isDue(now Moment, current *roster.Roster, size roster.Size) bool {
	for seat := range e.Rejoining.Seats() {
		if !now.Timed || now.Idle || now.Checkpoints >= e.Number+e.wait(seat, now, current.Rules) {
			return true
		}
	}
	return e.Rejoining.Len() >= size.OneHonest()
}

// rationsAfter charges the seats for which the epoch has ended, unless they are five. That is a power cut, and nobody's doing.
func (e *Epoch) rationsAfter(now Moment, size roster.Size) [roster.MaxSeats]Ration {
	rations := e.Rations
	for seat := range e.Rejoining.Seats() {
		if e.Rejoining.Len() < size.OneHonest() {
			rations[seat] = Ration{min(rations[seat].usedBy(now)+1, mostUsed), now.Time}
		}
	}
	return rations
}
