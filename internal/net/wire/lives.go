package wire

import (
	"errors"
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/roster"
)

// Lives holds the newest life of each seat that somebody has seen the log accept.
//
// Any two groups of nine share an honest seat, but that seat may have spoken in two lives, and remember nothing of the first. So
// words that are not ordered by the log carry their author's Lives, and nine count together only if none of them knows that another's
// life has ended. These are the crash vectors of Michael, Ports, Sharma and Szekeres (2017).
type Lives [roster.MaxSeats]cert.Life

// Code is the binary layout: the seats that have rejoined, and then the life of each.
func (k *Lives) Code(c *codec.Codec) {
	var rejoined roster.Set
	for seat, life := range k {
		if life != 0 {
			rejoined = rejoined.With(seat)
		}
	}
	codec.Uint(c, &rejoined, ^roster.Set(0))
	for seat := range rejoined.Seats() {
		if codec.Uint(c, &k[seat], cert.LastLife); k[seat] == 0 {
			c.Fail(errors.New("a seat that has rejoined is in its first life"))
		}
	}
}

// Raise adds what another knows.
func (k *Lives) Raise(other *Lives) {
	for seat, life := range other {
		k[seat] = max(k[seat], life)
	}
}

// Admit reports whether a word counts beside all the others that k admits: the life in which a seat said it has not ended
// as far as k shows, and the seat knew of no more ends than that. Honest operators learn of lives in the log's order, so
// it is enough to try for k the Lives of each word in turn.
func (k *Lives) Admit(seat int, life cert.Life, knew *Lives) bool {
	for other := range knew {
		if knew[other] > k[other] {
			return false
		}
	}
	return life >= k[seat]
}

// Firsts are the updates of one bundle that a report marks first.
type Firsts struct {
	Report *Report
	Items  Selection
}

// FirstByQuorum returns the updates that a quorum of seats have marked first, in reports that count together.
func FirstByQuorum(all []Firsts, size roster.Size) (items Selection) {
	for i, tried := range all {
		k := &tried.Report.Lives
		if slices.ContainsFunc(all[:i], func(f Firsts) bool { return f.Report.Lives == *k }) {
			continue
		}
		var bySeat [roster.MaxSeats]Selection
		for _, f := range all {
			if r := f.Report; k.Admit(r.Seat(), cert.LifeOf(r.Number), &r.Lives) {
				bySeat[r.Seat()] = bySeat[r.Seat()].With(f.Items)
			}
		}
		items = items.With(Common(bySeat[:size], size.Quorum()))
	}
	return items
}
