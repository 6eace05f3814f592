package operator

import (
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ark-registry/ark/internal/core/desk"
	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/core/slots"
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
	status, stats := c.o.Status(), c.o.snapshot.Load().stats
	for state := range wire.Retired + 1 {
		emit(gauge, "state", "1 for the state that the operator is in.", flag(state == status.State), prometheus.Labels{"state": state.String()})
	}
	var checkpoint, names uint64
	if status.Checkpoint != nil {
		checkpoint, names = status.Checkpoint.Number, status.Checkpoint.Names
	}
	emit(gauge, "checkpoint", "The number of the newest checkpoint stored.", checkpoint, nil)
	emit(gauge, "names", "Names in that checkpoint.", names, nil)
	emit(gauge, "roster_version", "The roster that the operator signs under.", status.Roster, nil)
	emit(gauge, "oldest_open_roster", "The oldest roster whose retired keys may still count here.", stats.OpenRoster, nil)
	emit(gauge, "open_slots", "Writes being decided.", uint64(status.OpenSlots), nil)
	emit(gauge, "present", "Live operators that this one hears from, itself included.", uint64(status.Present.Len()), nil)
	emit(gauge, "convicted", "Operators against which there is evidence of lying.", uint64(status.Convicted.Len()), nil)
	emit(gauge, "catch_up_pages_missing", "Pages that a catch-up has yet to fetch.", status.PagesWant-min(status.PagesHave, status.PagesWant), nil)
	emit(counter, "catch_up_bytes_total", "Bytes fetched to catch up.", status.BytesFetched, nil)
	for i, round := range []string{"0", "leaderless", "coordinated"} {
		emit(counter, "decided_total", "Writes decided, by round.", stats.Slots.Decided[i], prometheus.Labels{"round": round})
	}
	for wait := range slots.Waits {
		emit(gauge, "waiting_slots", "Undecided writes, by what they wait for.", uint64(stats.Waiting[wait]), prometheus.Labels{"for": wait.String()})
	}
	emit(gauge, "unlisted_slots", "Decided writes that wait for a checkpoint.", uint64(stats.Unlisted), nil)
	emit(gauge, "waiting_clients", "Records and watches whose clients wait for an outcome.", uint64(stats.Outbox.Waiting), nil)
	emit(gauge, "queued_records", "Clients' records that wait for room in a bundle.", uint64(stats.Outbox.Queued), nil)
	delay := prometheus.NewDesc("ark_operator_answer_delay_seconds", "How long this seat's oldest bundle has waited for a quorum's answers.", nil, nil)
	out <- prometheus.MustNewConstMetric(delay, gauge, stats.Outbox.Delay.Seconds())
	strain := c.o.Strain()
	busy := prometheus.NewDesc("ark_operator_loop_busy_seconds_total", "Time for which the one goroutine that decides writes was at work.", nil, nil)
	out <- prometheus.MustNewConstMetric(busy, counter, strain.Busy)
	for channel := range wire.Channels {
		labels := prometheus.Labels{"channel": channel.String()}
		throttled := prometheus.NewDesc("ark_operator_throttled_seconds_total", "Time for which peers were not read, having spent their budgets.", nil, labels)
		out <- prometheus.MustNewConstMetric(throttled, counter, strain.Throttled[channel])
	}
	emit(gauge, "congested", "1 while those answers are late, and the seat refuses notices.", flag(stats.Outbox.Congested), nil)
	emit(gauge, "notices", "Notices of claims that are remembered.", uint64(stats.Notices), nil)
	for seat := range int(c.o.verifier.Size()) {
		labels := prometheus.Labels{"seat": strconv.Itoa(seat)}
		emit(gauge, "lane_held_bytes", "Bytes of a seat's bundles that are not yet in the ledger.", uint64(stats.Held[seat]), labels)
		emit(gauge, "lane_barred", "1 while a seat's lane is shut for an invalid record.", flag(stats.Barred.Has(seat)), labels)
	}
	for seat, peer := range c.o.verifier.Roster().Operators {
		if peer.Key == c.o.cfg.Key.Public() {
			continue
		}
		roundTrip, version := c.o.health[seat].account(time.Now())
		labels := prometheus.Labels{"seat": strconv.Itoa(seat)}
		emit(gauge, "link_up", "1 while every connection to a peer is up, and the peer answers.", flag(roundTrip > 0), labels)
		probe := prometheus.NewDesc("ark_operator_link_round_trip_seconds", "How long a peer took to answer the last probe, or 0 while its link is down.", nil, labels)
		out <- prometheus.MustNewConstMetric(probe, gauge, roundTrip.Seconds())
		emit(gauge, "peer_info", "1, with the version that a peer last said that it runs.", 1, prometheus.Labels{"seat": strconv.Itoa(seat), "version": version})
	}
	for verdict := range lanes.Verdicts {
		emit(counter, "bundles_total", "Peers' bundles, by whether their lanes took them.", stats.Slots.Bundles[verdict], prometheus.Labels{"verdict": verdict.String()})
	}
	for cause := range desk.Causes {
		emit(counter, "bundled_total", "Records that this seat took up for a bundle, by why.", stats.Desk.Bundled[cause], prometheus.Labels{"as": cause.String()})
	}
	emit(counter, "copies_total", "Records in the bundles taken, this seat's own included.", stats.Slots.Records, nil)
	emit(counter, "checked_total", "Records whose owners' signatures were verified.", stats.Slots.Checked, nil)
	for errand := range slots.Errands {
		emit(counter, "fetches_total", "Requests to peers, by what was missing.", stats.Slots.Fetches[errand], prometheus.Labels{"for": errand.String()})
	}
	emit(counter, "stalls_total", "Times that a stalled write had to be said again.", stats.Slots.Stalls, nil)
	emit(counter, "noticed_total", "Clients' notices passed on.", stats.Desk.Noticed, nil)
	emit(counter, "pledged_total", "Clients' claims that were overdue, and so were shown to the peers to keep thieves waiting.", stats.Desk.Pledged, nil)
	emit(counter, "refused_notices_total", "Clients' notices refused.", stats.Desk.RefusedNotices, nil)
	emit(counter, "batches_total", "Batches signed.", stats.Batches, nil)
	emit(counter, "refused_total", "Well-formed records refused.", stats.Desk.Refused, nil)
	emit(counter, "recoveries_total", "Times that the operator found it had lost its memory.", stats.Recoveries, nil)
	emit(counter, "names_asked_total", "Names in the statements signed.", c.o.asked.Load(), nil)
}

func flag(set bool) uint64 {
	if set {
		return 1
	}
	return 0
}
