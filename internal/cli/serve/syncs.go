package serve

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ark-registry/ark/internal/store/custody"
	"github.com/ark-registry/ark/internal/store/wal"
)

// timeSyncs has a data directory and its rollback guard report how long each fsync takes. Every vote waits for two: the
// write-ahead log's, and that of the rollback guard's note of it. So both are counted as the log's.
func timeSyncs(data *custody.Dir, metrics prometheus.Registerer) error {
	syncs := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "ark_operator_fsync_seconds", Help: "How long an fsync took, of the write-ahead log or of another file.",
		Buckets: prometheus.ExponentialBuckets(0.00025, 2, 15),
	}, []string{"file"})
	ofLog, ofOthers := syncs.WithLabelValues("log"), syncs.WithLabelValues("other")
	data.Synced = func(name string, took time.Duration) {
		if _, isLog := wal.Segment(name); isLog || custody.IsProgress(name) {
			ofLog.Observe(took.Seconds())
		} else {
			ofOthers.Observe(took.Seconds())
		}
	}
	data.Guard.Synced = data.Synced
	return metrics.Register(syncs)
}
