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
	Disk     string  `json:"disk"`     // intact, wiped, rolled back, or of a newcomer
	Finished bool    `json:"finished"` // false if it was killed again, or the run ended first
}

// A RosterChange runs from the fault that asks for it until every shard has the certified change.
type RosterChange struct {
	Operator int     `json:"operator"`
	At       float64 `json:"at_s"`
	Seconds  float64 `json:"seconds"`
	Finished bool    `json:"finished"`
}

// A Mark is a fault or an attack, for a plot to show.
type Mark struct {
	What  string  `json:"what"`
	At    float64 `json:"at_s"`
	Until float64 `json:"until_s,omitzero"` // 0 for what takes only a moment
}

// Attack is what the mark of an attack says.
const Attack = "attack"

// AddMarks adds those of the marks that the report does not have.
func (r *Report) AddMarks(marks ...Mark) {
	for _, m := range marks {
		if !slices.Contains(r.Marks, m) {
			r.Marks = append(r.Marks, m)
		}
	}
}

// ByRole holds a total for each kind of process.
type ByRole struct {
	Operators float64 `json:"operators"`
	Mirrors   float64 `json:"mirrors"`
	Load      float64 `json:"load"`
	// HonestOperator is the average of those among Operators that do not lie, each with all its shards.
	HonestOperator float64 `json:"honest_operator,omitempty"`
}

func (r ByRole) plus(s ByRole) ByRole {
	return ByRole{r.Operators + s.Operators, r.Mirrors + s.Mirrors, r.Load + s.Load, r.HonestOperator + s.HonestOperator}
}

// Minus returns what has been added since before.
func (r ByRole) Minus(before ByRole) ByRole {
	return ByRole{r.Operators - before.Operators, r.Mirrors - before.Mirrors, r.Load - before.Load, r.HonestOperator - before.HonestOperator}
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

// FinalLookups counts the names that were looked up at the end of the run, by how the last try ended.
type FinalLookups struct {
	Answered uint64 `json:"answered"`
	// Wrong is those of the answered that showed less than had been saved.
	Wrong uint64 `json:"wrong"`
	// Refused is those that got no answer in any try. They say that the registry is stalled, but not that it is wrong.
	Refused uint64 `json:"refused"`
}

// PerWrite is what the phases cost, divided by the writes that had an outcome. It includes the cost of the lookups.
type PerWrite struct {
	OperatorMicroseconds  float64 `json:"operator_us"`             // of the average honest operator
	BytesBetweenOperators float64 `json:"bytes_between_operators"` // over all their links together
}

// The keys of Report.DecidingRound.
const (
	FastPath = "0" // slots certified ahead of the log
	Executed = "1" // the rest
)

// A Report is the result of a run. cmd/arklab/README.md explains each field.
type Report struct {
	Workload string   `json:"workload"`
	Scale    float64  `json:"scale"`
	WAN      bool     `json:"wan"`
	Packets  *Packets `json:"packets,omitempty"` // nil unless the run made a network of packets
	Shards   int      `json:"shards"`
	Mirrors  int      `json:"mirrors"`
	Clients  int      `json:"clients"`
	Seconds  float64  `json:"seconds"`
	Hardware []string `json:"hardware"`

	PhaseEnds     []float64 `json:"phase_ends_s"`
	Marks         []Mark    `json:"marks,omitempty"`
	DelayedCities []int     `json:"delayed_cities,omitempty"` // those that Span.Undelayed leaves out

	Phases        []Phase        `json:"phases"`
	Headline      float64        `json:"headline_p99_ms"`
	Headlines     Headlines      `json:"headlines"`
	Violations    int            `json:"violations"`
	Kinds         Counts         `json:"violation_kinds"`
	FinalLookups  FinalLookups   `json:"final_lookups"`
	Examples      []string       `json:"violation_examples,omitempty"`
	Errors        []string       `json:"errors,omitempty"` // of the run itself, such as a process that crashed
	Notes         []string       `json:"notes,omitempty"`
	Lies          Counts         `json:"lies"`
	DecidingRound Counts         `json:"deciding_round"`
	Views         uint64         `json:"views"` // that began during the run, in all shards together
	Epochs        uint64         `json:"epochs"`
	Causes        Counts         `json:"causes,omitempty"` // of views that ended, of complaints and of refusals
	WonByLiars    uint64         `json:"won_by_liars"`
	Stolen        uint64         `json:"stolen"`
	Stages        []Stages       `json:"stages,omitempty"`  // by phase
	Leaving       []Stats        `json:"leaving,omitempty"` // by phase
	Machines      []Machine      `json:"machines,omitempty"`
	PerWrite      PerWrite       `json:"per_write"`
	Counts        Counts         `json:"counts"`
	Convicted     []int          `json:"convicted"`
	Recoveries    []Recovery     `json:"recoveries"`
	RosterChanges []RosterChange `json:"roster_changes,omitempty"`
	CPU           ByRole         `json:"cpu_s"`
	Wire          ByRole         `json:"wire_bytes"` // by the side that dialled
	PeakRSS       Largest        `json:"peak_rss_mb"`
	Disk          Largest        `json:"disk_bytes"`
	Series        []Span         `json:"series"`
}

// New returns a report of nothing, in which no list or map is null.
func New() *Report {
	return &Report{PhaseEnds: []float64{}, Phases: []Phase{}, Kinds: Counts{}, Lies: Counts{}, DecidingRound: Counts{}, Counts: Counts{}, Convicted: []int{}, Recoveries: []Recovery{}}
}

// Merge adds the report of another part of the same run.
func (r *Report) Merge(part *Report) error {
	if len(r.Hardware) > 0 && (r.Workload != part.Workload || len(r.Phases) != len(part.Phases)) {
		return fmt.Errorf("cannot merge a run of %q with one of %q", part.Workload, r.Workload)
	}
	r.Workload, r.Scale, r.WAN, r.Shards, r.Mirrors, r.Seconds = part.Workload, part.Scale, part.WAN, part.Shards, part.Mirrors, part.Seconds
	r.Hardware = append(r.Hardware, part.Hardware...)
	r.Clients, r.PhaseEnds, r.DelayedCities = part.Clients, part.PhaseEnds, part.DelayedCities
	r.AddMarks(part.Marks...)
	r.Violations += part.Violations
	r.Kinds.Add(part.Kinds)
	r.FinalLookups.Answered += part.FinalLookups.Answered
	r.FinalLookups.Wrong += part.FinalLookups.Wrong
	r.FinalLookups.Refused += part.FinalLookups.Refused
	r.Stolen += part.Stolen
	r.Examples, r.Errors, r.Notes = append(r.Examples, part.Examples...), append(r.Errors, part.Errors...), append(r.Notes, part.Notes...)
	r.Lies.Add(part.Lies)
	r.DecidingRound.Add(part.DecidingRound)
	r.Views, r.Epochs = r.Views+part.Views, r.Epochs+part.Epochs
	r.Counts.Add(part.Counts)
	r.Causes.Add(part.Causes)
	r.Stages = append(r.Stages, part.Stages...) // Only the first part has any.
	r.Machines = append(r.Machines, part.Machines...)
	r.AddLeaving(part.Leaving)
	r.WonByLiars += part.WonByLiars
	r.Convicted = append(r.Convicted, part.Convicted...)
	slices.Sort(r.Convicted)
	r.Convicted = slices.Compact(r.Convicted)
	r.Recoveries = append(r.Recoveries, part.Recoveries...)
	r.CPU, r.Wire = r.CPU.plus(part.CPU), r.Wire.plus(part.Wire)
	r.PeakRSS, r.Disk = r.PeakRSS.or(part.PeakRSS), r.Disk.or(part.Disk)
	r.AddPeriods(part.Phases, part.Series)
	return nil
}

// AddPeriods adds operations, and works out the percentiles, the headlines and the cost of a write again.
func (r *Report) AddPeriods(phases []Phase, series []Span) {
	r.Phases = mergeEach(r.Phases, phases, (*Phase).merge)
	r.Series = mergeEach(r.Series, series, (*Span).merge)
	r.Headlines = headlinesOf(r.Phases)
	r.Headline = r.Headlines.All.P99
	writes := r.Headlines.All.Claims - r.Headlines.All.WithoutOutcome
	for i := range r.Phases {
		writes += r.Phases[i].Update.Completed
	}
	if writes > 0 {
		r.PerWrite.OperatorMicroseconds = r.CPU.HonestOperator * 1e6 / float64(writes)
		r.PerWrite.BytesBetweenOperators = r.Wire.Operators / float64(writes)
	}
}

// Err returns an error if a promise was broken, or the run itself went wrong.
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
		MemoryMiB()/1024, runtime.GOOS, runtime.GOARCH, runtime.Version())
}

// MemoryMiB is how much memory this machine has, or 0 if that is not known.
func MemoryMiB() float64 { return procMiB("/proc/meminfo", "MemTotal") }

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
