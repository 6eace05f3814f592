package epoch

import (
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// Beside four liars, honest claims and lookups need every honest operator. So it must not be in the liars' power to keep one of those waiting
// to rejoin. Two things would let them: they can use up the rejoins that are due at once, and a due rejoin waits for a draw's window, which
// the liars then have to themselves.
//
// So a report can urge the rejoins. The epoch then closes as soon as one seat's own wait is over, even in a window, which goes on in the next
// epoch. The fold does not do that unasked, since releases that know of no urging must come to the same state from any log that they can read.
// See journal/bugs/booted-operator-loses-the-draw.md.

// CodeUrged is the very end of the fold's state. It is left out unless the epoch has been urged.
func (e *Epoch) CodeUrged(c *codec.Codec) {
	if e.Urged || c.Reading() && c.More() {
		c.Bool(&e.Urged)
	}
}

// mayBeUrged reports whether a report that urges would close the epoch. A change of roster cannot take effect in a window, and no lookup is
// answered until it has, so then nothing may make the window longer.
func (e *Epoch) mayBeUrged(now Moment, current *roster.Roster, size roster.Size) bool {
	if !now.Timed || e.Changes(size) {
		return false
	}
	for seat := range e.Rejoining.Seats() {
		if e.Rations[seat].usedBy(now) < rejoinsAtOnce {
			return true
		}
	}
	now.Idle = false // A window with no tally may still hold claims, and each end makes it longer.
	return e.isDue(now, current, size)
}

// Urge has a report urge the rejoins, once, if the epoch would not close without that. It must come before Fill, and counts the requests
// which that is about to pass on, so that they need no second trip through the log.
func (c *Clerk) Urge(r *wire.Report, e *Epoch, now Moment) {
	t := c.term
	if c.urged || e.Rejoining|c.genuine == 0 {
		return
	}
	expected := *e
	expected.Rejoining |= c.genuine
	expected.Due = e.Due || expected.isDue(now, t.Roster, t.Size)
	r.Urge = !expected.Closing(t.Size) && expected.mayBeUrged(now, t.Roster, t.Size)
	c.urged = r.Urge
}
