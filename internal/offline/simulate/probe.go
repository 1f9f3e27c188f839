package simulate

import "math"

const (
	// probeMs is how long a probe times a member.
	probeMs = 5 * second
	// probeNoise is the log deviation of a probe's shortfall, and probeFailing the share of
	// connections that give it nothing. Both are assumed, and worse than stock clients on a test bench.
	probeNoise, probeFailing = 0.4, 0.1
)

// awaitProbe serves a probe once the member unchokes it. It is shorter than the steps in
// which other bytes flow, so it is timed by itself.
func (w *world) awaitProbe(l *link) {
	from, visitor := l.from, l.to
	if from.chokes != nil && from.chokes(from, visitor) || w.chance(probeFailing) {
		return
	}
	w.after(w.between(100, 10*second), func() {
		if l.closed || visitor.got > 0 || from.got < visitor.wants || w.over() {
			return
		}
		// It gets what the member's leechers leave of the line, and at least an equal share.
		line := max(from.upBytesPerMs, from.unthrottledBytesPerMs)
		spare := line
		for _, slot := range from.unchoked {
			spare -= float64(slot.lastBytes) / float64(w.stepMs)
		}
		line = max(spare, line/float64(1+len(from.unchoked)))
		bytesPerMs := min(hostBytesPerSec/second, line*math.Exp(-math.Abs(probeNoise*w.random.NormFloat64())))
		bytes := min(visitor.wants, (int64(probeMs*bytesPerMs)/blockBytes+1)*blockBytes)
		if from.junk {
			bytes = blockBytes
		}
		l.peerObservation.receive(bytes, true)
		l.peerObservation.UnchokedMs = int64(float64(bytes) / bytesPerMs)
		l.peerObservation.WantedMs = l.peerObservation.UnchokedMs
		visitor.got = visitor.wants
		from.run.real.uploaded += bytes
		from.run.real.toWitnesses += bytes
		w.movedBytes, w.witnessBytes = w.movedBytes+bytes, w.witnessBytes+bytes
	})
}

func (p *peer) probes() bool { return p.session != nil && p.session.probe }
