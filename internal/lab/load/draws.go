package load

import (
	"slices"
	"time"

	"github.com/ark-registry/ark/internal/lab/report"
	"github.com/ark-registry/ark/roster"
)

// inTime is how long before a window's outcomes a race must begin, to count as lying within that window. It allows two
// seconds for a claim to get past four lying seats and become due, and one second for the draw.
const inTime = 3 * time.Second

// A draw is a race under a roster with draws, as this part's claimants have seen it.
type draw struct {
	began, heard time.Duration // the second is when the first of them had its outcome
	won          bool          // by one of them
	city         int           // of that one
}

// extension returns how much longer than other writers a claimant waits. The protocol has a claim outlast a draw's
// window that waits for an operator. In a run in which no operator is harmed, a claim that takes so long is counted as
// unresolved.
func (l *Load) extension() time.Duration {
	if !l.Workload.HasDraws() || len(l.Workload.Faults) == 0 {
		return 0
	}
	return roster.LongestExtension
}

// noteDraw takes the outcome of a write, which may be a claim in a race.
func (w *write) noteDraw(saved bool) {
	if w.ticket.Class != report.ClaimLost || !w.Workload.HasDraws() {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	d := w.draws[w.record.Name]
	if d == nil {
		d = &draw{began: w.ticket.Due, heard: w.now()}
		w.draws[w.record.Name] = d
	}
	if saved {
		d.won, d.city = true, w.caller.city
	}
}

// drawsWithinWindows returns the races that began well before their window ended. It finds the windows' ends from the
// times of all races' outcomes. A race's own wait would mislead, since claimants who have all just missed the liars'
// window wait longest.
func (l *Load) drawsWithinWindows() map[string]*draw {
	l.mu.Lock()
	defer l.mu.Unlock()
	var ends []time.Duration
	for _, d := range l.draws {
		ends = append(ends, d.heard)
	}
	slices.Sort(ends)
	within := map[string]*draw{}
	for name, d := range l.draws {
		if next, _ := slices.BinarySearch(ends, d.began); ends[next] >= d.began+inTime {
			within[name] = d
		}
	}
	return within
}

// gangsShare returns the part of the entries in a phase's races that are the liars' or their friend's.
func (l *Load) gangsShare(phase int) float64 {
	w := l.Workload
	if !w.HasBehaviour("rig") {
		return 0
	}
	staked := w.Stake() * w.Players("befriend").Len()
	return float64(1+staked) / float64(claimants(&w.Phases[phase])+staked)
}
