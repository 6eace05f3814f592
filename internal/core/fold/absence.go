package fold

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

// absences is the part of the gate that decides on that wait. It stays as its zero value under a roster with no draws.
type absences struct {
	ticked   [roster.MaxSeats]uint64 // the last checkpoint whose end each seat has asked for
	awaited  [roster.MaxSeats]uint64 // the checkpoints for which windows have waited for each seat, less one for each window that has ended
	extended uint64                  // the checkpoints that the present window has waited
}

const (
	// stuckAfter is the number of checkpoints after which a bundle that still lacks receipts is stuck. They take a second at least.
	stuckAfter = 3
	// awayAfter is how far a seat's ticks must be behind for it to be away. The last checkpoint has ended with the first five, so one is usual.
	awayAfter = 2
)

func (a *absences) code(c *codec.Codec) {
	for seat := range a.ticked {
		c.Uint64(&a.ticked[seat])
		codec.Uint(c, &a.awaited[seat], roster.MostExtension)
	}
	codec.Uint(c, &a.extended, roster.MostExtension)
}

// endWindow lets each seat earn back a little of the wait that it has used.
func (a *absences) endWindow() {
	a.extended = 0
	for seat, awaited := range a.awaited {
		a.awaited[seat] -= min(awaited, 1)
	}
}

// extendWindow has the window count its checkpoints from the present one, if a seat is missed, as far as the two bounds allow.
func (s *State) extendWindow(size roster.Size) {
	g := &s.Gate
	wanted, granted := min(s.Ended-g.Began, roster.MostExtension-g.extended), uint64(0)
	for seat := range s.missed(size).Seats() {
		wait := min(wanted, roster.MostExtension-g.awaited[seat])
		g.awaited[seat], granted = g.awaited[seat]+wait, max(granted, wait)
	}
	g.Began, g.extended = g.Began+granted, g.extended+granted
}

// missed returns the seats whose receipts a stuck claim lacks through their own fault. A liar can keep its bundles from any seat, and make up
// receipts in any lane. So the seat must have stopped ticking, or be lacking in five lanes' bundles that five operators have each received.
func (s *State) missed(size roster.Size) (missed roster.Set) {
	var lackingIn [roster.MaxSeats]roster.Set
	for _, t := range s.tallies {
		if t.key.Price == 0 || s.byKey[t.key] != t || s.Ended < t.began+stuckAfter || !t.mayHaveMoreDue(size) {
			continue
		}
		lacking := size.All().Without(t.key.Seat) // A seat that has died has left its own last bundles half sent.
		for _, voter := range t.voters {
			lacking = lacking.Without(voter)
		}
		for seat := range lacking.Seats() {
			if len(t.voters) >= size.OneHonest() {
				lackingIn[seat] = lackingIn[seat].With(t.key.Seat)
			}
			if s.Ended >= s.Gate.ticked[seat]+awayAfter || lackingIn[seat].Len() >= size.OneHonest() {
				missed = missed.With(seat)
			}
		}
	}
	return missed
}

// mayHaveMoreDue reports whether the receipts that a tally lacks could make another of its items due.
func (t *tally) mayHaveMoreDue(size roster.Size) bool {
	needed := max(len(t.voters)-(int(size)-size.Quorum()), 0)
	return !t.finished && (needed == 0 || wire.Common(t.goods, needed).Without(t.due) != wire.Selection{})
}
