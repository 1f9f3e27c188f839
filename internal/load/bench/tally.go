package bench

import (
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// latencyTarget is the p99 at or under which a rate counts.
const latencyTarget = 50 * time.Millisecond

const silenceStep = 10 * time.Millisecond

// Latency summarizes the times of some requests, in milliseconds.
type Latency struct {
	Count int64   `json:"count"`
	P50   float64 `json:"p50_ms"`
	P99   float64 `json:"p99_ms"`
	P999  float64 `json:"p999_ms"`
	Max   float64 `json:"max_ms"`
}

// timings is a histogram of microseconds, up to replyTimeout.
type timings struct{ *hdrhistogram.Histogram }

func newTimings() timings { return timings{hdrhistogram.New(1, replyTimeout.Microseconds(), 3)} }

func (t timings) add(d time.Duration) {
	_ = t.RecordValue(min(max(d, 0), replyTimeout).Microseconds()) // clamped to its range
}

func (t timings) summary() Latency {
	ms := func(percentile float64) float64 { return float64(t.ValueAtPercentile(percentile)) / 1000 }
	return Latency{Count: t.TotalCount(), P50: ms(50), P99: ms(99), P999: ms(99.9), Max: ms(100)}
}

// Traffic is what happened to one class of announces.
type Traffic struct {
	// Latency runs from the scheduled send. An announce that is never acknowledged
	// counts as 12 s.
	Latency
	Acknowledged int64 `json:"acknowledged"`
	TriedAgain   int64 `json:"tried_again"`
	Rejected     int64 `json:"rejected"`
	Lost         int64 `json:"lost"`
	// AckLatency and RefusalLatency time the acknowledgements and the 503s alone.
	AckLatency     Latency `json:"ack_latency"`
	RefusalLatency Latency `json:"refusal_latency"`
	// ApartFromKill is Latency without the 2 s at the kill, in a run that had one.
	ApartFromKill *Latency `json:"apart_from_kill,omitempty"`
	// SilenceMs is the longest stretch of the run with no acknowledgement, to 10 ms.
	SilenceMs int64 `json:"silence_ms"`
	// SlowSeconds lists the seconds of the run whose own p99 missed the target.
	SlowSeconds []int `json:"slow_seconds"`
	// Seconds counts the announces by the second of their scheduled send.
	Seconds []Second `json:"seconds"`
	// Histogram is the whole of Latency in HdrHistogram's log format, for Merge.
	Histogram string `json:"histogram"`
}

// Second counts the announces of one second. Slow ones missed the target, and include the Failed.
type Second struct {
	Sent   int64 `json:"sent"`
	Slow   int64 `json:"slow"`
	Failed int64 `json:"failed"`
}

// Add counts in another's announces.
func (s *Second) Add(other Second) {
	s.Sent, s.Slow, s.Failed = s.Sent+other.Sent, s.Slow+other.Slow, s.Failed+other.Failed
}

// Missed reports whether their p99 missed the target.
func (s Second) Missed() bool { return s.Slow*100 > s.Sent }

// class counts one class of announces.
type class struct {
	answers             [answerKinds]int64
	all, acks, refusals timings
	apartFromKill       timings // empty in a run without one
	seconds             []Second
	heard               []bool // whether each silenceStep of the run had an acknowledgement
}

// tally is one worker's record of a run.
type tally struct {
	start        time.Time
	length       time.Duration
	killAt       time.Time // zero for none
	usual, storm class
	behind       timings // how late each announce was sent
	redirected   int64
}

func newTally(start, killAt time.Time, length time.Duration) *tally {
	t := &tally{start: start, killAt: killAt, length: length, behind: newTimings()}
	for _, c := range []*class{&t.usual, &t.storm} {
		c.all, c.acks, c.refusals, c.apartFromKill = newTimings(), newTimings(), newTimings(), newTimings()
		c.heard = make([]bool, length/silenceStep)
		c.seconds = make([]Second, length/time.Second+1)
	}
	return t
}

func (t *tally) record(storm bool, scheduled time.Time, result answer) {
	c := &t.usual
	if storm {
		c = &t.storm
	}
	c.answers[result]++
	took := time.Since(scheduled)
	if result == triedAgain {
		c.refusals.add(took)
	}
	if result == acknowledged {
		c.acks.add(took)
		if step := int(time.Since(t.start) / silenceStep); step >= 0 && step < len(c.heard) {
			c.heard[step] = true
		}
	} else {
		took = replyTimeout
	}
	c.all.add(took)
	if !t.killAt.IsZero() && !duringFailover(scheduled, t.killAt) {
		c.apartFromKill.add(took)
	}
	second := &c.seconds[scheduled.Sub(t.start)/time.Second]
	second.Sent++
	if took > latencyTarget {
		second.Slow++
	}
	if result != acknowledged {
		second.Failed++
	}
}

func (c *class) merge(other *class) {
	for result, count := range other.answers {
		c.answers[result] += count
	}
	c.all.Merge(other.all.Histogram)
	c.apartFromKill.Merge(other.apartFromKill.Histogram)
	c.acks.Merge(other.acks.Histogram)
	c.refusals.Merge(other.refusals.Histogram)
	for step, heard := range other.heard {
		c.heard[step] = c.heard[step] || heard
	}
	for second := range c.seconds {
		c.seconds[second].Add(other.seconds[second])
	}
}

func (c *class) summary() Traffic {
	t := Traffic{
		Latency: c.all.summary(), AckLatency: c.acks.summary(), RefusalLatency: c.refusals.summary(),
		Acknowledged: c.answers[acknowledged], TriedAgain: c.answers[triedAgain], Rejected: c.answers[rejected], Lost: c.answers[lost],
	}
	encoded, _ := c.all.Encode(hdrhistogram.V2CompressedEncodingCookieBase) // it fails only for another format
	t.Histogram = string(encoded)
	if c.apartFromKill.TotalCount() > 0 {
		t.ApartFromKill = new(c.apartFromKill.summary())
	}
	var silence time.Duration
	for _, heard := range c.heard {
		silence += silenceStep
		if heard {
			silence = 0
		}
		t.SilenceMs = max(t.SilenceMs, silence.Milliseconds())
	}
	t.Seconds = c.seconds
	for second, counts := range c.seconds {
		if counts.Missed() {
			t.SlowSeconds = append(t.SlowSeconds, second)
		}
	}
	return t
}
