package report

import (
	"fmt"
	"strings"
)

// Stages say where the honest operators' time went in one phase. Each figure but Operators is that of the operator with the worst.
type Stages struct {
	Times   []StageTime `json:"times"`
	Batches float64     `json:"batches_per_s"`
	Loop    float64     `json:"loop_busy"`
	Cores   float64     `json:"cores_busy"`

	Operators []OperatorStages `json:"operators,omitempty"`
}

// OperatorStages are those of one operator.
type OperatorStages struct {
	Seat  int         `json:"seat"`
	Shard int         `json:"shard,omitzero"`
	Times []StageTime `json:"times"`
	Loop  float64     `json:"loop_busy"`
}

// A StageTime is how long one stage took. docs/monitoring.md explains the names.
type StageTime struct {
	Stage string  `json:"stage"`
	P50   float64 `json:"p50_ms"`
	P99   float64 `json:"p99_ms"`
}

func (s Stages) String() string {
	var times []string
	for _, t := range s.Times {
		times = append(times, fmt.Sprintf("%s %.0f/%.0f", t.Stage, t.P50, t.P99))
	}
	return fmt.Sprintf("%.0f batches/s, loop %.0f%%, %.1f cores; p50/p99 ms: %s", s.Batches, 100*s.Loop, s.Cores, strings.Join(times, ", "))
}
