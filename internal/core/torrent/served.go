package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// ServedTime is for how long a shard has served between two times.
type ServedTime struct {
	model.Period
	ServedMs int64
}

// Code implements codec.Value.
func (t *ServedTime) Code(c *codec.Coder) {
	t.Period.Code(c)
	codec.Int(c, &t.ServedMs)
}

// UpTo adds the time since the shard's last stamp, unless that is an outage.
func (t *ServedTime) UpTo(nowMs int64) int64 {
	if sinceMs := nowMs - t.ToMs; sinceMs > 0 && sinceMs <= OutageGapMs {
		return t.ServedMs + sinceMs
	}
	return t.ServedMs
}

// ReadServedTime counts from the request's FromMs to the shard's last stamp. Other groups go by
// this, since only a torrent shard's log is ticked, and so shows its outages.
var ReadServedTime = fsm.Query(200, func(s *Shard, since *model.Period) (ServedTime, error) {
	t := ServedTime{Period: model.Period{FromMs: since.FromMs, ToMs: s.frame.Clock.NowMs}, ServedMs: s.frame.Clock.NowMs - since.FromMs}
	for _, outage := range s.frame.Clock.OutagesAfter(since.FromMs) {
		t.ServedMs -= outage.OverlapMs(t.Period)
	}
	return t, nil
}).Since(model.Level3)
