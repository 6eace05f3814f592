package plot

import (
	"cmp"
	"fmt"
	"image/color"
	"io"
	"math"
	"slices"
	"strings"

	gonum "gonum.org/v1/plot"
	"gonum.org/v1/plot/font"
	"gonum.org/v1/plot/text"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgsvg"

	"github.com/ark-registry/ark/internal/lab/report"
)

// The layout, in points. The gutter holds the numbers to the left of a plot.
const width, margin, gutter, titleHeight, headingHeight, footHeight vg.Length = 660, 8, 48, 22, 26, 18

// Each of these has a contrast of at least 3 against both white and black.
var (
	ink    = color.NRGBA{0x76, 0x7e, 0x88, 0xff}
	blue   = color.NRGBA{0x2f, 0x81, 0xe0, 0xff}
	orange = color.NRGBA{0xcc, 0x7a, 0x00, 0xff}
	green  = color.NRGBA{0x1a, 0x9e, 0x77, 0xff}
	red    = color.NRGBA{0xe5, 0x48, 0x4d, 0xff}
	purple = color.NRGBA{0xa3, 0x64, 0xd9, 0xff}
)

func faint(c color.NRGBA, opacity float64) color.Color {
	c.A = uint8(255 * opacity)
	return c
}

func bold(c color.Color) draw.LineStyle { return draw.LineStyle{Color: c, Width: 1.6} }
func thin(c color.Color) draw.LineStyle { return draw.LineStyle{Color: c, Width: 0.6} }
func dashed(c color.Color) draw.LineStyle {
	return draw.LineStyle{Color: c, Width: 1, Dashes: []vg.Length{3, 2}}
}

func lettering(size vg.Length, c color.Color) text.Style {
	return text.Style{Color: c, Font: font.Font{Typeface: "Liberation", Variant: "Sans", Size: size}, Handler: gonum.DefaultTextHandler}
}

// room returns the width to allow for some words. The reader's font may be wider than the one that they are measured in.
func room(style text.Style, words string) vg.Length { return 1.15 * style.Width(words) }

// write names other fonts beside the only one that the library knows, since few readers have that.
func write(w io.Writer, svg *vgsvg.Canvas) error {
	var drawn strings.Builder
	if _, err := svg.WriteTo(&drawn); err != nil {
		return err
	}
	_, err := strings.NewReplacer("font-family:Liberation Sans", "font-family:Liberation Sans,Arial,Helvetica,sans-serif").WriteString(w, drawn.String())
	return err
}

func newPlot() *gonum.Plot {
	p := gonum.New()
	p.BackgroundColor = nil
	for _, axis := range []*gonum.Axis{&p.X, &p.Y} {
		axis.Padding, axis.LineStyle, axis.Tick.LineStyle, axis.Tick.Length = 0, thin(ink), thin(ink), 3
		axis.Tick.Label.Color, axis.Tick.Label.Font = ink, lettering(10, ink).Font
	}
	p.Y.Tick.Label.XAlign = -1.1 // a little clear of the axis
	p.X.Tick.Marker = gonum.TickerFunc(func(_, end float64) []gonum.Tick { return multiples(round(end/8), end) })
	return p
}

// round returns the least of 1, 2, 5, 10, 20 and so on that is at least x.
func round(x float64) float64 {
	for decade := 1.0; ; decade *= 10 {
		for _, step := range []float64{1, 2, 5} {
			if step*decade >= x {
				return step * decade
			}
		}
	}
}

func tick(value float64) gonum.Tick {
	label := fmt.Sprintf("%.0f", value)
	for i := len(label) - 3; i > 0; i -= 3 {
		label = label[:i] + "," + label[i:]
	}
	return gonum.Tick{Value: value, Label: label}
}

func multiples(step, end float64) (ticks gonum.ConstantTicks) {
	for value := 0.0; value <= end; value += step {
		ticks = append(ticks, tick(value))
	}
	return ticks
}

func linear(axis *gonum.Axis, highest float64) {
	step := round(highest / 5)
	axis.Min, axis.Max = 0, math.Max(1.05*highest, step)
	axis.Tick.Marker = multiples(step, axis.Max)
}

// logarithmic leaves room above the highest value, for the names of the marks.
func logarithmic(axis *gonum.Axis, lowest, highest float64) {
	var ticks gonum.ConstantTicks
	axis.Min, axis.Max = 0.8*lowest, highest*math.Max(1.25, math.Pow(highest/lowest, 0.15))
	for value := round(axis.Min); value <= axis.Max; value = round(value + 1) {
		ticks = append(ticks, tick(value))
	}
	axis.Scale, axis.Tick.Marker = gonum.LogScale{}, ticks
}

// heading writes a panel's title, with its legend to the right.
func heading(page draw.Canvas, top vg.Length, p panel) {
	const sample, space vg.Length = 14, 4
	style, y, x := lettering(10, ink), top-headingHeight+7, width-margin
	page.FillText(style, vg.Point{X: gutter, Y: y}, p.title)
	for _, c := range slices.Backward(p.curves) {
		x -= room(style, c.name)
		page.FillText(style, vg.Point{X: x, Y: y}, c.name)
		page.StrokeLine2(c.style, x-space-sample, y+5, x-space, y+5)
		x -= sample + 3*space
	}
}

// drawInColumn draws a plot in one of so many columns, and returns the area of its curves.
func drawInColumn(page draw.Canvas, plot *gonum.Plot, column, columns int, top, height vg.Length) draw.Canvas {
	each := (width - margin) / vg.Length(columns)
	left := vg.Length(column) * each
	cell := draw.Canvas{Canvas: page.Canvas, Rectangle: vg.Rectangle{Min: vg.Point{X: left, Y: top - height}, Max: vg.Point{X: left + each, Y: top}}}
	// The plots of a column must begin at one place, however wide the numbers on their axes are.
	cell.Min.X += gutter - (plot.DataCanvas(cell).Min.X - left)
	plot.Draw(cell)
	return plot.DataCanvas(cell)
}

// A backdrop is what lies behind a run's curves: the grid, the ends of the phases, and the marks.
type backdrop struct{ *report.Report }

func (b backdrop) Plot(c draw.Canvas, p *gonum.Plot) {
	x, y := p.Transforms(&c)
	for _, t := range p.Y.Tick.Marker.Ticks(p.Y.Min, p.Y.Max) {
		c.StrokeLine2(thin(faint(ink, 0.2)), c.Min.X, y(t.Value), c.Max.X, y(t.Value))
	}
	for _, end := range b.PhaseEnds {
		if end < b.Seconds {
			c.StrokeLine2(thin(faint(ink, 0.6)), x(end), c.Min.Y, x(end), c.Max.Y)
		}
	}
	for _, m := range b.Marks {
		left, right := x(m.At), x(min(m.Until, b.Seconds))
		if m.Until == 0 {
			c.StrokeLine2(dashed(red), left, c.Min.Y, left, c.Max.Y)
		} else {
			c.FillPolygon(faint(red, 0.08), []vg.Point{{X: left, Y: c.Min.Y}, {X: right, Y: c.Min.Y}, {X: right, Y: c.Max.Y}, {X: left, Y: c.Max.Y}})
		}
	}
}

// nameMarks writes each mark's name beside it, on the highest line that has room.
func nameMarks(c draw.Canvas, p *gonum.Plot, marks []report.Mark) {
	style := lettering(10, red)
	x, _ := p.Transforms(&c)
	var taken []vg.Length // how far each line is
	for _, m := range slices.SortedStableFunc(slices.Values(marks), func(a, b report.Mark) int { return cmp.Compare(a.At, b.At) }) {
		left := min(x(m.At)+3, c.Max.X-room(style, m.What))
		line := slices.IndexFunc(taken, func(end vg.Length) bool { return end < left })
		if line < 0 {
			line, taken = len(taken), append(taken, 0)
		}
		taken[line] = left + room(style, m.What) + 3
		c.FillText(style, vg.Point{X: left, Y: c.Max.Y - 12*vg.Length(line+1)}, m.What)
	}
}
