package dns

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/miekg/dns"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/record"
)

type metrics struct {
	queries *prometheus.CounterVec
	seconds prometheus.Histogram
	// usual are the counters of the commonest replies over UDP, by code. Finding one by its labels costs far more than counting.
	usual [dns.RcodeNameError + 1]prometheus.Counter
}

// newMetrics registers with r, which may be nil.
func newMetrics(r prometheus.Registerer, pending, signatures func() float64) metrics {
	with := promauto.With(r)
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: "ark_dns_pending_queries", Help: "Queries in hand."}, pending)
	with.NewCounterFunc(prometheus.CounterOpts{Name: "ark_dns_signatures_total", Help: "Signatures computed, as opposed to used again."}, signatures)
	m := metrics{
		queries: with.NewCounterVec(prometheus.CounterOpts{
			Name: "ark_dns_queries_total", Help: "Queries, by transport and by the reply's code, or slipped or dropped by the rate limit.",
		}, []string{"transport", "outcome"}),
		seconds: with.NewHistogram(prometheus.HistogramOpts{
			Name: "ark_dns_query_seconds", Help: "The time from a query to its reply, for those within the rate limit.",
			Buckets: prometheus.ExponentialBuckets(0.001, 2, 13),
		}),
	}
	for rcode := range m.usual { // SERVFAIL is among them, so an alert sees the first one as an increase.
		m.usual[rcode] = m.queries.WithLabelValues(string(overUDP), dns.RcodeToString[rcode])
	}
	return m
}

func (m *metrics) count(q *query) {
	if q.from.transport == overNothing {
		return
	}
	m.counterOf(q).Inc()
	if q.verdict == answered {
		m.seconds.Observe(time.Since(q.arrived).Seconds())
	}
}

func (m *metrics) counterOf(q *query) prometheus.Counter {
	if q.from.transport == overUDP && q.verdict == answered && q.reply.Rcode < len(m.usual) {
		return m.usual[q.reply.Rcode]
	}
	outcome := dns.RcodeToString[q.reply.Rcode]
	switch {
	case q.verdict == slipped:
		outcome = "slipped"
	case q.verdict == dropped:
		outcome = "dropped"
	case q.reply.Rcode == dns.RcodeBadVers:
		outcome = "BADVERS" // the library gives this number its other name
	}
	return m.queries.WithLabelValues(string(q.from.transport), outcome)
}

// Probe is the gateway's health check. It returns nil as soon as a lookup in any one shard is proven fresh, which takes
// a quorum. One shard is enough, because a shard that is down is down for every gateway. A load balancer would
// otherwise withdraw them all, and cut off the other shards' names too.
func Probe(ctx context.Context, registry Registry, shards int, timeout time.Duration) error {
	outcomes := make(chan error, shards)
	for shard := range shards {
		name := nameIn(shard, shards)
		registry.LookupAsync(name, time.Now().Add(timeout), func(result *client.Result, err error) {
			if _, err = proven(name, result, err); err != nil {
				err = fmt.Errorf("no fresh proof from shard %d: %w", shard, err)
			}
			outcomes <- err
		})
	}
	var first error
	for range shards {
		select {
		case err := <-outcomes:
			if err == nil {
				return nil
			}
			first = cmp.Or(first, err)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return first
}

func nameIn(shard, shards int) string {
	for i := 0; ; i++ {
		if name := fmt.Sprintf("probe-%d.ark", i); record.HashName(name).Shard(shards) == shard {
			return name
		}
	}
}
