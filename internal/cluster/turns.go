package cluster

import (
	"math"
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/replica"
)

const (
	// publishEvery is how often a busy node refreshes what Leads and Ready say.
	publishEvery = 10 * time.Millisecond
	// guestTurnsMax bounds the turns in a row of a goroutine that has a link, a log or a machine to get back to.
	guestTurnsMax = 2
)

// driver is what the Host's holders keep from one turn to the next.
type driver struct {
	taken                batch
	timer                *time.Timer
	timerAt, publishedAt time.Duration
}

// loop runs the turns that no other goroutine does: for the Host's timer, for requests, and when mail keeps coming.
func (e *engine) loop() {
	e.runTurns(math.MaxInt)
	for stopped := false; !stopped; {
		select {
		case <-e.inbox.wake:
		case <-e.driver.timer.C:
		case <-e.ctx.Done():
			stopped = true
		}
		if e.inbox.hold() {
			e.runTurns(math.MaxInt)
		}
	}
}

// runTurns is called by the Host's holder. One that finds the engine stopped keeps the Host for good.
func (e *engine) runTurns(turnsMax int) {
	d := &e.driver
	for turns := 1; ; turns++ {
		// A failure stops the engine before anything that depends on the failed
		// write is posted, so the check must come after the take.
		d.taken = e.inbox.take(d.taken)
		if e.ctx.Err() != nil {
			e.failRequests(d.taken.requests)
			return
		}
		// The loop may have ended meanwhile, and then nobody else would fail the requests.
		if !e.inbox.rest(e.turn().Gathering, func() bool { return turns < turnsMax || e.ctx.Err() != nil }) {
			return
		}
	}
}

func (e *engine) turn() replica.Wake {
	d, now := &e.driver, e.now()
	e.host.Begin(now)
	for _, event := range d.taken.events {
		event()
	}
	start := 0
	for _, r := range d.taken.requests {
		e.host.SubmitBy(r.group, r.kind, d.taken.bodies[start:r.end], r.expiresAt, r.done)
		start = r.end
	}
	wake := e.host.Flush()
	e.mesh.Flush()
	ended := time.Since(e.started)
	e.node.metrics.turnSeconds.Observe((ended - now.Elapsed).Seconds())
	if wake.At != d.timerAt || d.timerAt <= now.Elapsed {
		d.timerAt = wake.At
		d.timer.Reset(wake.At - ended)
	}
	if now.Elapsed-d.publishedAt >= publishEvery {
		d.publishedAt = now.Elapsed
		e.publish()
		e.node.clock.Store(&clockReading{e.started.Add(now.Elapsed), e.host.NowMs()})
	}
	return wake
}

func (e *engine) failRequests(taken []request) {
	e.driver.timer.Stop()
	e.publish()
	for _, r := range slices.Concat(taken, e.inbox.close()) {
		r.done(nil, errStopped)
	}
	e.host.Stop()
}
