package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/frozen/count"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/identity"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
)

// Up to feature level 3, a new peer id takes over an old record once the quota is scarce. That record keeps
// its history, so no replay counts twice.

// reassignedMax bounds the records of a member that each of its new peer ids is looked for in.
const reassignedMax = 4

func (s level3) quotaOf(member model.MemberID) identity.Quota {
	share := s.registry.QuotaShare()
	retired := s.registry.Retired.Owned(uint64(member))
	if s.frame.Policy.Follows(model.TrackerIDs) {
		retired = s.registry.Retired.Charged(uint64(member), s.registry.BusyRecords())
	}
	switch used := s.registry.Spares[member] + retired; {
	case used >= share:
		return identity.Spent
	case used >= share-share/4 && s.frame.Policy.Follows(model.ColdRecords):
		return identity.Scarce
	}
	return identity.Ample
}

// recordsMax is how many of a member's records fill its share of a swarm. A known client
// that needs another, when none can be retired, may go up to twice that.
func (s level3) recordsMax() int {
	if !s.frame.Policy.Follows(model.ColdRecords) || s.frame.Policy.PeersPerMember == 0 {
		return identity.RecordsPerMemberMax
	}
	return int(min(s.frame.Policy.PeersPerMember+identity.UnlistedPerMemberMax, identity.RecordsPerMemberMax))
}

// withinQuota reports whether a member may have another record on a torrent.
func (s level3) withinQuota(sw *swarms.Swarm, member model.MemberID) bool {
	records := sw.RecordsOf(member)
	return records == 0 || records < s.recordsMax() && s.quotaOf(member) == identity.Ample
}

// recordFor returns an unlisted record for the unknown peer that sends a.
func (s level3) recordFor(sw *swarms.Swarm, a *model.Announce) int32 {
	fresh := swarms.Peer{Member: a.Member, ID: a.PeerID, Role: swarms.RoleGone, HeardAtMs: s.frame.Clock.NowMs}
	i := s.succeed(sw, a)
	if i == swarms.NoPeer && !s.withinQuota(sw, a.Member) {
		full := sw.RecordsOf(a.Member) >= s.recordsMax()
		if full {
			i = s.evictFor(sw, &fresh)
		}
		if i == swarms.NoPeer {
			if old := leastNeeded(sw, a, full || s.quotaOf(a.Member) == identity.Spent); old != swarms.NoPeer {
				s.reassign(sw, old, a)
				return old
			}
		}
	}
	if i == swarms.NoPeer {
		i = s.registry.AddRecord(sw, &fresh)
	}
	s.swarms.Counters.Begin(sw.At(i), a, s.frame.Clock.NowMs, &s.frame.Policy)
	return i
}

// addAlias makes a's peer id another name of a record, and reports whether the quota allowed it.
func (s level3) addAlias(sw *swarms.Swarm, a *model.Announce, record int32) bool {
	if s.quotaOf(a.Member) != identity.Ample {
		return false
	}
	alias := s.insert(sw, aliasOf(a, record), true)
	if alias != swarms.NoPeer {
		sw.Edit(s.resolve(sw, alias)).Flags |= swarms.FlagAliased
	}
	return alias != swarms.NoPeer
}

// insert gives p, a further record of a known client, an index in the swarm, or returns
// NoPeer. It goes past recordsMax only if it is urgent.
func (s level3) insert(sw *swarms.Swarm, p *swarms.Peer, urgent bool) int32 {
	records := sw.RecordsOf(p.Member)
	if records < s.recordsMax() {
		return s.registry.AddRecord(sw, p)
	}
	i := s.evictFor(sw, p)
	if i == swarms.NoPeer && urgent && records < 2*s.recordsMax() {
		return s.registry.AddRecord(sw, p)
	}
	return i
}

// leastNeeded returns the member's record that the peer which sends a should take over.
// Unless it is forced it spares the clients that are live elsewhere, and may return NoPeer.
func leastNeeded(sw *swarms.Swarm, a *model.Announce, forced bool) int32 {
	reassigned := 0
	for i := sw.NewestOf(a.Member); i != swarms.NoPeer; i = sw.At(i).Older {
		if sw.At(i).Flags&swarms.FlagReassigned != 0 {
			reassigned++
		}
	}
	best, bestRank := int32(swarms.NoPeer), 0
	for i := sw.NewestOf(a.Member); i != swarms.NoPeer; i = sw.At(i).Older {
		p, rank := sw.At(i), 0
		switch {
		case p.Role == swarms.RoleAlias, p.Flags&swarms.FlagReassigned == 0 && reassigned >= reassignedMax:
			continue
		case !p.Listed() || sw.ListensAt(p, a.Addr):
			// One record takes them all, so that few have to be searched for former peers.
			rank = 2 + int(p.Flags&swarms.FlagReassigned)
		case forced:
			rank = 1
		}
		if rank > bestRank || rank == bestRank && rank > 0 && p.HeardAtMs <= sw.At(best).HeardAtMs {
			best, bestRank = i, rank
		}
	}
	return best
}

// reassign gives the record i to the peer that sends a, with a as its base.
func (s level3) reassign(sw *swarms.Swarm, i int32, a *model.Announce) {
	if sw.At(i).Listed() {
		s.registry.Unlist(sw, i)
	}
	p := sw.Edit(i)
	s.registry.NoteForgotten(sw, p)
	sw.SetEndpoints(p, swarms.Endpoints{})
	s.editCounter(p, func(r *count.Record) {
		r.Vacate(&p.ID, p.Flags&swarms.FlagReassigned == 0, s.frame.Clock.NowMs, &s.frame.Policy)
		r.Reassign(a, s.frame.Clock.NowMs, &s.frame.Policy)
	})
	p.ID, p.Flags, p.HeardAtMs, p.StaleMs = a.PeerID, p.Flags|swarms.FlagReassigned, s.frame.Clock.NowMs, 0
}

// returnToFormer applies the announce of a peer that has lost its record to another, and returns
// that record, or NoPeer for any other peer. One that is no replay shows that the peer lives. It
// gets the record back with its marks, so clients that take turns with a record lose no byte.
func (s level3) returnToFormer(sw *swarms.Swarm, a *model.Announce) int32 {
	var r count.Record
	for i := sw.NewestOf(a.Member); i != swarms.NoPeer; i = sw.At(i).Older {
		if sw.At(i).Flags&swarms.FlagReassigned == 0 {
			continue
		}
		s.swarms.Counters.Read(sw.At(i), &r)
		base, held := r.Former(a, s.frame.Clock.NowMs)
		if base != nil && !a.CountOnly {
			s.reassign(sw, i, base)
			s.editCounter(sw.Edit(i), func(r *count.Record) { r.Return(a, s.frame.Clock.NowMs) })
			s.join(sw, i, base, count.Summary{}, false)
			s.update(sw, i, a)
		}
		if held && base == nil && a.Seq == 0 { // or a straggler's copy would count after the grace
			if _, seen := r.Remembers(a); !seen {
				s.editCounter(sw.Edit(i), func(r *count.Record) { r.Remember(a, s.frame.Clock.NowMs) })
			}
		}
		if held {
			return i
		}
	}
	return swarms.NoPeer
}
