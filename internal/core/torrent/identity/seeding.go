package identity

import (
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/account"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// A member earns the time between the announces of each of its listed, complete seeders, and
// earns it once however many they are.

// HasSeededUntilNow is for an announce of p that says that it lacks nothing, before that changes p.
// A restore may have lost a stopped, unless the announce echoes a reply from before its backup.
// An outage may have lost one too, so it does not prolong the time that a started can earn.
func (s *Registry) HasSeededUntilNow(p *swarms.Peer, a *model.Announce, t *account.Tally) bool {
	sameRun := a.Event != model.EventStarted && t.ReadAfterMs != 0 && s.BeforeRestore(t.ReadAfterMs)
	unseenStop := s.BeforeRestore(p.HeardAtMs) && !sameRun
	if a.Event == model.EventStarted && s.Policy.Follows(model.NoSeedingThroughLostStops) {
		unseenStop = unseenStop || s.Clock.NowMs-p.HeardAtMs > window.ListedMs(&s.Policy)
	}
	return p.SeedsAll() && p.HeardAtMs >= s.Clock.Ago(window.ListedMs(&s.Policy)) && !unseenStop
}

// Each stretch of seeding time that goes to the ledger is kept for good, so a peer gathers some first. That is
// a few intervals while its run is young, then a share of the run's age, and at most a day. These are chosen.
const (
	seedingFlushHalfIntervalsMin = 5
	seedingFlushOneIn            = 24
	seedingFlushIntervals        = 48
)

// SeedingIsDue reports whether the time that p has gathered goes to the ledger now.
func (s *Registry) SeedingIsDue(p *swarms.Peer) bool {
	ageMs := s.Clock.NowMs - 1000*int64(p.Activity.StartedAtSec)
	dueMs := max(seedingFlushHalfIntervalsMin*s.Policy.IntervalMs/2, ageMs/seedingFlushOneIn)
	return int64(p.SeededMs) >= min(dueMs, seedingFlushIntervals*s.Policy.IntervalMs, model.DayMs) || p.SeededMs > 0 && p.Role != swarms.RoleSeeder
}

// Earn gives p the time since it was last heard, less what its member has earned of that already.
//
// Each seeder's earnedMs says how much that is. All of the new time lies after the last announce of
// a seeder that was heard before p, and none is left for one that was heard since.
func (s *Registry) Earn(sw *swarms.Swarm, p *swarms.Peer) {
	newMs := s.Clock.NowMs - p.HeardAtMs - int64(p.EarnedMs)
	p.SeededMs = swarms.ClampMs(int64(p.SeededMs) + newMs)
	if !s.Policy.Follows(model.EarnedSeedingTime) {
		return
	}
	for i := sw.NewestOf(p.Member); i != swarms.NoPeer; i = sw.At(i).Older {
		switch other := sw.At(i); {
		case other == p || !other.SeedsAll():
		case other.HeardAtMs < p.HeardAtMs:
			sw.Edit(i).EarnedMs = swarms.ClampMs(int64(other.EarnedMs) + newMs)
		default:
			sw.Edit(i).EarnedMs = swarms.ClampMs(s.Clock.NowMs - other.HeardAtMs)
		}
	}
}

// TakeSeededMs returns the seeding time that p has gathered, for the outbox. From feature level 3 that of its
// member's other peers goes with it, so that the ledger then has all that the member has earned on the torrent.
func (s *Registry) TakeSeededMs(sw *swarms.Swarm, p *swarms.Peer) int64 {
	seededMs := int64(p.SeededMs)
	p.SeededMs = 0
	if seededMs > 0 && s.Policy.Follows(model.EarnedSeedingTime) {
		for i := sw.NewestOf(p.Member); i != swarms.NoPeer; i = sw.At(i).Older {
			if sw.At(i).SeededMs > 0 {
				other := sw.Edit(i)
				seededMs, other.SeededMs = seededMs+int64(other.SeededMs), 0
			}
		}
	}
	sw.SeededMs = model.Add(sw.SeededMs, seededMs)
	return seededMs
}
