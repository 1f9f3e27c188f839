package replica

import (
	"math"
	"time"
)

// Commands of one size can differ a thousandfold in what they cost, and whatever is logged must be applied by every
// replica before anything else. So a leader also bounds its backlog by the time that its Machine will take over it.
const (
	// An announce behind bulkBacklogTimeMax is answered before it is sent again, which would void that answer and double the work.
	bulkBacklogTimeMax = resendAfter * 2 / 3
	// Other commands are refused behind backlogTimeMax.
	backlogTimeMax = 2 * requestTimeout
	// behindAfter is how long entries must wait for the Machine before its pace limits anything.
	behindAfter = 500 * time.Millisecond
	// paceSpan is the least work over which a pace is measured.
	paceSpan = 250 * time.Millisecond
)

// applyPace measures how fast a leader's Machine applies its proposals while it has any.
type applyPace struct {
	// behind says that the last proposal, answered at answeredAt, had waited long for the Machine and left others waiting.
	behind     bool
	answeredAt time.Duration
	// spans has the one under way first. The best of them counts, so that a single long command or stall is no pace.
	spans [3]struct {
		bytes int
		took  time.Duration
	}
}

// note takes a proposal that has been applied, and the backlog that it leaves.
func (p *applyPace) note(bytes, backlogBytes int, handedAt, now time.Duration) {
	if p.spans[0].took >= paceSpan {
		copy(p.spans[1:], p.spans[:])
		p.spans[0].bytes, p.spans[0].took = 0, 0
	}
	p.spans[0].bytes += bytes
	p.spans[0].took += now - max(handedAt, p.answeredAt)
	p.behind, p.answeredAt = now-handedAt >= behindAfter && backlogBytes > 0, now
}

// bytesIn returns how much the Machine applies in so long. There is no limit while it keeps up.
func (p *applyPace) bytesIn(limit time.Duration) int {
	if !p.behind || p.spans[2].took == 0 {
		return math.MaxInt
	}
	var most float64
	for _, span := range p.spans {
		most = max(most, float64(span.bytes)*float64(limit)/float64(max(span.took, paceSpan)))
	}
	return int(most)
}
