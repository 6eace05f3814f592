package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
)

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
	line("\n%s at scale %g, %g s, wan %v, %d shards, %d standalone mirrors", r.Workload, r.Scale, r.Seconds, r.WAN, r.Shards, r.Mirrors)
	line("on %s\n", strings.Join(slices.Compact(slices.Sorted(slices.Values(r.Hardware))), "; "))
	line("phase class               offered completed  refused unresolved   p50 ms   p99 ms   max ms")
	var total [classes]Stats
	for i := range r.Phases {
		for c := range classes {
			if s := r.Phases[i].Of(c); s.Offered > 0 {
				line("%5d %-17v %9d %9d %8d %10d %8.1f %8.1f %8.1f", i+1, c, s.Offered, s.Completed, s.Refused, s.Unresolved, s.P50, s.P99, s.Max)
				total[c].merge(s)
			}
		}
	}
	line("\nlies            %v", r.Lies)
	line("deciding round  %v", r.DecidingRound)
	line("liars           won %d names; convicted by evidence: %v", r.WonByLiars, r.Convicted)
	line("counts          %v", r.Counts)
	for _, c := range r.Recoveries {
		line("recovery        operator %d at %.0f s, disk %s: %.1f s, %.1f MB%s", c.Operator, c.At, c.Disk, c.Seconds, float64(c.Bytes)/1e6,
			map[bool]string{false: ", NOT FINISHED"}[c.Finished])
	}
	seconds := max(r.Seconds, 1e-9)
	line("cores busy      operators %.2f, mirrors %.2f, load %.2f", r.CPU.Operators/seconds, r.CPU.Mirrors/seconds, r.CPU.Load/seconds)
	line("wire MB/s       dialled by operators %.1f, mirrors %.1f, load %.1f", r.Wire.Operators/seconds/1e6, r.Wire.Mirrors/seconds/1e6, r.Wire.Load/seconds/1e6)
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
	var all Stats
	for c := range classes {
		all.merge(&total[c])
	}
	line("violations: %d", r.Violations)
	line("of %d operations, %d refused and %d unresolved, which no percentile includes", all.Offered, all.Refused, all.Unresolved)
	line("headline p99: %.1f ms", r.Headline)
}
