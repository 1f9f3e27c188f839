package torrent

import (
	"math"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/frozen/count"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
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
func (s level3) queueUsage(sw *swarms.Swarm, p *swarms.Peer, claim *evidence.Claim, snatch bool) {
	intervals := int64(firstSeedingFlushIntervals)
	if s.frame.Policy.CompactHistory {
		intervals = compactSeedingFlushIntervals
	}
	seedingDue := int64(p.SeededMs) >= min(intervals*s.frame.Policy.IntervalMs, model.DayMs) || p.SeededMs > 0 && p.Role != swarms.RoleSeeder
	if claim.Uploaded|claim.Downloaded == 0 && !snatch && !seedingDue {
		return
	}
	usage := usageOf(sw, claim)
	if seedingDue || !s.frame.Policy.CompactHistory {
		usage.SeededMs = s.registry.TakeSeededMs(sw, p)
	}
	if snatch {
		p.Flags, usage.Snatches = p.Flags|swarms.FlagSnatched, 1
		if sw.Snatches < math.MaxInt64 || !s.frame.Policy.Follows(model.TrackerIDs) {
			sw.Snatches++
		}
	}
	s.sealer.AddUsage(sw, usage)
}

// snatches reports whether an announce of p finishes a download. The event is no proof:
// clients say completed after a recheck too, and some say it early or never.
func (s level3) snatches(p *swarms.Peer, a *model.Announce, out count.Outcome, before, after count.Summary) bool {
	finished := before.Left() > 0 && after.Left() == 0
	if !s.frame.Policy.Follows(model.SecondCounter) {
		return (a.Event == model.EventCompleted || finished && after.Downloaded() > 0) && p.Flags&swarms.FlagSnatched == 0
	}
	// Transmission's completed may be the first of its run, which the counter holds back while its tracker id counts it.
	// Or only a lost cluster has heard it.
	byLine := s.tiered(a) && (a.TrackerID.Left > 0 || s.earlier.echo.backupAtMs != 0) && a.Left == 0 && out.Downloaded > 0
	return (out.Finished || byLine || finished && before.Downloaded()|after.Downloaded() > 0) && p.Flags&swarms.FlagSnatched == 0
}

// snatchesAtFirst is snatches for a peer's first announce that finishes a download.
func (s level3) snatchesAtFirst(sw *swarms.Swarm, latest int32) bool {
	return !s.frame.Policy.Follows(model.SecondCounter) || latest == swarms.NoPeer || sw.At(latest).Flags&swarms.FlagSnatched == 0
}

// finishesAtFirst reports whether a peer's first announce finishes a download. latest is the member's
// record that was heard last, whose client may have finished and restarted before it could say so.
func (s level3) finishesAtFirst(sw *swarms.Swarm, a *model.Announce, latest int32) bool {
	completed := a.Event == model.EventCompleted
	switch {
	case !s.frame.Policy.Follows(model.SecondCounter):
		return completed
	case a.Left > 0:
		return false
	case latest == swarms.NoPeer:
		return completed && a.Downloaded > sw.Size/2
	}
	p := sw.At(latest)
	before := s.counted(p)
	if before.Left() == 0 || before.Downloaded() == 0 || before.Rechecking() || p.Flags&(swarms.FlagRecalled|swarms.FlagReplaced) != 0 || !sw.ListensAt(p, a.Addr) {
		return false
	}
	var r count.Record
	s.swarms.Counters.Read(p, &r)
	if r.Stopped() || r.Forked() {
		return false // the first has said where it ended, and the second may have outlasted newer records
	}
	for i := sw.NewestOf(a.Member); i != swarms.NoPeer; i = sw.At(i).Older {
		if s.counted(sw.At(i)).ChangedAtMs() > before.ChangedAtMs() {
			return false // only a replay has made p the latest
		}
	}
	return true
}

// seededUntilNow comes with an announce of p that says that it lacks nothing, before that changes p.
func (s level3) seededUntilNow(sw *swarms.Swarm, p *swarms.Peer) {
	switch {
	case p.Role != swarms.RoleSeeder || p.HeardAtMs < s.frame.Clock.Ago(window.ListedMs(&s.frame.Policy)):
	case s.frame.Policy.Follows(model.EarnedSeedingTime):
		if p.SeedsAll() {
			s.registry.Earn(sw, p)
		}
	case !s.seedsElsewhere(sw, p):
		s.registry.Earn(sw, p)
	}
}

// seedsElsewhere is the rule below feature level 3, which leaves the time to an older peer of p's member.
func (s level3) seedsElsewhere(sw *swarms.Swarm, p *swarms.Peer) bool {
	for i := p.Older; i != swarms.NoPeer; i = sw.At(i).Older {
		other := sw.At(i)
		if other.Role == swarms.RoleSeeder && other.HeardAtMs >= p.HeardAtMs-s.frame.Policy.LongestIntervalMs() ||
			other.Role == swarms.RoleGone && other.HeardAtMs > p.HeardAtMs && s.counted(other).Left() == 0 {
			return true
		}
	}
	return false
}

func usageOf(sw *swarms.Swarm, claim *evidence.Claim) outbox.Usage {
	return outbox.Usage{
		Member: claim.Member, InfoHash: sw.Hash, SiteID: sw.SiteID, Uploaded: claim.Uploaded, Downloaded: claim.Downloaded,
		UpPercent: claim.UpPercent, DownPercent: claim.DownPercent,
	}
}
