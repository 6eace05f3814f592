package plot

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	gonum "gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgsvg"

	"github.com/ark-registry/ark/internal/lab/report"
)

// A Growth is how claims fare as a registry has more shards. It has a list of points for each phase, the fewest shards first.
type Growth [][]point

// A point is the claims of one phase of one run. Rates are for a second, and times in milliseconds.
type point struct {
	shards               int
	offered, completed   float64
	p50, p99, worstShard float64
}

// NewGrowth takes runs of one workload.
func NewGrowth(runs []Run) (Growth, error) {
	runs = slices.SortedFunc(slices.Values(runs), func(a, b Run) int { return cmp.Compare(a.Shards, b.Shards) })
	growth := make(Growth, len(runs[0].PhaseEnds))
	for i, r := range runs {
		switch {
		case r.Workload != runs[0].Workload || !slices.Equal(r.PhaseEnds, runs[0].PhaseEnds):
			return nil, fmt.Errorf("a run of %q and one of %q do not have the same phases", runs[0].Workload, r.Workload)
		case i > 0 && r.Shards == runs[i-1].Shards:
			return nil, fmt.Errorf("two runs have %d shards. Put the pattern for one run's parts in quotes", r.Shards)
		case len(r.Phases) != len(growth) || len(growth) == 0:
			return nil, errors.New("a report does not say when its phases ended")
		}
		began := 0.0
		for phase, end := range r.PhaseEnds {
			p := pointOf(&r.Phases[phase], r.Shards, end-began)
			if p.completed == 0 {
				return nil, fmt.Errorf("with %d shards no claim of phase %d had an outcome, so there is nothing to draw", r.Shards, phase+1)
			}
			growth[phase], began = append(growth[phase], p), end
		}
	}
	return growth, nil
}

func pointOf(phase *report.Phase, shards int, seconds float64) point {
	all := phase.Claims()
	p := point{shards, float64(all.Offered) / seconds, float64(all.Completed) / seconds, all.P50, all.P99, all.P99}
	for i := range phase.Shards {
		p.worstShard = max(p.worstShard, phase.Shards[i].Claims().P99)
	}
	return p
}

// Table prints the points in Markdown.
func (g Growth) Table(w io.Writer) {
	fmt.Fprintln(w, "| Shards | Claims offered a second | With an outcome | p50, ms | p99, ms | p99 of the slowest shard, ms |\n|--:|--:|--:|--:|--:|--:|")
	for _, p := range slices.Concat(g...) {
		fmt.Fprintf(w, "| %d | %s | %.2f%% | %s | %s | %s |\n",
			p.shards, tick(p.offered).Label, 100*p.completed/p.offered, tick(p.p50).Label, tick(p.p99).Label, tick(p.worstShard).Label)
	}
}

// A trend is one line of a Growth's picture.
type trend struct {
	name  string
	style draw.LineStyle
	value func(point) float64
}

// Draw writes a picture with a column for each phase.
func (g Growth) Draw(w io.Writer) error {
	const rowHeight vg.Length = 160
	const height = titleHeight + 2*(headingHeight+rowHeight) + footHeight
	svg := vgsvg.New(width, height)
	page, top := draw.New(svg), height-titleHeight
	row := func(title string, trends ...trend) (areas []draw.Canvas) {
		legend := panel{title: title}
		for _, t := range trends {
			legend.curves = append(legend.curves, curve{name: t.name, style: t.style})
		}
		heading(page, top, legend)
		top -= headingHeight
		for column, plot := range g.plots(trends) {
			areas = append(areas, drawInColumn(page, plot, column, len(g), top, rowHeight))
		}
		top -= rowHeight
		return areas
	}
	areas := row("Claims a second",
		trend{"offered", dashed(ink), func(p point) float64 { return p.offered }},
		trend{"with an outcome", bold(blue), func(p point) float64 { return p.completed }})
	row("Latency in ms",
		trend{"p99 of the slowest shard", bold(orange), func(p point) float64 { return p.worstShard }},
		trend{"p99", bold(blue), func(p point) float64 { return p.p99 }},
		trend{"p50", dashed(blue), func(p point) float64 { return p.p50 }})
	for column, area := range areas {
		first := g[column][0]
		page.FillText(lettering(13, ink), vg.Point{X: area.Min.X, Y: height - 15}, tick(first.offered/float64(first.shards)).Label+" for each shard")
	}
	page.FillText(lettering(10, ink), vg.Point{X: gutter, Y: 4}, "The number of shards")
	return write(w, svg)
}

// plots returns each phase's plot of some trends, all to one scale.
func (g Growth) plots(trends []trend) (row []*gonum.Plot) {
	highest := 0.0
	for _, points := range g {
		plot := newPlot()
		plot.Add(backdrop{report.New()})
		for _, t := range trends {
			var line plotter.XYs
			for _, p := range points {
				line = append(line, plotter.XY{X: float64(p.shards), Y: t.value(p)})
			}
			dots := draw.GlyphStyle{Color: t.style.Color, Radius: t.style.Width + 0.5, Shape: draw.CircleGlyph{}}
			plot.Add(&plotter.Line{XYs: line, LineStyle: t.style}, &plotter.Scatter{XYs: line, GlyphStyle: dots})
		}
		var ticks gonum.ConstantTicks
		for _, p := range points {
			ticks = append(ticks, tick(float64(p.shards)))
		}
		plot.X.Min, plot.X.Tick.Marker = 0, ticks
		highest, row = max(highest, plot.Y.Max), append(row, plot)
	}
	for _, plot := range row {
		linear(&plot.Y, highest)
	}
	return row
}
