package plot

import (
	"math"
	"testing"
)

func TestAnyDataStaysInsideTheFrame(t *testing.T) {
	axes := map[string][2]Axis{"over time": {TimeAxis, BytesAxis}, "logarithmic": {LogBytesAxis, RatioAxis}}
	for name, axis := range axes {
		for _, points := range [][]Point{
			{{X: 1, Y: 1}, {X: 1, Y: 1}}, {{X: 1000, Y: 1e-9}, {X: 1.8e12, Y: math.MaxInt64}}, {{X: 1.8e12, Y: 7}, {X: 1.8e12 + 9e7, Y: 9}},
		} {
			chart := New(name, axis[0], axis[1], Series{Shape: Line, Points: append([]Point(nil), points...)})
			for _, p := range chart.Series[0].Points {
				if inside := p.X >= left && p.X <= right && p.Y >= top && p.Y <= bottom; !inside {
					t.Errorf("%s of %v has a point at %v", name, points, p)
				}
			}
			if x, y := len(chart.XTicks), len(chart.YTicks); min(x, y) == 0 || max(x, y) > ticksMax+1 {
				t.Errorf("%s of %v has %d and %d ticks", name, points, x, y)
			}
		}
	}
}
