// Package report counts what happens in a run, and writes, merges and prints the result.
package report

import (
	"encoding/json"
	"fmt"
	"os"
	"regexp"
	"runtime"
	"slices"
)

// A Class is a kind of operation whose latency is reported.
type Class int

// The classes. A contested claim counts as ClaimLost unless it wins.
const (
	Lookup Class = iota
	ClaimUncontested
	ClaimWon
	ClaimLost
	Update
	classes
)

func (c Class) String() string {
	return [...]string{"lookup", "claim_uncontested", "claim_won", "claim_lost", "update"}[c]
}

// Stats sum up one class. Offered = Completed + Refused + Unresolved, and the latencies are of the completed alone.
type Stats struct {
	Offered    int64      `json:"offered"`
	Completed  int64      `json:"completed"`
	Refused    int64      `json:"refused"`
	Unresolved int64      `json:"unresolved"`
	P50        float64    `json:"p50_ms"`
	P99        float64    `json:"p99_ms"`
	Max        float64    `json:"max_ms"`
	Histogram  *Histogram `json:"histogram_us,omitempty"`
}

func (s *Stats) merge(t *Stats) {
	s.Offered, s.Refused = s.Offered+t.Offered, s.Refused+t.Refused
	if t.Histogram != nil {
		if s.Histogram == nil {
			s.Histogram = new(Histogram)
		}
		t.Histogram.each(s.Histogram.add)
	}
	if h := s.Histogram; h != nil {
		s.Completed, s.P50, s.P99, s.Max = h.Count(), h.Quantile(0.5), h.Quantile(0.99), h.Quantile(1)
	}
	s.Unresolved = s.Offered - s.Completed - s.Refused
}

// A Period holds the operations scheduled in one phase, or in one second.
type Period struct {
	Lookup           Stats `json:"lookup"`
	ClaimUncontested Stats `json:"claim_uncontested"`
	ClaimWon         Stats `json:"claim_won"`
	ClaimLost        Stats `json:"claim_lost"`
	Update           Stats `json:"update"`
	// Completions counts, by class, the operations that ended in this second, whenever they were scheduled.
	Completions Counts `json:"completions,omitempty"`
}

// Of returns the stats of one class.
func (p *Period) Of(c Class) *Stats {
	return [...]*Stats{&p.Lookup, &p.ClaimUncontested, &p.ClaimWon, &p.ClaimLost, &p.Update}[c]
}

func mergePeriods(into, from []Period) []Period {
	into = append(into, make([]Period, max(0, len(from)-len(into)))...)
	for i := range from {
		for c := range classes {
			into[i].Of(c).merge(from[i].Of(c))
		}
		into[i].Completions.Add(from[i].Completions)
	}
	return into
}

// Counts are numbers by name.
type Counts map[string]uint64

// Add adds others to c.
func (c *Counts) Add(others map[string]uint64) {
	if *c == nil {
		*c = Counts{}
	}
	for name, n := range others {
		(*c)[name] += n
	}
}

// A Recovery runs from the restart of an operator's processes until all of them vote again.
type Recovery struct {
	Operator int     `json:"operator"`
	Seconds  float64 `json:"seconds"`
	Bytes    uint64  `json:"bytes"`
	At       float64 `json:"at_s"`
	Disk     string  `json:"disk"`     // intact, wiped or rolled back
	Finished bool    `json:"finished"` // false if it was killed again, or the run ended first
}

// ByRole holds a total for each kind of process.
type ByRole struct {
	Operators float64 `json:"operators"`
	Mirrors   float64 `json:"mirrors"`
	Load      float64 `json:"load"`
}

func (r ByRole) plus(s ByRole) ByRole {
	return ByRole{r.Operators + s.Operators, r.Mirrors + s.Mirrors, r.Load + s.Load}
}

// Minus returns what has been added since before.
func (r ByRole) Minus(before ByRole) ByRole {
	return ByRole{r.Operators - before.Operators, r.Mirrors - before.Mirrors, r.Load - before.Load}
}

// Largest holds the figure of the worst process of each kind.
type Largest struct {
	Operator float64 `json:"operator"`
	Mirror   float64 `json:"mirror"`
	Load     float64 `json:"load,omitempty"`
}

func (l Largest) or(m Largest) Largest {
	return Largest{max(l.Operator, m.Operator), max(l.Mirror, m.Mirror), max(l.Load, m.Load)}
}

// A Report is the result of a run. docs/benchmark.md explains each field.
type Report struct {
	Workload string   `json:"workload"`
	Scale    float64  `json:"scale"`
	WAN      bool     `json:"wan"`
	Shards   int      `json:"shards"`
	Mirrors  int      `json:"mirrors"`
	Seconds  float64  `json:"seconds"`
	Hardware []string `json:"hardware"`

	Phases        []Period   `json:"phases"`
	Headline      float64    `json:"headline_p99_ms"`
	Violations    int        `json:"violations"`
	Examples      []string   `json:"violation_examples,omitempty"`
	Errors        []string   `json:"errors,omitempty"` // of the run itself, such as a process that crashed
	Notes         []string   `json:"notes,omitempty"`
	Lies          Counts     `json:"lies"`
	DecidingRound Counts     `json:"deciding_round"`
	WonByLiars    uint64     `json:"won_by_liars"`
	Counts        Counts     `json:"counts"`
	Convicted     []int      `json:"convicted"`
	Recoveries    []Recovery `json:"recoveries"`
	CPU           ByRole     `json:"cpu_s"`
	Wire          ByRole     `json:"wire_bytes"` // by the side that dialled
	PeakRSS       Largest    `json:"peak_rss_mb"`
	Disk          Largest    `json:"disk_bytes"`
	Series        []Period   `json:"series"`
}

// New returns a report of nothing, in which no list or map is null.
func New() *Report {
	return &Report{Phases: []Period{}, Lies: Counts{}, DecidingRound: Counts{}, Counts: Counts{}, Convicted: []int{}, Recoveries: []Recovery{}}
}

// Merge adds the report of another part of the same run.
func (r *Report) Merge(part *Report) error {
	if len(r.Hardware) > 0 && (r.Workload != part.Workload || len(r.Phases) != len(part.Phases)) {
		return fmt.Errorf("cannot merge a run of %q with one of %q", part.Workload, r.Workload)
	}
	r.Workload, r.Scale, r.WAN, r.Shards, r.Mirrors, r.Seconds = part.Workload, part.Scale, part.WAN, part.Shards, part.Mirrors, part.Seconds
	r.Hardware = append(r.Hardware, part.Hardware...)
	r.AddPeriods(part.Phases, part.Series)
	r.Violations += part.Violations
	r.Examples, r.Errors, r.Notes = append(r.Examples, part.Examples...), append(r.Errors, part.Errors...), append(r.Notes, part.Notes...)
	r.Lies.Add(part.Lies)
	r.DecidingRound.Add(part.DecidingRound)
	r.Counts.Add(part.Counts)
	r.WonByLiars += part.WonByLiars
	r.Convicted = append(r.Convicted, part.Convicted...)
	slices.Sort(r.Convicted)
	r.Convicted = slices.Compact(r.Convicted)
	r.Recoveries = append(r.Recoveries, part.Recoveries...)
	r.CPU, r.Wire = r.CPU.plus(part.CPU), r.Wire.plus(part.Wire)
	r.PeakRSS, r.Disk = r.PeakRSS.or(part.PeakRSS), r.Disk.or(part.Disk)
	return nil
}

// AddPeriods adds operations, and works out the percentiles and the headline again.
func (r *Report) AddPeriods(phases, series []Period) {
	r.Phases, r.Series, r.Headline = mergePeriods(r.Phases, phases), mergePeriods(r.Series, series), 0
	for _, p := range r.Phases {
		r.Headline = max(r.Headline, p.ClaimUncontested.P99, p.ClaimWon.P99, p.ClaimLost.P99)
	}
}

// Err is not nil if a promise was broken or the run itself went wrong.
func (r *Report) Err() error {
	if r.Violations > 0 || len(r.Errors) > 0 {
		return fmt.Errorf("%d violations and %d errors", r.Violations, len(r.Errors))
	}
	return nil
}

// Read reads a report file.
func Read(path string) (*Report, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	r := New()
	if err := json.Unmarshal(data, r); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return r, nil
}

// Write writes a report file.
func (r *Report) Write(path string) error {
	data, err := json.MarshalIndent(r, "", " ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(data, '\n'), 0o644)
}

// Hardware describes this machine.
func Hardware() string {
	cpu := "/proc/cpuinfo"
	return fmt.Sprintf("%d CPUs (%s, model %s), %.0f GiB, %s/%s, %s", runtime.NumCPU(), procField(cpu, "model name"), procField(cpu, "model"),
		procMiB("/proc/meminfo", "MemTotal")/1024, runtime.GOOS, runtime.GOARCH, runtime.Version())
}

// procField reads one "name: value" line of a file in Linux's /proc.
func procField(path, name string) string {
	data, _ := os.ReadFile(path)
	if match := regexp.MustCompile(`(?m)^` + name + `\s*:\s*(.*)$`).FindSubmatch(data); match != nil {
		return string(match[1])
	}
	return "unknown"
}

func procMiB(path, name string) (mib float64) {
	fmt.Sscan(procField(path, name), &mib)
	return mib / 1024
}
