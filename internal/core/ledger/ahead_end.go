package ledger

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

// A torrent shard keeps counters for a horizon of the time in which it has served, and a member shard
// knows nothing of that time. So housekeeping asks the torrent shards, and notes each horizon that all have served.

// aheadWait is how far that has come. As a request it has the horizons that its sender saw.
type aheadWait struct {
	horizons uint64
	// sinceMs is when the present horizon began, or zero.
	sinceMs int64
	// awaited are the batches that bring the last of what was reported in the horizons before it.
	awaited []outbox.BatchID
}

func (w *aheadWait) Code(c *codec.Coder) {
	codec.Uint(c, &w.horizons)
	codec.Int(c, &w.sinceMs)
	codec.Slice(c, &w.awaited)
}

func (s *Shard) waitsAhead() bool {
	return len(s.ahead.pairs) > 0 && s.policy().Follows(model.SurplusByServedTime)
}

// tendAhead takes the next step of a wait, if one is due.
func tendAhead(caller fsm.Caller, group fsm.Group, torrents TorrentShards, wait aheadWait, horizonMs int64) error {
	if wait.sinceMs != 0 && wait.horizons < aheadHorizons {
		var served bool
		if wait.awaited, served = torrents.HaveServed(wait.sinceMs, horizonMs, group); !served {
			return nil
		}
	}
	_, err := advanceAhead.Call(caller, group, &wait)
	return err
}

var advanceAhead = fsm.Command(210, func(s *Shard, at fsm.Stamp, seen *aheadWait) (codec.Empty, error) {
	w := &s.aheadWait
	switch {
	case !s.waitsAhead(), seen.horizons != w.horizons || seen.sinceMs != w.sinceMs:
	case w.sinceMs == 0:
		w.sinceMs = at.AtMs
	case w.horizons < aheadHorizons:
		*w = aheadWait{w.horizons + 1, at.AtMs, seen.awaited}
	case s.hasTakenAll(w.awaited):
		if s.holdAhead(at.AtMs); len(s.ahead.pairs) == 0 {
			*w = aheadWait{}
		}
	}
	return codec.Empty{}, nil
}).Since(model.Level5)

func (s *Shard) hasTakenAll(batches []outbox.BatchID) bool {
	for _, id := range batches {
		if !s.hasTaken(id) {
			return false
		}
	}
	return true
}
