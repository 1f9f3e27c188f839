// Package plot lays out small charts, for a template to draw as SVG.
package plot

import (
	"fmt"
	"math"
	"strings"
)

// The drawing's size, and the frame within it that holds the data.
const (
	width, height            = 640, 250
	left, right, top, bottom = 68, 596, 12, 222
)

// Shape is how a series is drawn.
type Shape string

// The shapes.
const (
	Area Shape = "area"
	Line Shape = "line"
	Dots Shape = "dots"
)

// Point is one datum. Only dots have a Label and a Link.
type Point struct {
	X, Y        float64
	Label, Link string
}

// Series is data with one name and colour.
type Series struct {
	Name, Class string
	Shape       Shape
	Points      []Point
}

// Add appends a point.
func (s *Series) Add(x, y int64) { s.Points = append(s.Points, Point{X: float64(x), Y: float64(y)}) }

// Outline returns the points as SVG lists them.
func (s *Series) Outline() string {
	var text strings.Builder
	for _, p := range s.Points {
		fmt.Fprintf(&text, "%g,%g ", p.X, p.Y)
	}
	if s.Shape == Area && len(s.Points) > 0 {
		fmt.Fprintf(&text, "%g,%d %g,%d", s.Points[len(s.Points)-1].X, bottom, s.Points[0].X, bottom)
	}
	return text.String()
}

// Chart is laid out in the drawing's coordinates.
type Chart struct {
	Title                      string
	Width, Height, Left, Right int
	XTicks, YTicks             []Tick
	Series                     []Series
}

// New lays out a chart, moving the series' points to the drawing's coordinates.
// It returns nil if there are too few points to be worth one.
func New(title string, x, y Axis, series ...Series) *Chart {
	xs, ys, enough := emptyRange(), emptyRange(), false
	for _, s := range series {
		enough = enough || len(s.Points) > 1 || (len(s.Points) == 1 && s.Shape == Dots)
		for _, p := range s.Points {
			xs, ys = xs.with(p.X), ys.with(p.Y)
		}
	}
	if !enough {
		return nil
	}
	across, up := x(xs), y(ys)
	for _, s := range series {
		for i := range s.Points {
			s.Points[i].X, s.Points[i].Y = across.project(s.Points[i].X, left, right), up.project(s.Points[i].Y, bottom, top)
		}
	}
	return &Chart{
		Title: title, Width: width, Height: height, Left: left, Right: right, Series: series,
		XTicks: across.projectTicks(left, right), YTicks: up.projectTicks(bottom, top),
	}
}

// Range is the values from Low to High.
type Range struct{ Low, High float64 }

func emptyRange() Range { return Range{math.Inf(1), math.Inf(-1)} }

func (r Range) with(value float64) Range { return Range{min(r.Low, value), max(r.High, value)} }

// Tick is a labelled mark on an axis.
type Tick struct {
	At     float64
	Label  string
	Strong bool
}

// Scale maps values to an axis.
type Scale struct {
	Range
	logarithmic bool
	ticks       []Tick
}

func (s Scale) project(value, from, to float64) float64 {
	share := (value - s.Low) / (s.High - s.Low)
	if s.logarithmic {
		share = math.Log(value/s.Low) / math.Log(s.High/s.Low)
	}
	return math.Round(10*(from+share*(to-from))) / 10
}

func (s Scale) projectTicks(from, to float64) []Tick {
	for i := range s.ticks {
		s.ticks[i].At = s.project(s.ticks[i].At, from, to)
	}
	return s.ticks
}
