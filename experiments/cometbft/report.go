package main

import (
	"errors"
	"fmt"
	"maps"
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
	Refused    int     `json:"refused"` // always 0: these operators have no way to refuse, so overload shows as delay
	Unresolved int     `json:"unresolved"`
	P50        float64 `json:"p50_ms"`
	P99        float64 `json:"p99_ms"`
	Max        float64 `json:"max_ms"`

	Latencies map[int]int `json:"by_ms"` // how many took so long, rounded up
}

type report struct {
	Phases     []map[string]*stats  `json:"phases"`
	Violations int                  `json:"violations"`
	Unresolved int                  `json:"unresolved"`
	Late       int                  `json:"sent_late"`
	Rounds     map[int32]int        `json:"blocks_by_deciding_round"` // as the first part saw them
	StartAt    int64                `json:"start_at,omitempty"`
	Parts      []string             `json:"parts,omitempty"`
	CPU        map[string]float64   `json:"cpu_s"`
	PhaseCPU   []map[string]float64 `json:"cpu_s_by_phase"`
	PeakRSS    map[string]int64     `json:"peak_rss_mb"`
	Scale      float64              `json:"scale"`
	Preloaded  int                  `json:"preloaded_names"`
	Silent     []int                `json:"silent"`
	Tuning     *tuning              `json:"tuning,omitempty"`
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
			r.Phases[i][class] = &stats{Latencies: map[int]int{}}
		}
	}
	for _, s := range steps {
		latency, completed := t.latencies[&s.write]
		stats := r.Phases[s.phase][s.class(completed)]
		if stats.Offered++; completed {
			stats.Completed++
			stats.Latencies[int(latency.Milliseconds())+1]++
		} else {
			stats.Unresolved++
			r.Unresolved++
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

// percentile is of the completed writes alone.
func (s *stats) percentile(percent int) float64 {
	left := (s.Completed*percent + 99) / 100
	for _, ms := range slices.Sorted(maps.Keys(s.Latencies)) {
		if left -= s.Latencies[ms]; left <= 0 {
			return float64(ms)
		}
	}
	return 0
}

// add takes in the report of another part of the same run.
func (r *report) add(other *report) {
	for i, phase := range other.Phases {
		for class, s := range phase {
			sum := r.Phases[i][class]
			sum.Offered, sum.Completed, sum.Unresolved = sum.Offered+s.Offered, sum.Completed+s.Completed, sum.Unresolved+s.Unresolved
			for ms, count := range s.Latencies {
				sum.Latencies[ms] += count
			}
		}
	}
	r.Violations, r.Unresolved, r.Late = r.Violations+other.Violations, r.Unresolved+other.Unresolved, r.Late+other.Late
	r.CPU["load"] += other.CPU["load"]
	r.Parts = append(r.Parts, other.Parts...)
}

func partName(p part, startAt int64) string {
	return fmt.Sprintf("%d/%d at %d", p.index, p.of, startAt)
}

// checkParts fails unless the report has each part of one run, once.
func (r *report) checkParts() error {
	for i := range r.Parts {
		if !slices.Contains(r.Parts, partName(part{i, len(r.Parts)}, r.StartAt)) {
			return fmt.Errorf("these are not all the parts of one run: %q", r.Parts)
		}
	}
	return nil
}

// publish prints the report, and writes it to a file unless the path is empty. It fails if an outcome is wrong or missing.
func (r *report) publish(path string) error {
	var worst float64
	fmt.Println("phase class               offered completed refused unresolved  p50 ms  p99 ms  max ms")
	for i, phase := range r.Phases {
		for _, class := range classes {
			s := phase[class]
			if s.P50, s.P99, s.Max = s.percentile(50), s.percentile(99), s.percentile(100); class != "update" {
				worst = max(worst, s.P99)
			}
			if s.Offered > 0 {
				fmt.Printf("%5d %-18s %8d %9d %7d %10d %7.0f %7.0f %7.0f\n", i, class, s.Offered, s.Completed, s.Refused, s.Unresolved, s.P50, s.P99, s.Max)
			}
		}
	}
	fmt.Printf("worst p99 of claims %.0f ms, violations %d, unresolved %d, sent over 50 ms late %d\n", worst, r.Violations, r.Unresolved, r.Late)
	fmt.Printf("blocks by deciding round %v", r.Rounds)
	for _, kind := range slices.Sorted(maps.Keys(r.CPU)) {
		fmt.Printf(", %.1f s of CPU in %s", r.CPU[kind], kind)
	}
	fmt.Println()
	if path != "" {
		if err := writeJSON(path, r); err != nil {
			return err
		}
	}
	if r.Violations+r.Unresolved > 0 {
		return errors.New("outcomes are wrong or missing")
	}
	return nil
}
