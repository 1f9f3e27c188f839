package backtest

import (
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/trace"
)

// A silence is an outage when it is this many times the longest of late, after
// at least this many lines. Independent announces essentially never leave one.
const (
	silenceFactor   = 20
	silenceLinesMin = 100
)

// silences finds the outages of a tracker whose log does not mention them. It
// compares each gap with those of the last one to two announce intervals, so
// traffic that always comes in bursts shows none.
type silences struct {
	intervalMs        int64
	lastMs, sinceMs   int64
	current, previous spell
}

type spell struct{ lines, longestGapMs int64 }

// feedOutageBefore tells the engine of the outage that a line ends, unless the line
// does so itself. Declarations are no traffic, and Feed refuses a line out of order.
func (s *silences) feedOutageBefore(line *trace.Line, e *Engine) error {
	if declares(line) || line.AtMs < max(1, e.NowMs()) {
		return nil
	}
	fromMs, found := s.outageBefore(line.AtMs)
	if !found || line.Type == trace.TypeOutage {
		return nil
	}
	return e.Feed(&trace.Line{Type: trace.TypeOutage, AtMs: line.AtMs, Outage: model.Period{FromMs: fromMs, ToMs: line.AtMs}})
}

// outageBefore takes the next line's time, and returns when the outage that it ends began.
func (s *silences) outageBefore(atMs int64) (fromMs int64, found bool) {
	fromMs, gapMs := s.lastMs, atMs-s.lastMs
	s.lastMs = atMs
	if fromMs == 0 {
		s.sinceMs = atMs
		return 0, false
	}
	usualMs := max(s.current.longestGapMs, s.previous.longestGapMs)
	found = s.previous.lines >= silenceLinesMin && gapMs > max(silenceFactor*usualMs, s.intervalMs/10, torrent.OutageGapMs)
	if found {
		s.sinceMs += gapMs
		return fromMs, true
	}
	s.current = spell{s.current.lines + 1, max(s.current.longestGapMs, gapMs)}
	if atMs-s.sinceMs >= s.intervalMs {
		s.previous, s.current, s.sinceMs = s.current, spell{}, atMs
	}
	return 0, false
}
