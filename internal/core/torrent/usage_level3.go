package torrent

import (
	"math"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/frozen/count"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// How many intervals of seeding time a peer gathers before they go to the ledger,
// with model.Policy.CompactHistory and without.
const (
	compactSeedingFlushIntervals = 48
	firstSeedingFlushIntervals   = 24
)

// queueUsage tells the ledger what an announce added. Seeding time waits, since
// each stretch of it is kept for good.
func (s level3) queueUsage(sw *swarm, p *peer, claim *evidence.Claim, snatch bool) {
	intervals := int64(firstSeedingFlushIntervals)
	if s.policy.CompactHistory {
		intervals = compactSeedingFlushIntervals
	}
	seedingDue := int64(p.seededMs) >= min(intervals*s.policy.IntervalMs, model.DayMs) || p.seededMs > 0 && p.role != roleSeeder
	if claim.Uploaded|claim.Downloaded == 0 && !snatch && !seedingDue {
		return
	}
	usage := usageOf(sw, claim)
	if seedingDue || !s.policy.CompactHistory {
		usage.SeededMs = s.takeSeededMs(sw, p)
	}
	if snatch {
		p.flags, usage.Snatches = p.flags|flagSnatched, 1
		if sw.snatches < math.MaxInt64 || !s.policy.Follows(model.TrackerIDs) {
			sw.snatches++
		}
	}
	s.addUsage(sw, usage)
}

// snatches reports whether an announce of p finishes a download. The event is no proof:
// clients say completed after a recheck too, and some say it early or never.
func (s level3) snatches(p *peer, a *model.Announce, out count.Outcome, before, after count.Summary) bool {
	finished := before.Left() > 0 && after.Left() == 0
	if !s.policy.Follows(model.SecondCounter) {
		return (a.Event == model.EventCompleted || finished && after.Downloaded() > 0) && p.flags&flagSnatched == 0
	}
	// Transmission's completed may be the first of its run, which the counter holds back while its tracker id counts it.
	// Or only a lost cluster has heard it.
	byLine := s.tiered(a) && (a.TrackerID.Left > 0 || s.earlier.echo.backupAtMs != 0) && a.Left == 0 && out.Downloaded > 0
	return (out.Finished || byLine || finished && before.Downloaded()|after.Downloaded() > 0) && p.flags&flagSnatched == 0
}

// snatchesAtFirst is snatches for a peer's first announce that finishes a download.
func (s level3) snatchesAtFirst(sw *swarm, latest int32) bool {
	return !s.policy.Follows(model.SecondCounter) || latest == noPeer || sw.peers[latest].flags&flagSnatched == 0
}

// finishesAtFirst reports whether a peer's first announce finishes a download. latest is the member's
// record that was heard last, whose client may have finished and restarted before it could say so.
func (s level3) finishesAtFirst(sw *swarm, a *model.Announce, latest int32) bool {
	completed := a.Event == model.EventCompleted
	switch {
	case !s.policy.Follows(model.SecondCounter):
		return completed
	case a.Left > 0:
		return false
	case latest == noPeer:
		return completed && a.Downloaded > sw.size/2
	}
	p := &sw.peers[latest]
	before := s.counted(p)
	if before.Left() == 0 || before.Downloaded() == 0 || before.Rechecking() || p.flags&(flagRecalled|flagReplaced) != 0 || !sw.listensAt(p, a.Addr) {
		return false
	}
	var r count.Record
	s.counters.read(p, &r)
	if r.Stopped() || r.Forked() {
		return false // the first has said where it ended, and the second may have outlasted newer records
	}
	for i := sw.newestOf(a.Member); i != noPeer; i = sw.peers[i].older {
		if s.counted(&sw.peers[i]).ChangedAtMs() > before.ChangedAtMs() {
			return false // only a replay has made p the latest
		}
	}
	return true
}

// seededUntilNow comes with an announce of p that says that it lacks nothing, before that changes p.
func (s level3) seededUntilNow(sw *swarm, p *peer) {
	switch {
	case p.role != roleSeeder || p.heardAtMs < s.clock.Ago(window.ListedMs(&s.policy)):
	case s.policy.Follows(model.EarnedSeedingTime):
		if p.seedsAll() {
			s.earn(sw, p)
		}
	case !s.seedsElsewhere(sw, p):
		s.earn(sw, p)
	}
}

// seedsElsewhere is the rule below feature level 3, which leaves the time to an older peer of p's member.
func (s level3) seedsElsewhere(sw *swarm, p *peer) bool {
	for i := p.older; i != noPeer; i = sw.peers[i].older {
		other := &sw.peers[i]
		if other.role == roleSeeder && other.heardAtMs >= p.heardAtMs-s.policy.LongestIntervalMs() ||
			other.role == roleGone && other.heardAtMs > p.heardAtMs && s.counted(other).Left() == 0 {
			return true
		}
	}
	return false
}

func usageOf(sw *swarm, claim *evidence.Claim) outbox.Usage {
	return outbox.Usage{
		Member: claim.Member, InfoHash: sw.hash, SiteID: sw.siteID, Uploaded: claim.Uploaded, Downloaded: claim.Downloaded,
		UpPercent: claim.UpPercent, DownPercent: claim.DownPercent,
	}
}
