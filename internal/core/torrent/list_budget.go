package torrent

import (
	"maps"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A member that posed as a leecher of every torrent would be shown every seeder of the site. So its first
// list with a swarm's seeders is paid from its budget, and the later ones are limited as harvest.go says. Seeding is free.
//
// A member with nothing left is shown only leechers, as a seeder is. It stays listed, so seeders still dial it.

const (
	// SeedersShownMax is chosen: 500 of the largest swarms, or 20,000 of the median size. The shards share it equally.
	SeedersShownMax = 100_000
	// SeedersShownRefillMs is how long a spent budget takes to fill.
	SeedersShownRefillMs = 4 * model.DayMs
)

// listBudgets holds when each member's budget will be full again. The others' are full.
type listBudgets map[model.MemberID]int64

func (b *listBudgets) Code(c *codec.Coder) {
	codec.Map(c, (*map[model.MemberID]int64)(b), codec.Uint, codec.Int)
}

func (b listBudgets) expire(nowMs int64) {
	maps.DeleteFunc(b, func(_ model.MemberID, fullAtMs int64) bool { return fullAtMs <= nowMs })
}

// wasPaidBy reports whether any of a member's records has paid. A client that restarts gets a new one.
func (sw *swarm) wasPaidBy(member model.MemberID) bool {
	for i := sw.newestOf(member); i != noPeer; i = sw.peers[i].older {
		if sw.peers[i].flags&flagShownSeeders != 0 {
			return true
		}
	}
	return false
}

// payForSeeders reports whether the list for a recorded announce may hold seeders. A storm's holds only neighbours.
func (s *Shard) payForSeeders(a *model.Announce, sw *swarm, self int32) bool {
	p, seeders := &sw.peers[self], min(len(sw.lists[roleSeeder]), model.NumWantMax)
	getsList := a.Event != model.EventStopped && !a.CountOnly && a.NumWant > 0
	if p.role == roleSeeder || p.flags&flagShownSeeders != 0 || seeders == 0 || !getsList || sw.storm != nil {
		return true
	}
	fullAtMs := max(s.listBudgets[p.member], s.clock.NowMs)
	if fullAtMs-s.clock.NowMs >= SeedersShownRefillMs {
		return false
	}
	if s.listBudgets == nil {
		s.listBudgets = listBudgets{}
	}
	s.listBudgets[p.member] = fullAtMs + int64(seeders*s.layout.Modulus())*SeedersShownRefillMs/SeedersShownMax
	sw.edit(self).flags |= flagShownSeeders
	return true
}
