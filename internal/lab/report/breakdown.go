package report

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"text/tabwriter"
)

// Breakdown prints where the time went in each phase: at the clients, in each stage at the operators, and on the machines.
func (r *Report) Breakdown(out io.Writer) {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	defer w.Flush()
	for i := range r.Phases {
		fmt.Fprintf(w, "\nPhase %d\n\n", i+1)
		r.clientsTimes(w, i)
		if i < len(r.Stages) {
			r.Stages[i].table(w)
		}
		for _, role := range []string{HonestOperator, Mirror, LoadPart} {
			elsewhere := func(m Machine) bool { return m.Phase != i || m.Role != role }
			machinesTable(w, role, slices.DeleteFunc(slices.Clone(r.Machines), elsewhere))
		}
	}
}

func (r *Report) clientsTimes(w io.Writer, phase int) {
	p := &r.Phases[phase].Period
	if undelayed := r.Phases[phase].Undelayed; undelayed != nil {
		p = undelayed
	}
	fmt.Fprint(w, "ms at the clients\tp50\tp90\tp99\tlast\tno outcome\t\n")
	row := func(name string, s *Stats) {
		if s.Histogram != nil {
			fmt.Fprintf(w, "%s\t%.0f\t%.0f\t%.0f\t%.0f\t%d\t\n", name, s.P50, s.Histogram.Quantile(0.9), s.P99, s.Max, s.Offered-s.Completed)
		}
	}
	if phase < len(r.Leaving) {
		row("until a claim leaves", &r.Leaving[phase])
	}
	for c := range VictimUpdate {
		row(c.String(), p.Of(c))
	}
}

// A spread sums up one figure of several machines: the median, the 90th percentile and the worst.
type spread struct {
	half, most, last float64
	whose            int // the last
}

func spreadOf[T any](all []T, figure func(T) float64, number func(T) int) spread {
	sorted := slices.SortedStableFunc(slices.Values(all), func(a, b T) int { return cmp.Compare(figure(a), figure(b)) })
	// Round down, so that among nine operators the 90th percentile is the eighth, and not the same as the worst.
	at := func(share float64) T { return sorted[max(int(math.Round(share*float64(len(sorted))))-1, 0)] }
	return spread{figure(at(0.5)), figure(at(0.9)), figure(at(1)), number(at(1))}
}

func (s spread) cells(decimals int) string {
	return fmt.Sprintf("%.*f\t%.*f\t%.*f\t%d\t", decimals, s.half, decimals, s.most, decimals, s.last, s.whose)
}

func (s Stages) table(w io.Writer) {
	if len(s.Operators) == 0 {
		return
	}
	seat := func(o OperatorStages) int { return o.Seat }
	fmt.Fprint(w, "\nms at the honest operators\tp50: half\t90%\tlast\tseat\tp99: half\t90%\tlast\tseat\t\n")
	for i, t := range s.Operators[0].Times {
		typical := spreadOf(s.Operators, func(o OperatorStages) float64 { return o.Times[i].P50 }, seat)
		slowest := spreadOf(s.Operators, func(o OperatorStages) float64 { return o.Times[i].P99 }, seat)
		fmt.Fprintf(w, "%s\t%s%s\n", t.Stage, typical.cells(0), slowest.cells(0))
	}
	fmt.Fprintf(w, "loop busy, %%\t%s\n", spreadOf(s.Operators, func(o OperatorStages) float64 { return 100 * o.Loop }, seat).cells(0))
}

func machinesTable(w io.Writer, role string, machines []Machine) {
	if len(machines) == 0 {
		return
	}
	fmt.Fprintf(w, "\n%s machines\thalf\t90%%\tmost\twhich\t\n", role)
	for _, row := range []struct {
		name   string
		figure func(Machine) float64
	}{
		{"cores computing", func(m Machine) float64 { return m.Own }},
		{"cores for the network and the rest", func(m Machine) float64 { return m.Other }},
		{"cores waiting for the disk", func(m Machine) float64 { return m.Disk }},
		{"cores withheld by the host", func(m Machine) float64 { return m.Withheld }},
		{"cores idle", func(m Machine) float64 { return m.Idle }},
		{"MB/s out", func(m Machine) float64 { return m.Out }},
		{"MB/s in", func(m Machine) float64 { return m.In }},
		{"packets dropped a second", func(m Machine) float64 { return m.Dropped }},
	} {
		fmt.Fprintf(w, "%s\t%s\n", row.name, spreadOf(machines, row.figure, func(m Machine) int { return m.Number }).cells(1))
	}
}

// AddLeaving adds, for each phase, how long claims took to leave their clients.
func (r *Report) AddLeaving(phases []Stats) { r.Leaving = mergeEach(r.Leaving, phases, (*Stats).merge) }
