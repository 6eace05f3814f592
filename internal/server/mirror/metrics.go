package mirror

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
)

// Collectors returns the Service's metrics.
func (s *Service) Collectors() []prometheus.Collector {
	counter := func(name, help string, n *atomic.Uint64) prometheus.Collector {
		return prometheus.NewCounterFunc(prometheus.CounterOpts{Name: "ark_mirror_" + name, Help: help}, func() float64 { return float64(n.Load()) })
	}
	gauge := func(name, help string, value func() int) prometheus.Collector {
		return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "ark_mirror_" + name, Help: help}, func() float64 { return float64(value()) })
	}
	return []prometheus.Collector{
		counter("lookups_answered_total", "Names answered with a proof of freshness.", &s.answered),
		prometheus.NewCounterFunc(prometheus.CounterOpts{Name: "ark_mirror_lookups_refused_total", Help: "Names refused."}, func() (names float64) {
			for _, count := range s.Refused() {
				names += float64(count)
			}
			return names
		}),
		counter("questions_total", "Questions put to the operators.", &s.asked),
		gauge("operators_connected", "Operators that the mirror has a connection to.", s.connected),
		gauge("checkpoint", "The number of the ledger's checkpoint, or -1 if it has none.", func() int {
			if checkpoint := s.Ledger.Checkpoint(); checkpoint != nil {
				return int(checkpoint.Number)
			}
			return -1
		}),
	}
}
