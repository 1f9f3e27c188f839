package sealing

import (
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// silentLeechers lists the leechers whose counters were last known by the end of the window that is being sealed.
func (s *Sealer) silentLeechers(sw *swarms.Swarm, endMs int64) (silent []evidence.Silent) {
	listedMs := window.ListedMs(&s.Policy)
	listedFromMs, fromMs := s.Clock.Ago(listedMs), s.Clock.Ago(listedMs)
	if s.Policy.Follows(model.SilentWhenReady) {
		fromMs = s.Clock.Ago(listedMs + sw.Buffer.LagMs(&s.Clock, &s.Policy))
	}
	for p := range sw.Leechers() {
		if p.HeardAtMs >= fromMs && p.CurrentAtMs() <= endMs {
			silent = append(silent, evidence.Silent{Member: p.Member, LastAtMs: p.CurrentAtMs(), Left: s.swarms.Counted(p).Left()})
		}
	}
	for i := 0; i < sw.Len() && fromMs < listedFromMs; i++ {
		p := sw.Glance(int32(i))
		lapsed := !p.Listed() && p.Flags&(swarms.FlagLapsedLeecher|swarms.FlagReplaced|swarms.FlagCutOff) == swarms.FlagLapsedLeecher
		if lapsed && p.HeardAtMs >= fromMs && p.HeardAtMs < listedFromMs && p.CurrentAtMs() <= endMs {
			if last := s.swarms.Counted(sw.At(int32(i))); !last.Latest.Stopped { // or it has come back and left since
				silent = append(silent, evidence.Silent{Member: p.Member, LastAtMs: p.CurrentAtMs(), Left: last.Left()})
			}
		}
	}
	return silent
}
