package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// A member earns the time between the announces of each of its listed, complete seeders, and
// earns it once however many they are.

func (p *peer) seedsAll() bool { return p.role == roleSeeder && p.flags&flagPartial == 0 }

// hasSeededUntilNow is for an announce of p that says that it lacks nothing, before that changes p.
// A restore may have lost a stopped, unless the announce echoes a reply from before its backup.
// An outage may have lost one too, so it does not prolong the time that a started can earn.
func (f *frame) hasSeededUntilNow(p *peer, a *model.Announce, t *tally) bool {
	sameRun := a.Event != model.EventStarted && t.ReadAfterMs != 0 && f.beforeRestore(t.ReadAfterMs)
	unseenStop := f.beforeRestore(p.heardAtMs) && !sameRun
	if a.Event == model.EventStarted && f.policy.Follows(model.NoSeedingThroughLostStops) {
		unseenStop = unseenStop || f.clock.NowMs-p.heardAtMs > window.ListedMs(&f.policy)
	}
	return p.seedsAll() && p.heardAtMs >= f.clock.Ago(window.ListedMs(&f.policy)) && !unseenStop
}

// Each stretch of seeding time that goes to the ledger is kept for good, so a peer gathers some first. That is
// a few intervals while its run is young, then a share of the run's age, and at most a day. These are chosen.
const (
	seedingFlushHalfIntervalsMin = 5
	seedingFlushOneIn            = 24
	seedingFlushIntervals        = 48
)

// seedingIsDue reports whether the time that p has gathered goes to the ledger now.
func (f *frame) seedingIsDue(p *peer) bool {
	ageMs := f.clock.NowMs - 1000*int64(p.activity.startedAtSec)
	dueMs := max(seedingFlushHalfIntervalsMin*f.policy.IntervalMs/2, ageMs/seedingFlushOneIn)
	return int64(p.seededMs) >= min(dueMs, seedingFlushIntervals*f.policy.IntervalMs, model.DayMs) || p.seededMs > 0 && p.role != roleSeeder
}

// earn gives p the time since it was last heard, less what its member has earned of that already.
//
// Each seeder's earnedMs says how much that is. All of the new time lies after the last announce of
// a seeder that was heard before p, and none is left for one that was heard since.
func (f *frame) earn(sw *swarm, p *peer) {
	newMs := f.clock.NowMs - p.heardAtMs - int64(p.earnedMs)
	p.seededMs = clampMs(int64(p.seededMs) + newMs)
	if !f.policy.Follows(model.EarnedSeedingTime) {
		return
	}
	for i := sw.newestOf(p.member); i != noPeer; i = sw.peers[i].older {
		switch other := &sw.peers[i]; {
		case other == p || !other.seedsAll():
		case other.heardAtMs < p.heardAtMs:
			sw.edit(i).earnedMs = clampMs(int64(other.earnedMs) + newMs)
		default:
			sw.edit(i).earnedMs = clampMs(f.clock.NowMs - other.heardAtMs)
		}
	}
}

// takeSeededMs returns the seeding time that p has gathered, for the outbox. From feature level 3 that of its
// member's other peers goes with it, so that the ledger then has all that the member has earned on the torrent.
func (f *frame) takeSeededMs(sw *swarm, p *peer) int64 {
	seededMs := int64(p.seededMs)
	p.seededMs = 0
	if seededMs > 0 && f.policy.Follows(model.EarnedSeedingTime) {
		for i := sw.newestOf(p.member); i != noPeer; i = sw.peers[i].older {
			if sw.peers[i].seededMs > 0 {
				other := sw.edit(i)
				seededMs, other.seededMs = seededMs+int64(other.seededMs), 0
			}
		}
	}
	sw.seededMs = model.Add(sw.seededMs, seededMs)
	return seededMs
}
