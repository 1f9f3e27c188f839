package backtest

import (
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// grid fixes when time moves in the shards, so that a result does not depend on
// how often Advance is called.
type grid struct {
	// tickEveryMs is short enough to be no outage.
	tickEveryMs int64
	// roundEveryMs, a multiple of it, is how often the pipeline runs.
	roundEveryMs int64
}

func gridOf(policy *model.Policy) grid {
	roundMs := max(min(policy.WindowMs, policy.IntervalMs)/30, 250)
	tickMs := min(roundMs, torrent.OutageGapMs-1000)
	return grid{tickEveryMs: tickMs, roundEveryMs: roundMs - roundMs%tickMs}
}

var servedTick = torrent.Tick.Encode(&torrent.TickRequest{Served: true})

// Advance moves time on, and finalizes what falls due on the way.
func (e *Engine) Advance(toMs int64) error {
	if err := e.sync(); err != nil {
		return err
	}
	for e.tickedMs+e.tickEveryMs <= toMs {
		next := e.tickedMs - e.tickedMs%e.tickEveryMs + e.tickEveryMs
		if idle := !e.open && e.host.nowMs == e.roundMs; idle && (e.roundMs == 0 || toMs-next > model.DayMs) {
			next = max(next, toMs-toMs%e.roundEveryMs)
		}
		if next%e.roundEveryMs == 0 {
			if err := e.round(next, true); err != nil {
				return err
			}
			continue
		}
		e.host.nowMs, e.tickedMs = next, next
		for _, shard := range e.host.groups[fsm.KindTorrent] {
			shard.enqueue(next, servedTick)
		}
	}
	e.host.nowMs = max(e.host.nowMs, toMs)
	return nil
}

// drain lets every deadline pass. Nothing more will arrive, so it takes ever longer steps.
func (e *Engine) drain() error {
	err := e.sync()
	for more, endMs := true, e.host.nowMs; more && err == nil; more = e.open {
		err = e.round(e.host.nowMs+max(e.options.WindowMs, (e.host.nowMs-endMs)/4), true)
	}
	return err
}
