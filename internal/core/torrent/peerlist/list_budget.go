package peerlist

import (
	"maps"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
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

// purgeEveryMs is chosen. A purge walks all budgets, which would be most of a tick.
const purgeEveryMs = 60_000

// listBudgets holds when each member's budget will be full again. The others' are full.
type listBudgets struct {
	// fullAtMs may still have some that were full by expiredAtMs. Those are no part of the state.
	fullAtMs                map[model.MemberID]int64
	expiredAtMs, purgedAtMs int64
}

// Code must follow purge.
func (b *listBudgets) Code(c *codec.Coder) { codec.Map(c, &b.fullAtMs, codec.Uint, codec.Int) }

func (b *listBudgets) expire(nowMs int64) {
	if b.expiredAtMs = nowMs; nowMs-b.purgedAtMs >= purgeEveryMs {
		b.purge()
	}
}

func (b *listBudgets) purge() {
	maps.DeleteFunc(b.fullAtMs, func(_ model.MemberID, fullAtMs int64) bool { return fullAtMs <= b.expiredAtMs })
	b.purgedAtMs = b.expiredAtMs
}

// PayForSeeders reports whether the list for a recorded announce may hold seeders. A storm's holds only neighbours.
func (s *Lister) PayForSeeders(a *model.Announce, sw *swarms.Swarm, self int32) bool {
	p, seeders := sw.At(self), min(len(sw.List(swarms.RoleSeeder)), model.NumWantMax)
	getsList := a.Event != model.EventStopped && !a.CountOnly && a.NumWant > 0
	if p.Role == swarms.RoleSeeder || p.Flags&swarms.FlagShownSeeders != 0 || seeders == 0 || !getsList || sw.Storm != nil {
		return true
	}
	fullAtMs := max(s.listBudgets.fullAtMs[p.Member], s.Clock.NowMs)
	if fullAtMs-s.Clock.NowMs >= SeedersShownRefillMs {
		return false
	}
	if s.listBudgets.fullAtMs == nil {
		s.listBudgets.fullAtMs = map[model.MemberID]int64{}
	}
	s.listBudgets.fullAtMs[p.Member] = fullAtMs + int64(seeders*s.Layout.Modulus())*SeedersShownRefillMs/SeedersShownMax
	sw.Edit(self).Flags |= swarms.FlagShownSeeders
	return true
}
