package operator

import (
	"runtime/metrics"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ark-registry/ark/internal/core/node"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/wal"
)

// A stopwatch times the stages that the core cannot see. It is safe for concurrent use.
type stopwatch struct {
	mu     sync.Mutex
	stages [world.Stages]world.Timing
}

func (s *stopwatch) add(stage world.Stage, took time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stages[stage].Add(took)
}

// Wrote records how long a vote waited for the kernel. It is a callback for transport.Limits.
func (s *stopwatch) Wrote(waited time.Duration) { s.add(world.Wire, waited) }

// complete adds the stopwatch's stages to the core's own.
func (s *stopwatch) complete(stats node.Stats) node.Stats {
	stats.Stages[world.Core] = waitsForCores()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, stage := range []world.Stage{world.Tick, world.Disk, world.Return, world.Outbox, world.Wire} {
		stats.Stages[stage] = s.stages[stage]
	}
	return stats
}

// waitsForCores returns how long goroutines have waited for a core, by the runtime's own sample for the whole process.
func waitsForCores() (t world.Timing) {
	sample := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
	metrics.Read(sample)
	h := sample[0].Value.Float64Histogram()
	for i, count := range h.Counts {
		t.AddMany(time.Duration(max(h.Buckets[i], 0)*float64(time.Second)), count)
	}
	return t
}

// A timedFS times the syncs of the write-ahead log.
type timedFS struct {
	disk.FS
	watch *stopwatch
}

func (fs timedFS) Open(name string) (disk.File, error) {
	file, err := fs.FS.Open(name)
	if _, isSegment := wal.Segment(name); isSegment && err == nil {
		file = timedFile{file, fs.watch}
	}
	return file, err
}

type timedFile struct {
	disk.File
	watch *stopwatch
}

func (f timedFile) Sync() error {
	began := time.Now()
	err := f.File.Sync()
	f.watch.add(world.Disk, time.Since(began))
	return err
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
