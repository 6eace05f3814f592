package lanes

import (
	"slices"
	"time"

	"github.com/ark-registry/ark/roster"
)

// A flow is the cost that has come by one lane in the present second, and in the one before.
type flow struct {
	second       time.Duration
	cost, before int
}

func (f *flow) add(now time.Duration, cost int) {
	switch second := now / time.Second; {
	case second == f.second+1:
		*f = flow{second, 0, f.cost}
	case second != f.second:
		*f = flow{second: second}
	}
	f.cost += cost
}

// share returns the rate at which this operator serves a lane of claims.
//
// Liars keep to no window, and their bundles need only the five quickest honest operators. So they would take all that honest seats gave up
// for a slow operator. While this seat holds back, no lane therefore gets more than the fifth busiest, for one of those five is honest. It
// gets half of its rate all the same, or a few busy seats could hold each other down.
func (l *Lanes) share() int {
	t := l.term
	rate := Claims.Rate(t.Roster.Rules)
	if l.Window.easy {
		return rate
	}
	var flows [roster.MaxSeats]int
	for seat := range flows {
		f := &l.roads[Claims].lanes[seat].flow
		f.add(t.Now, 0)
		flows[seat] = f.before
	}
	slices.Sort(flows[:])
	return min(max(flows[len(flows)-t.Size.OneHonest()], rate/2), rate)
}
