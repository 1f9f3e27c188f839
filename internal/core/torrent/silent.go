package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// unlistSilent unlists a peer that has been silent for too long.
func (s *Shard) unlistSilent(sw *swarm, i int32) {
	if p := sw.edit(i); s.policy.Follows(model.SilentWhenReady) {
		if p.flags &^= flagLapsedLeecher; p.role == roleLeecher {
			p.flags |= flagLapsedLeecher
		}
	}
	s.unlist(sw, i)
}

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
		lapsed := !p.listed() && p.flags&(flagLapsedLeecher|flagReplaced|flagCutOff) == flagLapsedLeecher
		if lapsed && p.heardAtMs >= fromMs && p.heardAtMs < listedFromMs && p.currentAtMs() <= endMs {
			if last := s.counted(p); !last.latest.Stopped { // or it has come back and left since
				silent = append(silent, evidence.Silent{Member: p.member, LastAtMs: p.currentAtMs(), Left: last.Left()})
			}
		}
	}
	return silent
}
