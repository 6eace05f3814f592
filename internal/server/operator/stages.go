package operator

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ark-registry/ark/internal/core/node"
	"github.com/ark-registry/ark/internal/core/world"
)

// A stopwatch times the stages that the core cannot see. It is safe for concurrent use.
type stopwatch struct {
	mu         sync.Mutex
	tick, wire world.Timing
}

func (s *stopwatch) ticked(took time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.tick.Add(took)
}

// Wrote is for transport.Limits.
func (s *stopwatch) Wrote(took time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.wire.Add(took)
}

// complete adds those stages to the core's own.
func (s *stopwatch) complete(stats node.Stats) node.Stats {
	s.mu.Lock()
	defer s.mu.Unlock()
	stats.Stages[world.Tick], stats.Stages[world.Wire] = s.tick, s.wire
	return stats
}

func (out sink) stages(stats *node.Stats) {
	for stage := range world.Stages {
		timing, count, buckets := &stats.Stages[stage], uint64(0), map[float64]uint64{}
		for i, some := range timing.Counts {
			if count += some; i < len(world.TimingBounds) {
				buckets[world.TimingBounds[i]/1000] = count
			}
		}
		desc := describe("stage_seconds", "How long votes and bundles took in each stage of this operator.", prometheus.Labels{"stage": stage.String()})
		out <- prometheus.MustNewConstHistogram(desc, count, timing.Seconds, buckets)
	}
}
