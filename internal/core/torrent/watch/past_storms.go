package watch

import (
	"maps"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score"
	"github.com/lanternhold/lanternhold/internal/core/torrent/frame"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
)

// pastStorms holds, from level 4, the end of each torrent's last window in a storm, for as long as a surplus there
// can wait for a piece of that torrent. The planner then asks for one even if the member has sent one elsewhere.
type pastStorms map[model.InfoHash]int64

func (p *pastStorms) Code(c *codec.Coder) {
	codec.MapFunc(c, (*map[model.InfoHash]int64)(p), model.InfoHash.Compare, func(c *codec.Coder, hash *model.InfoHash) { hash.Code(c) }, codec.Int)
}

// note is called as a window of a storm is sealed.
func (p *pastStorms) note(f *frame.Frame, sw *swarms.Swarm, window model.Period) {
	if !f.Policy.Follows(model.RivalsHeard) {
		return
	}
	if *p == nil {
		*p = pastStorms{}
	}
	maps.DeleteFunc(*p, func(hash model.InfoHash, _ int64) bool { return !p.isRecent(f, hash) })
	(*p)[sw.Hash] = window.ToMs
}

func (p *pastStorms) isRecent(f *frame.Frame, hash model.InfoHash) bool {
	endMs, had := (*p)[hash]
	return had && f.Clock.NowMs-endMs < score.AwaitedMs(&f.Policy)
}
