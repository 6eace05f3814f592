package client

import (
	"slices"
	"time"

	"github.com/ark-registry/ark/roster"
)

const (
	// clearLead is by how much another seat must beat the favourite to take its place. A first seat that leaves its work to
	// the backups loses 150 ms or more.
	clearLead = 60 * time.Millisecond
	// rarestTrial is the most writes between two trials. A trial of a liar is a slow write, so trials must stay well under
	// one write in a hundred.
	rarestTrial = 512
)

// firsts chooses the seat to name first. A liar may answer quickly and return every certificate, and yet bundle nothing, so
// a seat is judged only by how long whole writes take when it is first.
//
// The nearest seat is the favourite to begin with. Another gets one write as a trial, after 2, 4, 8... writes, and is
// compared with the favourite's times of that moment, since old times say more about the load than about the seat.
type firsts struct {
	favourite int
	recent    []time.Duration // the favourite's last few times; empty until there is a favourite
	calm      time.Duration   // the best that usual has been since the trials last started afresh

	sinceTrial, gap int
	trials          [roster.MaxSeats]int
}

// choose returns one of the candidates, which are listed nearest first.
func (f *firsts) choose(candidates []int) int {
	if len(f.recent) == 0 {
		return candidates[0]
	}
	if !slices.Contains(candidates, f.favourite) {
		f.recent = f.recent[:0]
		return candidates[0]
	}
	f.sinceTrial++
	if f.sinceTrial < f.gap {
		return f.favourite
	}
	f.sinceTrial, f.gap = 0, min(2*f.gap, rarestTrial)
	chosen := f.favourite
	for _, seat := range candidates {
		if seat != f.favourite && (chosen == f.favourite || f.trials[seat] < f.trials[chosen]) {
			chosen = seat
		}
	}
	f.trials[chosen]++
	return chosen
}

// observe notes how long a write took, for which a seat was named first.
func (f *firsts) observe(seat int, took time.Duration) {
	const kept = 5
	switch {
	case len(f.recent) == 0 || seat != f.favourite && took < f.usual()-clearLead:
		f.favourite, f.recent = seat, append(f.recent[:0], took)
		f.startTrials()
	case seat == f.favourite:
		if len(f.recent) == kept {
			f.recent = slices.Delete(f.recent, 0, 1)
		}
		f.recent = append(f.recent, took)
		f.calm = min(f.calm, f.usual())
		if f.usual() > f.calm+2*clearLead {
			f.startTrials() // the favourite may have stopped bundling
		}
	}
}

func (f *firsts) startTrials() { f.calm, f.sinceTrial, f.gap = f.usual(), 0, 2 }

// usual is the median of the favourite's recent times, which one lost packet does not move.
func (f *firsts) usual() time.Duration {
	sorted := append(make([]time.Duration, 0, 8), f.recent...)
	slices.Sort(sorted)
	return sorted[(len(sorted)-1)/2]
}
