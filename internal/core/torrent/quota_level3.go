package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/frozen/count"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Up to feature level 3, a new peer id takes over an old record once the quota is scarce. That record keeps
// its history, so no replay counts twice.

// reassignedMax bounds the records of a member that each of its new peer ids is looked for in.
const reassignedMax = 4

func (s level3) quotaOf(member model.MemberID) quota {
	share := s.quotaShare()
	retired := s.retired.Owned(uint64(member))
	if s.policy.Follows(model.TrackerIDs) {
		retired = s.retired.Charged(uint64(member), s.busyRecords())
	}
	switch used := s.spares[member] + retired; {
	case used >= share:
		return spent
	case used >= share-share/4 && s.policy.Follows(model.ColdRecords):
		return scarce
	}
	return ample
}

// recordsMax is how many of a member's records fill its share of a swarm. A known client
// that needs another, when none can be retired, may go up to twice that.
func (s level3) recordsMax() int {
	if !s.policy.Follows(model.ColdRecords) || s.policy.PeersPerMember == 0 {
		return RecordsPerMemberMax
	}
	return int(min(s.policy.PeersPerMember+UnlistedPerMemberMax, RecordsPerMemberMax))
}

// withinQuota reports whether a member may have another record on a torrent.
func (s level3) withinQuota(sw *swarm, member model.MemberID) bool {
	records := sw.recordsOf(member)
	return records == 0 || records < s.recordsMax() && s.quotaOf(member) == ample
}

// recordFor returns an unlisted record for the unknown peer that sends a.
func (s level3) recordFor(sw *swarm, a *model.Announce) int32 {
	fresh := peer{member: a.Member, id: a.PeerID, role: roleGone, heardAtMs: s.clock.NowMs}
	i := s.succeed(sw, a)
	if i == noPeer && !s.withinQuota(sw, a.Member) {
		full := sw.recordsOf(a.Member) >= s.recordsMax()
		if full {
			i = s.evictFor(sw, &fresh)
		}
		if i == noPeer {
			if old := sw.leastNeeded(a, full || s.quotaOf(a.Member) == spent); old != noPeer {
				s.reassign(sw, old, a)
				return old
			}
		}
	}
	if i == noPeer {
		i = s.addRecord(sw, &fresh)
	}
	s.counters.begin(&sw.peers[i], a, s.clock.NowMs, &s.policy)
	return i
}

// addAlias makes a's peer id another name of a record, and reports whether the quota allowed it.
func (s level3) addAlias(sw *swarm, a *model.Announce, record int32) bool {
	if s.quotaOf(a.Member) != ample {
		return false
	}
	alias := s.insert(sw, aliasOf(a, record), true)
	if alias != noPeer {
		sw.edit(s.resolve(sw, alias)).flags |= flagAliased
	}
	return alias != noPeer
}

// insert gives p, a further record of a known client, an index in the swarm, or returns
// noPeer. It goes past recordsMax only if it is urgent.
func (s level3) insert(sw *swarm, p *peer, urgent bool) int32 {
	records := sw.recordsOf(p.member)
	if records < s.recordsMax() {
		return s.addRecord(sw, p)
	}
	i := s.evictFor(sw, p)
	if i == noPeer && urgent && records < 2*s.recordsMax() {
		return s.addRecord(sw, p)
	}
	return i
}

// leastNeeded returns the member's record that the peer which sends a should take over.
// Unless it is forced it spares the clients that are live elsewhere, and may return noPeer.
func (sw *swarm) leastNeeded(a *model.Announce, forced bool) int32 {
	reassigned := 0
	for i := sw.newestOf(a.Member); i != noPeer; i = sw.peers[i].older {
		if sw.peers[i].flags&flagReassigned != 0 {
			reassigned++
		}
	}
	best, bestRank := int32(noPeer), 0
	for i := sw.newestOf(a.Member); i != noPeer; i = sw.peers[i].older {
		p, rank := &sw.peers[i], 0
		switch {
		case p.role == roleAlias, p.flags&flagReassigned == 0 && reassigned >= reassignedMax:
			continue
		case !p.listed() || sw.listensAt(p, a.Addr):
			// One record takes them all, so that few have to be searched for former peers.
			rank = 2 + int(p.flags&flagReassigned)
		case forced:
			rank = 1
		}
		if rank > bestRank || rank == bestRank && rank > 0 && p.heardAtMs <= sw.peers[best].heardAtMs {
			best, bestRank = i, rank
		}
	}
	return best
}

// reassign gives the record i to the peer that sends a, with a as its base.
func (s level3) reassign(sw *swarm, i int32, a *model.Announce) {
	if sw.peers[i].listed() {
		s.unlist(sw, i)
	}
	p := sw.edit(i)
	s.noteForgotten(sw, p)
	sw.setEndpoints(p, endpoints{})
	s.editCounter(p, func(r *count.Record) {
		r.Vacate(&p.id, p.flags&flagReassigned == 0, s.clock.NowMs, &s.policy)
		r.Reassign(a, s.clock.NowMs, &s.policy)
	})
	p.id, p.flags, p.heardAtMs, p.staleMs = a.PeerID, p.flags|flagReassigned, s.clock.NowMs, 0
}

// returnToFormer applies the announce of a peer that has lost its record to another, and returns
// that record, or noPeer for any other peer. One that is no replay shows that the peer lives. It
// gets the record back with its marks, so clients that take turns with a record lose no byte.
func (s level3) returnToFormer(sw *swarm, a *model.Announce) int32 {
	var r count.Record
	for i := sw.newestOf(a.Member); i != noPeer; i = sw.peers[i].older {
		if sw.peers[i].flags&flagReassigned == 0 {
			continue
		}
		s.counters.read(&sw.peers[i], &r)
		base, held := r.Former(a, s.clock.NowMs)
		if base != nil && !a.CountOnly {
			s.reassign(sw, i, base)
			s.editCounter(sw.edit(i), func(r *count.Record) { r.Return(a, s.clock.NowMs) })
			s.join(sw, i, base, count.Summary{}, false)
			s.update(sw, i, a)
		}
		if held && base == nil && a.Seq == 0 { // or a straggler's copy would count after the grace
			if _, seen := r.Remembers(a); !seen {
				s.editCounter(sw.edit(i), func(r *count.Record) { r.Remember(a, s.clock.NowMs) })
			}
		}
		if held {
			return i
		}
	}
	return noPeer
}
