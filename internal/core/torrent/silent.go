package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// silentLeechers lists the leechers whose counters were last known by the end of the window that is being sealed.
func (s *Shard) silentLeechers(sw *swarm, endMs int64) (silent []evidence.Silent) {
	listedMs := window.ListedMs(&s.policy)
	listedFromMs, fromMs := s.clock.Ago(listedMs), s.clock.Ago(listedMs)
	if s.policy.Follows(model.SilentWhenReady) {
		fromMs = s.clock.Ago(listedMs + sw.buffer.LagMs(&s.clock, &s.policy))
	}
	for p := range sw.leechers() {
		if p.heardAtMs >= fromMs && p.currentAtMs() <= endMs {
			silent = append(silent, evidence.Silent{Member: p.member, LastAtMs: p.currentAtMs(), Left: s.counted(p).Left()})
		}
	}
	for i := 0; i < len(sw.peers) && fromMs < listedFromMs; i++ {
		p := &sw.peers[i]
		if lapsed := p.heardAtMs < listedFromMs && !p.listed() && p.flags&(flagReplaced|flagCutOff) == 0; lapsed && p.heardAtMs >= fromMs && p.currentAtMs() <= endMs {
			if last := s.counted(p); last.Left() > 0 && !last.latest.Stopped {
				silent = append(silent, evidence.Silent{Member: p.member, LastAtMs: p.currentAtMs(), Left: last.Left()})
			}
		}
	}
	return silent
}
