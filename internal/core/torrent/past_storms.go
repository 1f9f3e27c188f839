package torrent

import (
	"maps"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score"
)

// pastStorms holds, from level 4, the end of each torrent's last window in a storm, for as long as a surplus there
// can wait for a piece of that torrent. The planner then asks for one even if the member has sent one elsewhere.
type pastStorms map[model.InfoHash]int64

func (p *pastStorms) Code(c *codec.Coder) {
	codec.MapFunc(c, (*map[model.InfoHash]int64)(p), model.InfoHash.Compare, func(c *codec.Coder, hash *model.InfoHash) { hash.Code(c) }, codec.Int)
}

// noteStormWindow is called as a window of a storm is sealed.
func (s *Shard) noteStormWindow(sw *swarm, window model.Period) {
	if !s.policy.Follows(model.RivalsHeard) {
		return
	}
	if s.pastStorms == nil {
		s.pastStorms = pastStorms{}
	}
	maps.DeleteFunc(s.pastStorms, func(hash model.InfoHash, _ int64) bool { return !s.afterStorm(hash) })
	s.pastStorms[sw.hash] = window.ToMs
}

func (s *Shard) afterStorm(hash model.InfoHash) bool {
	endMs, had := s.pastStorms[hash]
	return had && s.clock.NowMs-endMs < score.AwaitedMs(&s.policy)
}
