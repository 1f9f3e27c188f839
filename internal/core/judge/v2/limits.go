package v2

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	// uplinkBytesPerSecMax is chosen: 25 Gbit/s without a pause, over all torrents.
	uplinkBytesPerSecMax = 25e9 / 8
	// burstBytes is chosen so that the limit leaves a cluster with windows of seconds alone.
	burstBytes = 256 << 30
	// speedWindows is derived: shards deliver at most two windows apart unless one is down.
	speedWindows = 3
)

// speed is the member's upload over all its torrents, which no one swarm can see.
type speed struct {
	// windows holds the latest ones in which it claimed upload, newest first.
	windows [speedWindows]windowUpload
	// provenLogRate is the log of its best proven rate. It sinks a little with each lower one.
	provenLogRate exact.Fixed
}

// windowUpload sums the claims that were judged in one window.
type windowUpload struct{ startMs, bytesPerSec int64 }

func (s *speed) Code(c *codec.Coder) {
	var previousMs int64
	for i := range s.windows {
		w := &s.windows[i]
		// Starts lie close together, so each is coded against the one before.
		earlierMs := previousMs - w.startMs
		codec.Int(c, &earlierMs)
		if c.Decoding() {
			w.startMs = previousMs - earlierMs
		}
		codec.Int(c, &w.bytesPerSec)
		previousMs = w.startMs
	}
	codec.Int(c, &s.provenLogRate)
}

// spanSecOf returns how long one window's claims can span. One claim can span more than that.
func spanSecOf(policy *model.Policy) float64 {
	return float64(max(1, policy.WindowMs+policy.IntervalMs)) / 1000
}

// speedLimit returns the most bytes a second over such a span.
func speedLimit(spanSec float64) float64 { return uplinkBytesPerSecMax + burstBytes/spanSec }

// limit adds a finding, and withdraws all backing, now and later, of a claim that takes the member's
// total beyond any real line. That claim is not added, so it costs the others nothing.
func (s *speed) limit(f *evidence.Finding, g *grant, policy *model.Policy) {
	if g.claimed > 0 {
		spanSec := spanSecOf(policy)
		rate := exact.Amount(min(exact.Exp(f.LogRate.Float()), float64(g.claimed)/spanSec))
		w := s.window(f.WindowStartMs, policy)
		total := model.Add(w.bytesPerSec, rate)
		if float64(total) > speedLimit(spanSec) {
			g.backed, g.overSpeed = 0, g.claimed
			return
		}
		w.bytesPerSec = total
	}
	if f.ProvenLogRate > 0 {
		s.provenLogRate = max(f.ProvenLogRate, s.provenLogRate-1)
	}
}

// window returns the sum for a window. One older than all that are kept starts from nothing. From feature
// level 5 it takes the place of the oldest, so that the claims of a shard's backlog add up.
func (s *speed) window(startMs int64, policy *model.Policy) *windowUpload {
	for i := range s.windows {
		if startMs > s.windows[i].startMs {
			copy(s.windows[i+1:], s.windows[i:])
			s.windows[i] = windowUpload{startMs: startMs}
		}
		if startMs == s.windows[i].startMs {
			return &s.windows[i]
		}
	}
	if !policy.Follows(model.OrderedFindings) {
		return &windowUpload{}
	}
	s.windows[speedWindows-1] = windowUpload{startMs: startMs}
	return &s.windows[speedWindows-1]
}

// fill rounds the rates, so that priors compress well.
func (s *speed) fill(prior *evidence.Prior) {
	prior.ProvenLogRate = s.provenLogRate &^ (exact.One/4 - 1)
	// The newest window's findings may not all have arrived.
	total := max(1, s.windows[0].bytesPerSec, s.windows[1].bytesPerSec)
	prior.TotalLogRate = exact.Fix(exact.Log(float64(total))) &^ (exact.One/2 - 1)
}
