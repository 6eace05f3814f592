package report

import (
	"fmt"
	"io"
	"strings"
)

// VerdictHeading names the columns that Verdict prints after a label.
const VerdictHeading = "phase         claims updates lookups victims  refused unresolved"

// Verdict prints one line for each phase, and another without the cities that thieves delay, if there are any. Each begins with the
// label. The times are p99 in milliseconds, of the worst class that a column covers. The share refused is that of claims, updates
// or lookups, whichever is worst, since a sum would hide the writes among the lookups.
func (r *Report) Verdict(w io.Writer, label string) {
	var lines []string
	for i := range r.Phases {
		p := &r.Phases[i]
		lines = append(lines, fmt.Sprintf("%-12d %s", i+1, p.verdict()))
		if p.Undelayed != nil {
			lines = append(lines, fmt.Sprintf("%-12s %s", fmt.Sprint(i+1, " undelayed"), p.Undelayed.verdict()))
		}
	}
	for i, line := range lines {
		if i == len(lines)-1 {
			line += r.remarks()
		}
		fmt.Fprintln(w, label, line)
	}
}

func (p *Period) verdict() string {
	worst := func(of ...Class) string {
		p99, completed := 0.0, int64(0)
		for _, c := range of {
			p99, completed = max(p99, p.Of(c).P99), completed+p.Of(c).Completed
		}
		if completed == 0 {
			return "-"
		}
		return fmt.Sprintf("%.0f", p99)
	}
	refused, unresolved := 0.0, int64(0)
	for _, s := range []*Stats{p.Claims(), &p.Update, &p.Lookup} {
		refused, unresolved = max(refused, float64(s.Refused)/float64(max(s.Offered, 1))), unresolved+s.Unresolved
	}
	return fmt.Sprintf("%7s %7s %7s %7s %7.2f%% %10d",
		worst(claimClasses[:]...), worst(Update), worst(Lookup), worst(VictimUpdate, VictimLookup), 100*refused, unresolved)
}

// remarks returns what must be known of the whole run before its times are believed.
func (r *Report) remarks() string {
	var said strings.Builder
	remark := func(format string, n float64) {
		if n > 0 {
			fmt.Fprintf(&said, "  "+format, n)
		}
	}
	remark("VIOLATIONS %.0f", float64(r.Violations))
	remark("ERRORS %.0f", float64(len(r.Errors)))
	remark("STOLEN %.0f", float64(r.Stolen))
	remark("LOAD LATE %.1f%%", 100*r.lateShare())
	remark("views %.0f", float64(r.Views))
	remark("epochs %.0f", float64(r.Epochs))
	remark("notes %.0f", float64(len(r.Notes)))
	if parts := len(r.Hardware); parts > 1 {
		remark("parts %.0f", float64(parts))
	}
	return said.String()
}
