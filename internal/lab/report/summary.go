package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
)

// SentLate counts the operations that the generator itself held up.
const SentLate = "sent_50_ms_late"

func (c Counts) String() string {
	if len(c) == 0 {
		return "none"
	}
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(c)) {
		parts = append(parts, fmt.Sprintf("%s: %d", name, c[name]))
	}
	return strings.Join(parts, ", ")
}

// Summary prints the report for a person, the verdict last.
func (r *Report) Summary(w io.Writer) {
	line := func(format string, args ...any) { fmt.Fprintf(w, format+"\n", args...) }
	line("\n%s at scale %g, %g s, wan %v, %d shards, %d standalone mirrors, %d clients", r.Workload, r.Scale, r.Seconds, r.WAN, r.Shards, r.Mirrors, r.Clients)
	line("on %s\n", strings.Join(slices.Compact(slices.Sorted(slices.Values(r.Hardware))), "; "))
	line("phase class                         offered completed  refused unresolved   p50 ms   p99 ms   max ms")
	for i := range r.Phases {
		r.Phases[i].summary(i+1, line)
	}
	for i, stages := range r.Stages {
		line("%5d worst honest operator: %v", i+1, stages)
	}
	all := r.total()
	line("\nlies            %v", r.Lies)
	line("log             %d slots certified ahead of it and %d by it; %d views and %d epochs began", r.DecidingRound[FastPath], r.DecidingRound[Executed], r.Views, r.Epochs)
	if len(r.Causes) > 0 {
		line("causes          %v", r.Causes)
	}
	line("liars           won %d names, stole %d; convicted by evidence: %v", r.WonByLiars, r.Stolen, r.Convicted)
	line("counts          %v", r.Counts)
	for _, c := range r.RosterChanges {
		line("roster          a new key for operator %d at %.0f s: %.1f s%s", c.Operator, c.At, c.Seconds, map[bool]string{false: ", NOT FINISHED"}[c.Finished])
	}
	for _, c := range r.Recoveries {
		line("recovery        operator %d at %.0f s, disk %s: %.1f s, %.1f MB%s", c.Operator, c.At, c.Disk, c.Seconds, float64(c.Bytes)/1e6,
			map[bool]string{false: ", NOT FINISHED"}[c.Finished])
	}
	seconds := max(r.Seconds, 1e-9)
	line("cores busy      operators %.2f, mirrors %.2f, load %.2f", r.CPU.Operators/seconds, r.CPU.Mirrors/seconds, r.CPU.Load/seconds)
	line("wire MB/s       dialled by operators %.1f, mirrors %.1f, load %.1f", r.Wire.Operators/seconds/1e6, r.Wire.Mirrors/seconds/1e6, r.Wire.Load/seconds/1e6)
	line("per write       %.0f µs of an honest operator, %.0f bytes between operators", r.PerWrite.OperatorMicroseconds, r.PerWrite.BytesBetweenOperators)
	if r.Packets != nil {
		line("packets         %v", r.Packets)
	}
	line("peak MiB        operator %.0f, mirror %.0f, load %.0f", r.PeakRSS.Operator, r.PeakRSS.Mirror, r.PeakRSS.Load)
	line("disk MB         operator %.1f, mirror %.1f\n", r.Disk.Operator/1e6, r.Disk.Mirror/1e6)
	for _, note := range r.Notes {
		line("note: %s", note)
	}
	for _, e := range r.Errors {
		line("ERROR: %s", e)
	}
	for _, example := range r.Examples {
		line("VIOLATION: %s", example)
	}
	line("final lookups: %d answered, %d of them wrongly; %d refused", r.FinalLookups.Answered, r.FinalLookups.Wrong, r.FinalLookups.Refused)
	if r.Violations == 0 {
		line("violations: 0")
	} else {
		line("violations: %d (%v)", r.Violations, r.Kinds)
	}
	line("of %d operations, %d refused and %d unresolved, which no percentile includes", all.Offered, all.Refused, all.Unresolved)
	if len(r.DelayedCities) > 0 {
		line("undelayed p99, without the clients in the thieves' cities %v: %v", r.DelayedCities, r.Headlines.Undelayed)
	}
	headline := fmt.Sprint("headline p99: ", r.Headlines.All)
	if late := r.lateShare(); late > 0 {
		headline += fmt.Sprintf(", but THE LOAD WAS LATE: short of CPU, it sent %.1f%% of its requests over 50 ms late, and their latency includes that", 100*late)
	}
	line("%s", headline)
}

// total adds up every operation of the run.
func (r *Report) total() (all Stats) {
	for i := range r.Phases {
		for c := range VictimUpdate {
			all.merge(r.Phases[i].Of(c))
		}
	}
	return all
}

// lateShare returns the part of the requests that the generator sent late, or 0 if that is too small to spoil a p99.
func (r *Report) lateShare() float64 {
	late, offered := int64(r.Counts[SentLate]), r.total().Offered
	if late*100 <= offered {
		return 0
	}
	return float64(late) / float64(max(offered, late))
}

func (h Headline) String() string {
	if h.Void {
		return fmt.Sprintf("%.1f ms, but VOID: %d of %d claims had no outcome, and over 1%% of some class", h.P99, h.WithoutOutcome, h.Claims)
	}
	return fmt.Sprintf("%.1f ms", h.P99)
}

// summary prints a phase's lines of the table.
func (p *Phase) summary(number int, line func(format string, args ...any)) {
	rows := func(prefix string, period *Period, end Class) {
		for c := range end {
			if s := period.Of(c); s.Offered > 0 {
				line("%5d %-27s %9d %9d %8d %10d %8.1f %8.1f %8.1f", number, prefix+c.String(), s.Offered, s.Completed, s.Refused, s.Unresolved, s.P50, s.P99, s.Max)
			}
		}
	}
	rows("", &p.Period, classes)
	rows("one-shot ", &p.OneShot, VictimUpdate)
	if p.Undelayed != nil {
		rows("undelayed ", p.Undelayed, classes)
	}
	var byCity []string
	var claims int64
	for i := range p.Cities {
		var city Headline
		city.include(&p.Cities[i])
		claims += city.Claims
		byCity = append(byCity, fmt.Sprintf("%.0f", city.P99))
	}
	if claims > 0 {
		line("%5d claims' p99 by city: %s", number, strings.Join(byCity, " "))
	}
	byShard := func(what string, figure func(*Period) float64) {
		var figures []string
		some := false
		for i := range p.Shards {
			f := figure(&p.Shards[i])
			figures, some = append(figures, fmt.Sprintf("%.0f", f)), some || f > 0
		}
		if some {
			line("%5d %s by shard: %s", number, what, strings.Join(figures, " "))
		}
	}
	byShard("claims' p99", func(s *Period) float64 { return s.Claims().P99 })
	byShard("updates' p99", func(s *Period) float64 { return s.Update.P99 })
	byShard("lookups' p99", func(s *Period) float64 { return s.Lookup.P99 })
	byShard("refused or unresolved", func(s *Period) float64 {
		all := s.Sum(Lookup, ClaimUncontested, ClaimWon, ClaimLost, Update)
		return float64(all.Offered - all.Completed)
	})
	p.Races.summary(number, line)
}
