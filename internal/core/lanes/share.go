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

// share returns the rate at which this operator serves each lane of claims.
//
// Liars can always fill their lanes, and every claim of theirs costs each operator as much as an honest one. So once
// the shared rate is three quarters used, or claims are late, no lane gets much more than the fifth busiest, since one
// of those five is honest. A lane still gets half of its rate, or a few busy honest seats could hold each
// other down.
func (l *Lanes) share() int {
	sess := l.session
	var flows [roster.MaxSeats]int
	total := 0
	for seat := range flows {
		f := &l.sharedRates[Claims].lanes[seat].flow
		f.add(sess.Now, 0)
		flows[seat] = max(f.before, f.cost)
		total += flows[seat]
	}
	rate := Claims.Rate(sess.Roster.Rules)
	if total < Claims.Total(sess.Roster)*3/4 && sess.Now >= l.unfinished.lateUntil {
		return rate
	}
	slices.Sort(flows[:])
	return min(max(flows[len(flows)-sess.Size.OneHonest()]*5/4, rate/2), rate)
}
