package wire

import (
	"errors"
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/roster"
)

// Lives holds, for each seat, the newest life that one operator has seen the log accept.
//
// Quorums are safe because any two share an honest seat. But if that seat lost its disk in between, it voted in two
// lives, and may have contradicted itself. So each vote that the log does not order carries its author's Lives. Nine
// such votes count together only if none of them shows that another was cast in a life that has ended. These are the
// crash vectors of Michael, Ports, Sharma and Szekeres (2017).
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

// Raise merges other into the receiver, keeping the newer life of each seat.
func (k *Lives) Raise(other *Lives) {
	for seat, life := range other {
		k[seat] = max(k[seat], life)
	}
}

// Admit reports whether a vote counts in a quorum whose combined knowledge is k. The vote was cast by seat in life, and
// knew is the Lives that it carries. It counts if k does not show that life to have ended, and knew shows no life that
// is newer than k's.
//
// Honest operators learn of lives in the log's order. So to find a quorum it is enough to try, as k, the Lives of each
// vote in turn.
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

// FirstByQuorum returns the updates that a quorum of seats have marked first, counting only reports that Lives.Admit
// lets count together.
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
