package directory

import "github.com/lanternhold/lanternhold/internal/core/model"

// The announce interval also says when a window's counterparties have all been heard, and when a
// silent peer has lapsed. A longer one can hold for both at once. A shorter one is first only told
// to clients, and holds for the rest once every client has had two turns to hear it.

func shorteningMs(p *model.Policy) int64 { return 2 * p.DueAfterMs() }

func (s *state) setInterval(intervalMs, nowMs int64) {
	switch p := &s.policy; {
	case intervalMs == p.AnnounceIntervalMs():
	case intervalMs >= p.IntervalMs:
		p.IntervalMs, p.ShorterIntervalMs, s.settings.intervalFallsAtMs = intervalMs, 0, 0
	default:
		p.ShorterIntervalMs, s.settings.intervalFallsAtMs = intervalMs, nowMs+shorteningMs(p)
	}
}

func (s *state) finishShortening(nowMs int64) {
	if p := &s.policy; expired(s.settings.intervalFallsAtMs, nowMs) {
		p.IntervalMs, p.ShorterIntervalMs, s.settings.intervalFallsAtMs = p.ShorterIntervalMs, 0, 0
		p.Revision++
	}
}
