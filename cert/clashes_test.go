package cert

import (
	"math/rand/v2"
	"testing"

	"github.com/ark-registry/ark/roster"
)

func TestAStatementTakesHoldersOnlyIfItCanStillBeEncoded(t *testing.T) {
	for _, c := range []struct {
		asks, exceptions int
		holders          Holders
		fits             bool
	}{
		{MaxQuestion, MaxQuestion, Holders{}, true},
		{MaxQuestion - 1, MaxQuestion - 2, Holders{1, 0, 1}, true},
		{MaxQuestion, 0, Holders{1}, false},
		{1, MaxQuestion - 1, Holders{1, 0, 1}, false},
	} {
		s := &Statement{Asks: c.asks, Exceptions: make([]Exception, c.exceptions)}
		if fits := s.SetHolders(&c.holders); fits != c.fits || len(s.OfNames()) != c.exceptions || s.holders() != c.holders {
			t.Errorf("%+v: it fits: %v", c, fits)
		}
	}
}

func TestMostFindsAsManySeatsAsTryingEverySet(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 1))
	for range 100 {
		var c Clashes
		for range dice.IntN(20) {
			a, b := dice.IntN(6), 6+dice.IntN(7)
			if dice.IntN(4) == 0 {
				a = (b + 1) % 13
			}
			c[a], c[b] = c[a].With(b), c[b].With(a)
		}
		agree := func(seats roster.Set) bool {
			for seat := range seats.Seats() {
				if c[seat]&seats != 0 {
					return false
				}
			}
			return true
		}
		all, best := roster.Size(13).All(), 0
		for seats := range all + 1 {
			if agree(seats) {
				best = max(best, seats.Len())
			}
		}
		if most := c.Most(all); !agree(most) || most.Len() != best {
			t.Fatalf("among %v, %013b is found, and %d seats agree", c, most, best)
		}
	}
}
