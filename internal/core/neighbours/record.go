package neighbours

import (
	"math"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// The life of a graph, in announce intervals. All are chosen.
const (
	// Downloads are summed in buckets as long as the short interval. The storm has peaked
	// once a bucket has under one part in quietOneIn of the largest.
	bucketsPerInterval, quietOneIn = 6, 10
	// busyIntervalsMax ends a storm that has no peak, since credit waits for its end.
	busyIntervalsMax = 24
	// auditIntervals is how long after the peak its members are audited in bulk.
	auditIntervals = 8
)

// traffic finds the time at which a storm's downloads have died down.
type traffic struct {
	bucket           int64 // the number of the one being filled
	bytes, peakBytes int64
	// quietMs is when the latest run of calm buckets began, or zero.
	quietMs int64
}

func (t *traffic) Code(c *codec.Coder) {
	for _, n := range [...]*int64{&t.bucket, &t.bytes, &t.peakBytes, &t.quietMs} {
		codec.Int(c, n)
	}
}

// advance leaves the time of the calm alone once the record has been delivered.
func (g *Graph) advance(atMs uint32) {
	if !g.delivered {
		g.traffic.advance(atMs, g.intervalMs)
	}
}

func (t *traffic) advance(atMs uint32, intervalMs int64) {
	bucketMs, lastMs := intervalMs/bucketsPerInterval, busyIntervalsMax*intervalMs
	for ; t.bucket < min(int64(atMs), lastMs)/bucketMs; t.bucket, t.bytes = t.bucket+1, 0 {
		t.peakBytes = max(t.peakBytes, t.bytes)
		if t.bytes >= t.peakBytes/quietOneIn {
			t.quietMs = 0
		} else if t.quietMs == 0 {
			t.quietMs = (t.bucket + 1) * bucketMs
		}
	}
	if t.quietMs == 0 && int64(atMs) >= lastMs {
		t.quietMs = lastMs
	}
}

// ShortIntervalMs is the interval for members who are busy in a storm.
func ShortIntervalMs(intervalMs int64) int64 { return intervalMs / bucketsPerInterval }

// update counts at most two copies of one member's downloads, as the scorer does.
func (g *Graph) update(self uint32, a *Announce, atMs uint32) {
	n, left, lacks := g.nodes.edit(self), g.wants(a), min(a.Left, g.size)
	fell := min(max(0, n.lacks-lacks), model.Add(g.size, g.size)-n.downloaded)
	ended := a.Stopped != n.stopped || n.left > 0 && left == 0
	if n.left > 0 || left > 0 {
		n.leechedMs = atMs
	}
	n.changed = n.changed || ended || a.Uploaded > 0 || lacks != n.lacks
	n.uploaded, n.downloaded = model.Add(n.uploaded, a.Uploaded), n.downloaded+fell
	n.charged = model.Add(n.charged, a.Charged)
	n.left, n.lacks, n.stopped, n.heardMs = left, lacks, a.Stopped, atMs
	g.reseat(self)
	g.traffic.bytes = model.Add(g.traffic.bytes, fell)

	// Samples grow further apart, which bounds their number however often a member announces.
	const perInterval, promptSamples = 16, 8 // chosen
	gapMs := g.intervalMs / perInterval * (1 + int64(n.samples)/promptSamples)
	if n.changed && (ended && n.samples < 4*promptSamples || int64(atMs-n.sampledMs) >= gapMs) {
		g.sample(self, atMs)
	}
}

func (g *Graph) sample(self, atMs uint32) {
	if g.delivered {
		return
	}
	n := g.nodes.edit(self)
	parts := func(bytes int64) uint32 {
		return uint32(min(model.Scale(bytes, evidence.WholeCopy, g.size), math.MaxUint32))
	}
	g.progress.add(evidence.Progress{
		Member: self, AfterMs: atMs, Uploaded: parts(n.uploaded), Downloaded: parts(n.downloaded),
		Left: uint16(evidence.WholeCopy - parts(g.size-n.left)), Stopped: n.stopped,
	})
	n.sampledMs, n.changed = atMs, false
	n.samples++
}

// Deliver returns what goes into the inputs of a window that is being sealed: the record if the
// window ends an interval after the traffic died down, a pending one before that, and otherwise nil.
// The record's long lists come apart.
func (g *Graph) Deliver(window model.Period, nowMs int64) (record *evidence.Storm, pages evidence.StormPages) {
	g.advance(g.sinceStart(nowMs))
	switch {
	case g.delivered || window.ToMs < g.record.StartMs:
		return nil, pages
	case g.traffic.quietMs == 0 || window.ToMs < g.record.StartMs+g.traffic.quietMs+g.intervalMs:
		return g.Pending(), pages
	}
	record, pages = new(g.record), g.pages()
	g.delivered, g.progress.pages, g.progress.len = true, nil, 0
	return record, pages
}

// Pending returns what tells a window that the record is still to come, or nil if it is not.
func (g *Graph) Pending() *evidence.Storm {
	if g.delivered {
		return nil
	}
	return &evidence.Storm{StartMs: g.record.StartMs, Toured: g.record.Toured}
}

func (g *Graph) pages() evidence.StormPages {
	return evidence.StormPages{Pairs: g.pairs.view(), Progress: g.progress.view()}
}

// Over reports whether the swarm can go back to plain lists. A storm that no window
// asked about, because nothing was claimed, ends too.
func (g *Graph) Over(nowMs int64) bool {
	ageMs := nowMs - g.record.StartMs
	return g.delivered && ageMs >= g.traffic.quietMs+auditIntervals*g.intervalMs || ageMs >= 2*busyIntervalsMax*g.intervalMs
}
