package executor

import (
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// Four liars can withhold their good bits from honest claims, which then need all nine honest operators. If one of those is away, only
// the liars' claims become due, and checkpoints go on ending. So a window begins again whenever a claim is stuck for want of an operator.
//
// A mob that spoils its own envelopes beside a silent liar looks just the same. So the wait has two bounds: one for each window, and one
// for each seat, which only that seat's own conduct can use up. See journal/bugs/liars-window.md.
//
// An operator that has booted or lost its disk gives no receipt until it has rejoined. A window that has waited for it stands still while that
// rejoin is stalled, outside both bounds, since it takes five faults to stall one for good. See journal/bugs/booted-operator-loses-the-draw.md.

// absences is the part of the gate that decides how long a window waits for absent operators. It stays as its zero
// value under a roster with no draws.
type absences struct {
	ticked   [roster.MaxSeats]uint64 // the last checkpoint whose end each seat has asked for
	awaited  [roster.MaxSeats]uint64 // the checkpoints for which windows have waited for each seat, less one for each window that has ended
	extended uint64                  // the checkpoints that the present window has waited
}

const (
	// stuckAfter is the number of checkpoints after which a bundle that still lacks receipts counts as stuck. That many
	// checkpoints take at least a second.
	stuckAfter = 3
	// awayAfter is how many checkpoints behind a seat's last tick must be for the seat to count as away. A checkpoint
	// ends with the first five ticks, so being one behind is usual.
	awayAfter = 2
)

func (a *absences) code(c *codec.Codec) {
	for seat := range a.ticked {
		c.Uint64(&a.ticked[seat])
		codec.Uint(c, &a.awaited[seat], roster.MostExtension)
	}
	codec.Uint(c, &a.extended, roster.MostExtension)
}

// endWindow lets each seat earn back one checkpoint of the time for which windows have waited for it.
func (a *absences) endWindow() {
	a.extended = 0
	for seat, awaited := range a.awaited {
		a.awaited[seat] -= min(awaited, 1)
	}
}

// extendWindow starts the window's count of checkpoints again if some claim is stuck for want of a seat, as far as the
// two bounds allow.
func (s *State) extendWindow(current *roster.Roster) {
	size := current.Size()
	if s.Epoch.Changes(size) { // No lookup is answered until the new roster has taken over.
		return
	}
	g, missed := &s.Gate, s.missed(size)
	for seat := range s.Epoch.Rejoining.Seats() {
		if g.extended > 0 && g.awaited[seat] > 0 && s.Epoch.Stalled(seat, s.Ended, size) {
			g.Began++ // This checkpoint does not count. To begin again would let slow drains hold the window for ever.
			break
		}
	}
	wanted, granted := min(s.Ended-g.Began, roster.MostExtension-g.extended), uint64(0)
	for seat := range missed.Seats() {
		wait := min(wanted, roster.MostExtension-g.awaited[seat])
		g.awaited[seat], granted = g.awaited[seat]+wait, max(granted, wait)
	}
	g.Began, g.extended = g.Began+granted, g.extended+granted
	needsAnEnd := !s.Epoch.HasLives && s.Epoch.Due && missed&s.Epoch.Rejoining != 0
	if needsAnEnd && current.Rules.Revised() && g.Began == s.Ended {
		g.Phase, s.Epoch.Held = Paused, false
	}
}

// adjourned reports whether a window waits for the next epoch, as only the blocks of protocol 4 can have left one: see epoch.Legacy.
// Between two windows, none has been extended.
func (g *Gate) adjourned() bool { return g.Phase == Paused && g.extended > 0 }

// missed returns the seats that are to blame for a stuck claim's lack of receipts. A missing receipt alone does not
// show that, since a liar can keep its bundles from any seat, and make up receipts in any lane. So the seat must have
// stopped ticking, or its receipt must be missing in five lanes from bundles that five operators have each stored.
func (s *State) missed(size roster.Size) (missed roster.Set) {
	var lackingIn [roster.MaxSeats]roster.Set
	away := s.away(size)
	for _, t := range s.tallies {
		if t.key.Price == 0 || t.finished || s.byKey[t.key] != t || s.Ended < t.began+stuckAfter {
			continue
		}
		lane, lacking := t.key.Seat, size.All()&^t.holders()
		if t.wouldGainBy(lacking&away, size) {
			missed |= (lacking & away).Without(lane) // A seat that has died has left its own last bundles half sent.
		}
		if len(t.voters) < size.OneHonest() || !t.wouldGainBy(lacking, size) {
			continue
		}
		for seat := range lacking.Without(lane).Seats() {
			if lackingIn[seat] = lackingIn[seat].With(lane); lackingIn[seat].Len() >= size.OneHonest() {
				missed = missed.With(seat)
			}
		}
	}
	return missed
}

// away returns the seats whose ticks have stopped.
func (s *State) away(size roster.Size) (away roster.Set) {
	for seat := range size.All().Seats() {
		if s.Ended >= s.Gate.ticked[seat]+awayAfter {
			away = away.With(seat)
		}
	}
	return away
}

// wouldGainBy reports whether another of a tally's items would become due, if the given seats gave receipts that found
// it good.
func (t *tally) wouldGainBy(seats roster.Set, size roster.Size) bool {
	needed := size.Quorum() - seats.Len()
	return needed <= 0 || wire.Common(t.goods, needed).Without(t.due) != wire.Selection{}
}
