package directory

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Old passkeys, unlistings and hybrids' turns must last as long as the counters that they concern, which is a horizon of
// served time. Only the torrent shards know their outages, so from feature level 5 the directory is told where that begins.

// horizonStepMs is chosen. The turns of hybrids are not listed, so the horizon moves this often while there are any.
const horizonStepMs = model.DayMs / 24

// HorizonStart is a time since which every torrent shard has served for a horizon.
type HorizonStart int64

// Code implements codec.Value.
func (h *HorizonStart) Code(c *codec.Coder) { codec.Int(c, h) }

// MoveHorizon forgets what is older.
var MoveHorizon = fsm.Command(214, func(d *Directory, _ fsm.Stamp, from *HorizonStart) (codec.Empty, error) {
	d.access.horizon = max(d.access.horizon, *from)
	d.access.expire(int64(*from))
	return codec.Empty{}, nil
}).Since(model.Level(model.HorizonByServedTime))

// AwaitsHorizon reports whether MoveHorizon is worth a command.
func (d *Directory) AwaitsHorizon(from HorizonStart) bool {
	d.mu.RLock()
	defer d.mu.RUnlock()
	turnsMayEnd := len(d.hybrids) > 0 && from >= d.access.horizon+horizonStepMs
	return d.policy.Follows(model.HorizonByServedTime) && (turnsMayEnd || d.access.hasExpired(int64(from)))
}

func (s *state) horizonStartMs(nowMs int64) int64 {
	if s.policy.Follows(model.HorizonByServedTime) {
		return int64(s.access.horizon)
	}
	return nowMs - s.policy.HorizonMs()
}
