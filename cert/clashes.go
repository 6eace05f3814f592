package cert

import (
	"math/bits"
	"slices"

	"github.com/ark-registry/ark/roster"
)

// A replaced machine that is cut off goes on signing statements, and knows nothing of what its replacement endorses. So
// a statement says since when each seat has been held by its present process, as far as its author knows. The
// replacement was let in by a checkpoint that nine operators signed, and one of those is honest and among a reader's nine.

// Holders holds, for each seat, the checkpoint that shows its newest request to rejoin, or the grant of that. It is 0
// for a seat that has never rejoined.
type Holders [roster.MaxSeats]uint64

// SetHolders adds h to a statement that is otherwise complete but for its signature, as exceptions for the ask after
// the last. It reports false if the statement has no room for them.
func (s *Statement) SetHolders(h *Holders) bool {
	for seat, since := range h {
		if since != 0 {
			s.Exceptions = append(s.Exceptions, Exception{Ask: s.Asks, Position: seat, Version: since})
		}
	}
	return *h == Holders{} || s.Asks < MaxQuestion && len(s.Exceptions) <= MaxQuestion
}

// OfNames returns the exceptions that are for the question's asks, and so not those of SetHolders.
func (s *Statement) OfNames() []Exception {
	end := len(s.Exceptions)
	for end > 0 && s.Exceptions[end-1].Ask >= s.Asks {
		end--
	}
	return s.Exceptions[:end]
}

func (s *Statement) ofHolders() []Exception { return s.Exceptions[len(s.OfNames()):] }

func (s *Statement) holders() (h Holders) {
	for _, x := range s.ofHolders() {
		if x.Ask == s.Asks && x.Position < len(h) {
			h[x.Position] = x.Version
		}
	}
	return h
}

// Clashes holds, for each seat, the seats whose statements cannot count beside its own, because one of the two shows
// that the other's author has been replaced. Either may be a liar.
type Clashes [roster.MaxSeats]roster.Set

// ClashesAmong compares some statements.
func ClashesAmong(statements []*Statement) (c Clashes) {
	if len(statements) == 0 {
		return c
	}
	usual := statements[0].ofHolders()
	if !slices.ContainsFunc(statements[1:], func(s *Statement) bool { return !slices.Equal(s.ofHolders(), usual) }) {
		return c
	}
	holders := make([]Holders, 0, roster.MaxSeats)
	for _, s := range statements {
		holders = append(holders, s.holders())
	}
	for i, s := range statements {
		for j, other := range statements {
			if holders[j][s.Seat] > holders[i][s.Seat] {
				c[s.Seat], c[other.Seat] = c[s.Seat].With(other.Seat), c[other.Seat].With(s.Seat)
			}
		}
	}
	return c
}

// Most returns as many of some seats as can count together.
func (c *Clashes) Most(seats roster.Set) roster.Set {
	if seats == 0 || *c == (Clashes{}) {
		return seats
	}
	first := bits.TrailingZeros(uint(seats))
	rivals, rest := c[first], seats.Without(first)
	most := c.Most(rest &^ rivals).With(first)
	if rest&rivals != 0 {
		if without := c.Most(rest); without.Len() > most.Len() {
			return without
		}
	}
	return most
}
