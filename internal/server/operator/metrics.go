package operator

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/ark-registry/ark/internal/net/wire"
)

// collector reads the metrics off the latest snapshot, so that they cost the node nothing.
type collector struct{ o *Operator }

func (c collector) Describe(out chan<- *prometheus.Desc) { prometheus.DescribeByCollect(c, out) }

func (c collector) Collect(out chan<- prometheus.Metric) {
	const gauge, counter = prometheus.GaugeValue, prometheus.CounterValue
	emit := func(kind prometheus.ValueType, name, help string, value uint64, labels prometheus.Labels) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("ark_operator_"+name, help, nil, labels), kind, float64(value))
	}
	status, counters := c.o.Status(), c.o.snapshot.Load().counters
	for state := range wire.Retired + 1 {
		var current uint64
		if state == status.State {
			current = 1
		}
		emit(gauge, "state", "1 for the state that the operator is in.", current, prometheus.Labels{"state": state.String()})
	}
	var checkpoint, names uint64
	if status.Checkpoint != nil {
		checkpoint, names = status.Checkpoint.Number, status.Checkpoint.Names
	}
	emit(gauge, "checkpoint", "The number of the newest checkpoint stored.", checkpoint, nil)
	emit(gauge, "names", "Names in that checkpoint.", names, nil)
	emit(gauge, "roster_version", "The roster that the operator signs under.", status.Roster, nil)
	emit(gauge, "oldest_open_roster", "The oldest roster whose retired keys may still count here.", c.o.snapshot.Load().openRoster, nil)
	emit(gauge, "open_slots", "Writes being decided.", uint64(status.OpenSlots), nil)
	emit(gauge, "panel_size", "Operators with no complaint about each other.", uint64(status.Panel.Len()), nil)
	emit(gauge, "convicted", "Operators against which there is evidence of lying.", uint64(status.Convicted.Len()), nil)
	emit(gauge, "catch_up_pages_missing", "Pages that a catch-up has yet to fetch.", status.PagesWant-min(status.PagesHave, status.PagesWant), nil)
	emit(counter, "catch_up_bytes_total", "Bytes fetched to catch up.", status.BytesFetched, nil)
	for i, round := range []string{"0", "1", "later"} {
		emit(counter, "decided_total", "Writes decided, by round.", counters.Decided[i], prometheus.Labels{"round": round})
	}
	emit(counter, "batches_total", "Batches signed.", counters.Batches, nil)
	emit(counter, "refused_total", "Well-formed records refused.", counters.Refused, nil)
	emit(counter, "recoveries_total", "Times that the operator found it had lost its memory.", counters.Recoveries, nil)
	emit(counter, "names_asked_total", "Names in the statements signed.", c.o.asked.Load(), nil)
}
