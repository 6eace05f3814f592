// Package plot draws the seconds of a run's report as an SVG picture.
//
// The picture has no background, and only middle tones, so one file serves on a light page and on a dark one.
package plot

import (
	"errors"
	"fmt"
	"image/color"
	"io"
	"slices"

	gonum "gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgsvg"

	"github.com/ark-registry/ark/internal/lab/report"
)

// A Run is one column of a picture. Without a label it is named after its workload.
type Run struct {
	Label string
	*report.Report
}

// Options choose what a picture shows.
type Options struct {
	// Undelayed leaves out the cities whose clients are delayed by thieves, in the runs that have any.
	Undelayed bool
}

// fewest is how many operations of a kind a run must offer in an average second, for their curves to be more than noise.
const fewest = 20

// A kind is some classes that are drawn as one.
type kind struct {
	name    string
	color   color.Color
	classes []report.Class
}

var (
	claims  = kind{"claims", blue, []report.Class{report.ClaimUncontested, report.ClaimWon, report.ClaimLost}}
	updates = kind{"updates", orange, []report.Class{report.Update}}
	lookups = kind{"lookups", green, []report.Class{report.Lookup}}
	writes  = kind{"writes", blue, slices.Concat(claims.classes, updates.classes)}
)

// A curve is one line of a panel. It has a gap wherever a second has no value.
type curve struct {
	name  string
	style draw.LineStyle
	value func(*report.Period) (y float64, ok bool)
}

// A panel is one row of a picture.
type panel struct {
	title       string
	height      vg.Length
	logarithmic bool
	curves      []curve
}

func latencyPanel(kinds []kind) panel {
	p := panel{title: "Latency in ms, by second of sending", height: 215, logarithmic: true}
	for _, k := range kinds {
		percentile := func(of func(*report.Stats) float64) func(*report.Period) (float64, bool) {
			return func(second *report.Period) (float64, bool) {
				s := second.Sum(k.classes...)
				return max(of(s), 1), s.Completed > 0
			}
		}
		p.curves = append(p.curves,
			curve{k.name + " p99", bold(k.color), percentile(func(s *report.Stats) float64 { return s.P99 })},
			curve{"p50", dashed(k.color), percentile(func(s *report.Stats) float64 { return s.P50 })})
	}
	return p
}

func ratePanel(title string, k kind) panel {
	count := func(of func(*report.Stats) int64) func(*report.Period) (float64, bool) {
		return func(second *report.Period) (float64, bool) { return float64(of(second.Sum(k.classes...))), true }
	}
	completed := func(second *report.Period) (n float64, ok bool) {
		for _, c := range k.classes {
			n += float64(second.Completions[c.String()])
		}
		return n, true
	}
	return panel{title: title, height: 125, curves: []curve{
		{"offered", dashed(ink), count(func(s *report.Stats) int64 { return s.Offered })},
		{"completed", bold(k.color), completed},
		{"refused", bold(red), count(func(s *report.Stats) int64 { return s.Refused })},
		{"unresolved", bold(purple), count(func(s *report.Stats) int64 { return s.Unresolved })},
	}}
}

// seconds returns the run's periods, up to the end of its last phase.
func (r Run) seconds(o Options) (periods []*report.Period) {
	for i := range min(len(r.Series), int(r.Seconds)) {
		if s := &r.Series[i]; o.Undelayed && s.Undelayed != nil {
			periods = append(periods, s.Undelayed)
		} else {
			periods = append(periods, &s.Period)
		}
	}
	return periods
}

// stretches returns the unbroken parts of a curve, or none if it is 0 throughout. Each value stands in the middle of its second.
func (c curve) stretches(seconds []*report.Period) (parts []plotter.XYs) {
	broken, some := true, false
	for i, second := range seconds {
		y, ok := c.value(second)
		if ok && broken {
			parts = append(parts, nil)
		}
		if broken = !ok; ok {
			parts[len(parts)-1], some = append(parts[len(parts)-1], plotter.XY{X: float64(i) + 0.5, Y: y}), some || y > 0
		}
	}
	if !some {
		return nil
	}
	return parts
}

// panels returns the rows that the runs have something for.
func panels(runs []Run, o Options) []panel {
	busy := func(k kind) bool {
		return slices.ContainsFunc(runs, func(r Run) bool {
			var offered int64
			for _, second := range r.seconds(o) {
				offered += second.Sum(k.classes...).Offered
			}
			return float64(offered) >= fewest*r.Seconds
		})
	}
	rows := []panel{latencyPanel(slices.DeleteFunc([]kind{claims, updates, lookups}, func(k kind) bool { return !busy(k) }))}
	if busy(writes) {
		rows = append(rows, ratePanel("Writes a second", writes))
	}
	if busy(lookups) {
		rows = append(rows, ratePanel("Lookups a second", lookups))
	}
	for i := range rows {
		rows[i].curves = slices.DeleteFunc(rows[i].curves, func(c curve) bool {
			return !slices.ContainsFunc(runs, func(r Run) bool { return len(c.stretches(r.seconds(o))) > 0 })
		})
	}
	return rows
}

// plots returns a panel's plot of each run, all to one scale.
func (p panel) plots(runs []Run, o Options) (row []*gonum.Plot) {
	var heights []float64
	for _, r := range runs {
		plot := newPlot()
		plot.Add(backdrop{r.Report})
		for _, c := range p.curves {
			for _, points := range c.stretches(r.seconds(o)) {
				plot.Add(&plotter.Line{XYs: points, LineStyle: c.style})
			}
		}
		if plot.Y.Min <= plot.Y.Max {
			heights = append(heights, plot.Y.Min, plot.Y.Max)
		}
		plot.X.Min, plot.X.Max = 0, r.Seconds
		row = append(row, plot)
	}
	for _, plot := range row {
		if p.logarithmic {
			logarithmic(&plot.Y, slices.Min(heights), slices.Max(heights))
		} else {
			linear(&plot.Y, slices.Max(heights))
		}
	}
	return row
}

// Draw writes a picture of the runs, side by side.
func Draw(w io.Writer, runs []Run, o Options) error {
	rows := panels(runs, o)
	if len(rows[0].curves) == 0 {
		return fmt.Errorf("there is nothing to draw: that takes %d operations of one kind a second, and some that complete", fewest)
	}
	if slices.ContainsFunc(runs, func(r Run) bool { return r.Seconds < 1 }) {
		return errors.New("a run must last a second to be drawn")
	}
	height := titleHeight + footHeight
	for _, row := range rows {
		height += headingHeight + row.height
	}
	svg := vgsvg.New(width, height)
	page, top := draw.New(svg), height-titleHeight
	for i, row := range rows {
		heading(page, top, row)
		top -= headingHeight
		for column, plot := range row.plots(runs, o) {
			area := drawInColumn(page, plot, column, len(runs), top, row.height)
			if i == 0 {
				page.FillText(lettering(13, ink), vg.Point{X: area.Min.X, Y: height - 15}, runs[column].title(o))
				nameMarks(area, plot, runs[column].Marks)
			}
		}
		top -= row.height
	}
	page.FillText(lettering(10, ink), vg.Point{X: gutter, Y: 4}, "Seconds since the run began. Grey upright lines divide its phases.")
	return write(w, svg)
}

func (r Run) title(o Options) string {
	switch {
	case r.Label != "":
		return r.Label
	case o.Undelayed && len(r.DelayedCities) > 0:
		return r.Workload + ", without the thieves' cities"
	}
	return r.Workload
}
