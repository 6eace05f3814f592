package operator

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ark-registry/ark/internal/core/budget"
	"github.com/ark-registry/ark/internal/core/executor"
	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/core/node"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
)

// claimsCollector has the metrics of writes, clocks, the opening and the sponsors. Like collector, it reads the latest snapshot.
type claimsCollector struct{ o *Operator }

// Describe names nothing, since series come and go with the roster's rules and the list of sponsors.
func (claimsCollector) Describe(chan<- *prometheus.Desc) {}

func (c claimsCollector) Collect(out chan<- prometheus.Metric) {
	stats := c.o.Stats()
	sink(out).writes(&stats)
	sink(out).stages(&stats)
	sink(out).clocks(stats.Clocks, c.o.snapshot.Load().taken.UnixMilli())
	for seat, cost := range stats.LaneBytes[:c.o.verifier.Size()] {
		sink(out).counter("lane_bytes_total", "The cost of a seat's bundles that this operator has given receipts for.", cost, prometheus.Labels{"seat": strconv.Itoa(seat)})
	}
	c.budgets(out, &stats)
	c.opening(out, &stats)
	c.sponsors(out, &stats)
}

// A sink takes an operator's metrics.
type sink chan<- prometheus.Metric

func describe(name, help string, labels prometheus.Labels) *prometheus.Desc {
	return prometheus.NewDesc("ark_operator_"+name, help, nil, labels)
}

func (out sink) gauge(name, help string, value float64, labels prometheus.Labels) {
	out <- prometheus.MustNewConstMetric(describe(name, help, labels), prometheus.GaugeValue, value)
}

func (out sink) counter(name, help string, value uint64, labels prometheus.Labels) {
	out <- prometheus.MustNewConstMetric(describe(name, help, labels), prometheus.CounterValue, float64(value))
}

// refusalLabels names the reasons that say nothing against a write. All others count as "invalid".
var refusalLabels = map[wire.Reason]string{
	wire.Overloaded: "overloaded", wire.NotReady: "not-ready", wire.FutureVersion: "future-version", wire.OldRoster: "old-roster",
	wire.Closed: "closed", wire.NoAllowance: "no-allowance",
}

func (out sink) writes(stats *node.Stats) {
	for class, kind := range [lanes.Classes]string{lanes.Claims: "claim", lanes.Updates: "update"} {
		h, count, buckets := &stats.Latency[class], uint64(0), map[float64]uint64{}
		for i, some := range h.Counts {
			if count += some; i < len(world.LatencyBounds) {
				buckets[float64(world.LatencyBounds[i])/1000] = count
			}
		}
		desc := describe("write_seconds", "From taking a client's write to sending its outcome.", prometheus.Labels{"kind": kind})
		out <- prometheus.MustNewConstHistogram(desc, count, h.Seconds, buckets)
	}
	for outcome, count := range map[string]uint64{"won": stats.ClaimsWon, "lost": stats.ClaimsLost, "invalid": stats.ClaimsInvalid} {
		out.counter("claims_total", "Envelopes of all seats that were opened, by what became of them.", count, prometheus.Labels{"outcome": outcome})
	}
	refused := map[string]uint64{}
	for reason, count := range stats.RefusedBy {
		if label, named := refusalLabels[wire.Reason(reason)]; named {
			refused[label] += count
		} else {
			refused["invalid"] += count
		}
	}
	for why, count := range refused {
		out.counter("refusals_total", "Writes that the admission controller refused, by the reason that it gave.", count, prometheus.Labels{"why": why})
	}
}

// clocks exports the agreed time and the seats' clocks. The argument own is this machine's clock, in milliseconds, when
// those were noted.
func (out sink) clocks(clocks executor.Clocks, own int64) {
	if clocks.Time == 0 {
		return
	}
	out.gauge("agreed_time_seconds", "The time of the log's last checkpoint, since 1970.", float64(clocks.Time)/1000, nil)
	out.gauge("own_clock_offset_seconds", "How far this machine's clock is ahead of the agreed time.", float64(own-int64(clocks.Time))/1000, nil)
	for seat, clock := range clocks.Seats {
		if clock != 0 {
			out.gauge("clock_offset_seconds", "How far the clock in a seat's newest report is ahead of the agreed time.",
				float64(int64(clock)-int64(clocks.Time))/1000, prometheus.Labels{"seat": strconv.Itoa(seat)})
		}
	}
}

func (c claimsCollector) budgets(out sink, stats *node.Stats) {
	for kind := range budget.Kinds {
		for seat := 0; seat < int(c.o.verifier.Size()) && stats.MostBudget[kind] > 0; seat++ {
			out.gauge("budget_left_ratio", "What a seat's lane may add to the ledger now, as a part of what it can save up.",
				float64(stats.Budgets[seat][kind])/float64(stats.MostBudget[kind]), prometheus.Labels{"seat": strconv.Itoa(seat), "kind": kind.String()})
		}
	}
}

func (c claimsCollector) opening(out sink, stats *node.Stats) {
	snapshot := c.o.snapshot.Load()
	if snapshot.status.Lanes == nil { // Between the core's sessions the phase is not known.
		return
	}
	for phase := range executor.Paused + 1 {
		out.gauge("phase", "1 for what becomes of claims now.", float64(flag(phase == snapshot.stats.Phase)), prometheus.Labels{"phase": phase.String()})
	}
	if rules := c.o.verifier.Roster().Rules; rules.Rationed() {
		out.gauge("allowance_per_day", "The claims that the roster gives each seat in a day.", float64(rules.ClaimsPerDay), nil)
	}
	for seat, left := range stats.Allowances {
		out.gauge("allowance", "The claims that a seat can pay for now.", float64(left), prometheus.Labels{"seat": strconv.Itoa(seat)})
	}
}

func (c claimsCollector) sponsors(out sink, stats *node.Stats) {
	p := &c.o.sponsors
	out.gauge("sponsors_list_rejected", "1 while the file of sponsors cannot be used, and an earlier list is in force.", float64(flag(p.rejected.Load())), nil)
	out.gauge("sponsors_use_unstored", "1 while the sponsors' quotas or bills cannot be written to the rollback guard.", float64(flag(p.unstored.Load())), nil)
	shown := map[string]bool{}
	for i, a := range stats.Books.Accounts {
		name, connections := p.describe(a.Sponsor)
		if !a.Listed || shown[name] { // A name may have passed to another key since the snapshot.
			continue
		}
		labels := prometheus.Labels{"sponsor": name}
		if shown[name] = true; i > 0 {
			out.gauge("sponsor_connections", "Connections that have proved a sponsor's key.", float64(connections), labels)
		}
		if len(stats.Allowances) > 0 {
			out.gauge("sponsor_quota_per_day", "A sponsor's quota, or the public's, as it is listed.", float64(a.Quota), labels)
			out.gauge("sponsor_burst", "The most of it that can be saved up.", float64(a.Burst), labels)
			out.gauge("sponsor_left", "The claims that it could cover now.", float64(a.Left()), labels)
			out.gauge("sponsor_held", "What is set aside of it, for envelopes that the seat has yet to pay for.", float64(a.Held), labels)
		}
		out.counter("sponsor_units_total", "What the seat has paid for a sponsor's claims, or the public's.", a.Units, labels)
		out.counter("sponsor_refused_total", "Claims that were refused for want of quota.", a.Refused, labels)
	}
}
