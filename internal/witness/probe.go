package witness

import (
	"context"
	"sync"
	"time"

	"github.com/lanternhold/lanternhold/internal/witness/wire"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	// probeConnections is how many connections a probe tries to make to each endpoint.
	// Most clients take only one from each address.
	probeConnections = 4
	// probeTime is how long after its first block a probe stops asking.
	probeTime = 5 * time.Second
	// probeDrain is how long it then waits for what the member has already counted as sent.
	// Measured: on a line of 1 Mbit/s, 10 s left up to 270 kB of that unread.
	probeDrain = 30 * time.Second
)

// probe makes a session a measurement of its member's uplink. The session then asks for all
// that the member will queue, until it has its take or probeTime has passed.
//
// In its reports, unchoked_ms is the time from the first block to the last, so that
// the sum of received over the sum of that is the member's rate.
//
// The methods of a nil *probe do nothing.
type probe struct {
	timeUp chan struct{}

	mu              sync.Mutex
	firstAt, lastAt time.Time
	reportedMs      int64
}

func newProbe() *probe { return &probe{timeUp: make(chan struct{})} }

// pay takes the whole take from the machine's budget beforehand. Pacing the
// requests would measure the budget, and not the member.
func (p *probe) pay(ctx context.Context, budget wire.Budget, takeBytes int64, timeout time.Duration) {
	if p == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if budget.Prepay(ctx, takeBytes) != nil {
		<-ctx.Done() // the session's time is then up, and it takes nothing
	}
}

// over is closed when the probe's time is up.
func (p *probe) over() <-chan struct{} {
	if p == nil {
		return nil
	}
	return p.timeUp
}

func (p *probe) noteBlock() {
	if p == nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lastAt = time.Now()
	if p.firstAt.IsZero() {
		p.firstAt = p.lastAt
		time.AfterFunc(probeTime, func() { close(p.timeUp) })
	}
}

// time gives a report the part of the timed span that no earlier one has.
func (p *probe) time(report *model.WitnessReport) {
	if p == nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for i := range report.Peers {
		report.Peers[i].UnchokedMs = min(p.lastAt.Sub(p.firstAt).Milliseconds()-p.reportedMs, report.LengthMs())
	}
}

func (p *probe) reported(report *model.WitnessReport) {
	if p != nil && len(report.Peers) > 0 {
		p.reportedMs += report.Peers[0].UnchokedMs
	}
}
