package main

import (
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/cometbft/cometbft/types"

	"github.com/ark-registry/ark/record"
)

var classes = []string{"claim_uncontested", "claim_won", "claim_lost", "update"}

// A tally gathers and checks verified outcomes.
type tally struct {
	mu         sync.Mutex
	violations int
	winners    map[record.Slot]record.Digest
	latencies  map[*write]time.Duration
	rounds     map[int64]int32 // by height
}

func newTally() *tally {
	return &tally{winners: map[record.Slot]record.Digest{}, latencies: map[*write]time.Duration{}, rounds: map[int64]int32{}}
}

func (t *tally) violation(err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.violations++
	fmt.Fprintln(os.Stderr, "violation:", err)
}

func (t *tally) sawBlock(commit *types.Commit) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.rounds[commit.Height] = commit.Round
}

func (t *tally) complete(w *write, latency time.Duration) {
	t.mu.Lock()
	t.latencies[w] = latency
	earlier, known := t.winners[w.record.Slot()]
	if w.contested {
		t.winners[w.record.Slot()] = w.winner
	}
	t.mu.Unlock()
	if known && earlier != w.winner || !w.contested && !w.saved() {
		t.violation(fmt.Errorf("wrong winner for %s", w.record.Name))
	}
}

type stats struct {
	Offered    int     `json:"offered"`
	Completed  int     `json:"completed"`
	Refused    int     `json:"refused"`
	Unresolved int     `json:"unresolved"`
	P50        float64 `json:"p50_ms"`
	P99        float64 `json:"p99_ms"`
	Max        float64 `json:"max_ms"`

	latencies []time.Duration
}

type report struct {
	Phases     []map[string]*stats  `json:"phases"`
	Violations int                  `json:"violations"`
	Unresolved int                  `json:"unresolved"`
	Rounds     map[int32]int        `json:"blocks_by_deciding_round"`
	CPU        map[string]float64   `json:"cpu_s"`
	PhaseCPU   []map[string]float64 `json:"cpu_s_by_phase"`
	PeakRSS    map[string]int64     `json:"peak_rss_mb"`
	Scale      float64              `json:"scale"`
	Preloaded  int                  `json:"preloaded_names"`
	Silent     []int                `json:"silent"`
	Tuning     tuning               `json:"tuning"`
}

func (t *tally) report(steps []*step, phases int) *report {
	t.mu.Lock()
	defer t.mu.Unlock()
	r := &report{Violations: t.violations, Rounds: map[int32]int{}}
	for _, round := range t.rounds {
		r.Rounds[round]++
	}
	for i := range phases {
		r.Phases = append(r.Phases, map[string]*stats{})
		for _, class := range classes {
			r.Phases[i][class] = new(stats)
		}
	}
	for _, s := range steps {
		latency, completed := t.latencies[&s.write]
		stats := r.Phases[s.phase][s.class(completed)]
		if stats.Offered++; completed {
			stats.latencies = append(stats.latencies, latency)
		} else {
			stats.Unresolved++
			r.Unresolved++
		}
	}
	for _, phase := range r.Phases {
		for _, s := range phase {
			s.summarize()
		}
	}
	return r
}

func (s *step) class(completed bool) string {
	switch {
	case s.name == "":
		return "update"
	case !s.contested:
		return "claim_uncontested"
	case completed && s.saved():
		return "claim_won"
	}
	return "claim_lost"
}

func (s *stats) summarize() {
	slices.Sort(s.latencies)
	if s.Completed = len(s.latencies); s.Completed > 0 {
		at := func(percent int) float64 {
			return float64(s.latencies[(s.Completed*percent+99)/100-1].Microseconds()) / 1000
		}
		s.P50, s.P99, s.Max = at(50), at(99), at(100)
	}
}

func (r *report) print() {
	fmt.Println("phase class               offered completed  p50 ms  p99 ms  max ms")
	for i, phase := range r.Phases {
		for _, class := range classes {
			if s := phase[class]; s.Offered > 0 {
				fmt.Printf("%5d %-18s %8d %9d %7.0f %7.0f %7.0f\n", i, class, s.Offered, s.Completed, s.P50, s.P99, s.Max)
			}
		}
		fmt.Printf("%5d CPU seconds: %s\n", i, cpuText(r.PhaseCPU[i]))
	}
	fmt.Printf("violations %d, unresolved %d, blocks by deciding round %v, CPU seconds: %s, peak MB %v, %d names preloaded\n",
		r.Violations, r.Unresolved, r.Rounds, cpuText(r.CPU), r.PeakRSS, r.Preloaded)
}

func cpuText(used map[string]float64) string {
	return fmt.Sprintf("operators %.1f, load %.1f, relay %.1f", used["operators"], used["load"], used["relay"])
}
