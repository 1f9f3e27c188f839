package plot

import (
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// ticksMax is about the most ticks that an axis gets.
const ticksMax = 5

// Axis chooses the scale for a range of data.
type Axis func(Range) Scale

// bytesLabel leaves out the decimal of a round amount.
func bytesLabel(n float64) string { return strings.Replace(model.FormatBytes(n), ".0 ", " ", 1) }

// BytesAxis starts at zero.
func BytesAxis(data Range) Scale {
	wanted := max(1, data.High/ticksMax)
	power := math.Pow(10, math.Floor(math.Log10(wanted)))
	step := 10 * power
	for _, factor := range []float64{5, 2, 1} {
		if factor*power >= wanted {
			step = factor * power
		}
	}
	scale := Scale{Range: Range{0, step * max(1, math.Ceil(data.High/step))}}
	for at := 0.0; at <= scale.High; at += step {
		scale.ticks = append(scale.ticks, Tick{At: at, Label: bytesLabel(at)})
	}
	return scale
}

// PercentAxis runs from 0 to 100.
func PercentAxis(Range) Scale {
	scale := Scale{Range: Range{0, 100}}
	for at := 0; at <= 100; at += 100 / ticksMax {
		scale.ticks = append(scale.ticks, Tick{At: float64(at), Label: strconv.Itoa(at) + "%"})
	}
	return scale
}

// LogBytesAxis is for positive amounts of very different sizes.
func LogBytesAxis(data Range) Scale { return logarithmic(data, bytesLabel) }

// RatioAxis is for positive multiples of a baseline, which it always shows.
func RatioAxis(data Range) Scale {
	return logarithmic(data.with(1), func(ratio float64) string {
		if ratio == 1 {
			return "baseline"
		}
		return strconv.FormatFloat(ratio, 'g', 7, 64) + "×"
	})
}

func logarithmic(data Range, label func(float64) string) Scale {
	const margin = 0.01 // keeps a value that is an exact power off the edge
	low, high := math.Floor(math.Log10(data.Low)-margin), math.Ceil(math.Log10(data.High)+margin)
	stride := math.Ceil((high - low) / ticksMax)
	scale := Scale{Range: Range{math.Pow(10, low), math.Pow(10, high)}, logarithmic: true}
	for power := math.Ceil(low/stride) * stride; power <= high; power += stride {
		at := math.Pow(10, power)
		scale.ticks = append(scale.ticks, Tick{At: at, Label: label(at), Strong: power == 0})
	}
	return scale
}

// TimeAxis is for Unix milliseconds, and labels them in UTC.
func TimeAxis(data Range) Scale {
	const day = 24 * time.Hour
	scale := Scale{Range: Range{data.Low, max(data.High, data.Low+1000)}}
	wanted := time.Duration((scale.High-scale.Low)/ticksMax) * time.Millisecond
	step, layout := wanted.Truncate(day)+day, "2 Jan"
	for _, round := range []struct {
		step   time.Duration
		layout string
	}{
		{time.Second, time.TimeOnly}, {5 * time.Second, time.TimeOnly}, {15 * time.Second, time.TimeOnly}, {30 * time.Second, time.TimeOnly},
		{time.Minute, "15:04"}, {5 * time.Minute, "15:04"}, {15 * time.Minute, "15:04"}, {time.Hour, "15:04"},
		{3 * time.Hour, "2 Jan 15:04"}, {6 * time.Hour, "2 Jan 15:04"}, {12 * time.Hour, "2 Jan 15:04"},
	} {
		if round.step >= wanted {
			step, layout = round.step, round.layout
			break
		}
	}
	stepMs := float64(step.Milliseconds())
	for at := math.Ceil(scale.Low/stepMs) * stepMs; at <= scale.High; at += stepMs {
		scale.ticks = append(scale.ticks, Tick{At: at, Label: time.UnixMilli(int64(at)).UTC().Format(layout)})
	}
	return scale
}
