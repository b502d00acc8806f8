package report

import (
	"fmt"
	"html"
	"math"
	"strings"
	"time"
)

// A Plot shows a few series over the time of a run.
type Plot struct {
	Title   string
	Percent bool // the values are shares
	Series  []Series
}

// A Series is one line. Values[i] is at time i*Step. NaN leaves a gap, and an
// infinite value is drawn at the top edge.
type Series struct {
	Name   string
	Step   time.Duration
	Values []float64
	Dashed bool // for a prediction or a target
}

// A Mark shades the time of a fault or other event.
type Mark struct {
	From, Until time.Duration
	Label       string
}

// The plot's size and margins, in pixels.
const (
	width, height            = 900.0, 300.0
	left, right, top, bottom = 56.0, 16.0, 52.0, 28.0
	maxLabels                = 24 // beyond this, marks are named only on hovering
)

// colours can be told apart by most colour-blind readers.
var colours = []string{"#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#444444"}

// canvas maps times and values to pixels.
type canvas struct {
	strings.Builder
	span    time.Duration
	ceiling float64
}

func (c *canvas) x(t time.Duration) float64 {
	return left + (width-left-right)*min(max(float64(t)/float64(c.span), 0), 1)
}

func (c *canvas) y(v float64) float64 {
	return height - bottom - (height-top-bottom)*min(max(v/c.ceiling, 0), 1)
}

func (c *canvas) text(x, y float64, anchor, colour, s string) {
	fmt.Fprintf(c, `<text x="%.1f" y="%.1f" text-anchor="%s" fill="%s">%s</text>`, x, y, anchor, colour, html.EscapeString(s))
}

// SVG draws the plot as an image that can stand alone.
func (p Plot) SVG(marks []Mark) string {
	c := &canvas{span: time.Second}
	for _, s := range p.Series {
		c.span = max(c.span, s.Step*time.Duration(len(s.Values)-1))
		for _, v := range s.Values {
			if finite(v) {
				c.ceiling = max(c.ceiling, v)
			}
		}
	}
	fmt.Fprintf(c, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %v %v" font-family="sans-serif" font-size="12" role="img">`, width, height)
	fmt.Fprintf(c, `<rect width="100%%" height="100%%" fill="#fff"/><text x="%v" y="18" font-size="15" font-weight="bold">%s</text>`,
		left, html.EscapeString(p.Title))
	c.axes(p.Percent)
	for i, m := range marks {
		c.mark(m, i, len(marks) <= maxLabels)
	}
	legend := left
	for i, s := range p.Series {
		colour := colours[i%len(colours)]
		c.line(s, colour)
		c.text(legend, 38, "start", colour, "— "+s.Name)
		legend += 6.5*float64(len(s.Name)) + 34
	}
	return c.String() + "</svg>\n"
}

// axes rounds the ceiling up to a grid line, and draws the grid.
func (c *canvas) axes(percent bool) {
	step := roundStep(c.ceiling)
	lines := max(1, math.Ceil(c.ceiling/step))
	c.ceiling = lines * step
	for i := 0.0; i <= lines; i++ {
		v := i * step
		label := fmt.Sprintf("%.6g", v)
		if percent {
			label = fmt.Sprintf("%.4g%%", 100*v)
		}
		fmt.Fprintf(c, `<path d="M%v %.1fH%v" stroke="#ddd"/>`, left, c.y(v), width-right)
		c.text(left-6, c.y(v)+4, "end", "#555", label)
	}
	unit, name := time.Second, "s"
	switch {
	case c.span > 72*time.Hour:
		unit, name = 24*time.Hour, "d"
	case c.span > 3*time.Hour:
		unit, name = time.Hour, "h"
	}
	span := float64(c.span) / float64(unit)
	for t := 0.0; t <= span; t += roundStep(span / 2) {
		c.text(c.x(time.Duration(t*float64(unit))), height-10, "middle", "#555", fmt.Sprintf("%.6g%s", t, name))
	}
}

// roundStep is 1, 2 or 5 times a power of ten, and fits in span about five times.
func roundStep(span float64) float64 {
	if span < 1e-9 {
		return 1
	}
	power := math.Pow(10, math.Floor(math.Log10(span/5)))
	for _, m := range []float64{1, 2, 5} {
		if m*power*5 >= span {
			return m * power
		}
	}
	return 10 * power
}

func (c *canvas) mark(m Mark, i int, labelled bool) {
	x := c.x(m.From)
	fmt.Fprintf(c, `<rect x="%.1f" y="%v" width="%.1f" height="%v" fill="#c33" opacity="0.1"><title>%s</title></rect>`,
		x, top, max(2, c.x(m.Until)-x), height-top-bottom, html.EscapeString(m.Label))
	if labelled {
		anchor := "start"
		if x > 0.85*width {
			anchor = "end"
		}
		c.text(x, top+12+13*float64(i%6), anchor, "#a55", m.Label)
	}
}

func (c *canvas) line(s Series, colour string) {
	dashes := "none"
	if s.Dashed {
		dashes = "6 5"
	}
	fmt.Fprintf(c, `<path fill="none" stroke="%s" stroke-width="1.8" stroke-linecap="round" stroke-dasharray="%s" d="`, colour, dashes)
	gap := true
	for i, v := range s.Values {
		x := c.x(s.Step * time.Duration(i))
		switch {
		case math.IsNaN(v):
		case gap:
			fmt.Fprintf(c, "M%.1f %.1fh0", x, c.y(v))
		default:
			fmt.Fprintf(c, "L%.1f %.1f", x, c.y(v))
		}
		gap = math.IsNaN(v)
	}
	c.WriteString(`"/>`)
}
