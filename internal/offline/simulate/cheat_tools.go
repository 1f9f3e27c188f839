package simulate

import (
	"github.com/lanternhold/lanternhold/internal/cheat"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// telling plays a lie of package cheat. bytesPerMs is the rate that a faker pretends.
func (w *world) telling(lie cheat.Lie, bytesPerMs float64) func(*peer, span) int64 {
	return func(p *peer, since span) int64 {
		return lie(&cheat.Span{
			Ms: since.ms, Uploaded: since.uploaded, Downloaded: since.downloaded, ToWitnesses: since.toWitnesses,
			Size: p.swarm.Size, PieceLength: p.swarm.PieceLength, Fresh: w.fresh(p.swarm), Counts: p.counts(), Library: p.library,
			BytesPerMs: bytesPerMs, Memory: &p.run.memory, Random: w.random,
		})
	}
}

// counts returns what the last reply told the peer.
func (p *peer) counts() cheat.Counts {
	counts := cheat.Counts{Seeders: p.shownSeeders, Leechers: p.shownLeechers, OtherLeechers: p.shownLeechers}
	if !p.complete() {
		counts.OtherLeechers--
	}
	return counts
}

func (m *member) library(yield func(cheat.Counts) bool) {
	for _, p := range m.peers {
		if !yield(p.counts()) {
			return
		}
	}
}

// equip gives the tool of a role to some members: 1% for a faker, and that many for a proxy.
func (w *world) equip(role string, proxyPercent float64) (users []*member) {
	tool := cheat.Tools[role]
	if tool.Fakes {
		users = w.fake(faker{role: role, reachable: tool.Listens, lie: tool.Lie})
	} else {
		users = w.cheats(role, w.percent(proxyPercent))
	}
	for _, m := range users {
		if !tool.Fakes {
			m.invents = w.telling(tool.Lie, 0)
		}
		m.edits = func(p *peer, a *model.Announce) { tool.Edit(a, p.swarm.Size, &p.run.memory) }
	}
	return users
}

// crowdProxies lie only among five leechers, so they also join some fresh releases.
func crowdProxies(w *world) { w.follow(w.equip("crowd-proxy", 2), w.snatch) }

// usersOf casts the users of one tool.
func usersOf(role string) func(*world) { return func(w *world) { w.equip(role, 2) } }
