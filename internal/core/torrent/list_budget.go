package torrent

import (
	"maps"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A member that posed as a leecher of every torrent would be shown every seeder of the site. So a record's first
// list with seeders is paid from its member's budget, and its later ones are limited as harvest.go says. Seeding is free.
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
