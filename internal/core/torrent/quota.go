package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/count"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A member's records are bounded. Past the bounds a new peer id takes over one of the
// member's old records on that torrent. That record keeps its history, so nobody is
// refused and no replay counts twice.

// RecordsPerMemberMax bounds the records of one member on one torrent.
const RecordsPerMemberMax = 4096

// SpareRecordsMax bounds, over all torrents, the records that one member can have
// besides its first on each. The shards share it equally. In the cold log that is about 25 MB.
const SpareRecordsMax = 400_000

func (sw *swarm) recordsOf(member model.MemberID) (records int) {
	for i := sw.newestOf(member); i != noPeer; i = sw.peers[i].older {
		records++
	}
	return records
}

// withinQuota reports whether a member may have another record on a torrent.
func (s *Shard) withinQuota(sw *swarm, member model.MemberID) bool {
	records := sw.recordsOf(member)
	spares := s.spares[member] + s.retired.Owned(uint64(member))
	return records == 0 || records < RecordsPerMemberMax && spares < s.sparesMax()
}

func (s *Shard) sparesMax() int { return SpareRecordsMax / s.layout.TorrentShards }

// recordFor returns an unlisted record for the unknown peer that sends a.
func (s *Shard) recordFor(sw *swarm, a *model.Announce) int32 {
	if !s.withinQuota(sw, a.Member) {
		if i := sw.leastNeeded(a); i != noPeer {
			s.reassign(sw, i, a)
			return i
		}
	}
	i := s.succeed(sw, a)
	if i == noPeer {
		i = s.addRecord(sw, &peer{member: a.Member, id: a.PeerID, role: roleGone, heardAtMs: s.clock.NowMs})
	}
	s.counters.begin(&sw.peers[i], a, s.clock.NowMs)
	return i
}

// leastNeeded returns the member's record that the peer which sends a should take over.
// It returns noPeer if they are few, and all of clients that are live elsewhere.
func (sw *swarm) leastNeeded(a *model.Announce) int32 {
	best, bestRank := int32(noPeer), 0
	full := sw.recordsOf(a.Member) >= RecordsPerMemberMax
	for i := sw.newestOf(a.Member); i != noPeer; i = sw.peers[i].older {
		p, rank := &sw.peers[i], 0
		switch {
		case p.role == roleAlias:
			continue
		case !p.listed() || sw.listensAt(p, a.Addr):
			// One record takes them all, so that few have to be searched for former peers.
			rank = 2 + int(p.flags&flagReassigned)
		case full:
			rank = 1
		}
		if rank > bestRank || rank == bestRank && rank > 0 && p.heardAtMs <= sw.peers[best].heardAtMs {
			best, bestRank = i, rank
		}
	}
	return best
}

// reassign gives the record i to the peer that sends a, with a as its base.
func (s *Shard) reassign(sw *swarm, i int32, a *model.Announce) {
	if sw.peers[i].listed() {
		s.unlist(sw, i)
	}
	p := sw.edit(i)
	s.noteForgotten(sw, p)
	sw.setEndpoints(p, endpoints{})
	p.id, p.flags, p.heardAtMs, p.unsettledMs = a.PeerID, p.flags|flagReassigned, s.clock.NowMs, 0
	s.editCounter(p, func(r *count.Record) { r.Reassign(a, s.clock.NowMs) })
}

// formerRecord returns the record that the peer which sends a has lost to another, or noPeer.
func (s *Shard) formerRecord(sw *swarm, a *model.Announce) int32 {
	var r count.Record
	for i := sw.newestOf(a.Member); i != noPeer; i = sw.peers[i].older {
		if p := &sw.peers[i]; p.flags&flagReassigned != 0 {
			s.counters.read(p, &r)
			if held, _ := r.Remembers(a); held {
				return i
			}
		}
	}
	return noPeer
}

// returnTo applies the announce of a peer that has lost the record i. One that is no
// replay shows that the peer lives, and gets the record back.
func (s *Shard) returnTo(sw *swarm, i int32, a *model.Announce) {
	var r count.Record
	s.counters.read(&sw.peers[i], &r)
	if _, replay := r.Remembers(a); !replay && !a.CountOnly && a.Event != model.EventStopped {
		s.reassign(sw, i, a)
		s.join(sw, i, a, count.Summary{}, false)
	}
}

// addRecord appends an unlisted record to a swarm, and returns its index.
func (s *Shard) addRecord(sw *swarm, p *peer) int32 {
	if n := len(sw.peers); n == cap(sw.peers) && n < packedItemsMax {
		s.packing.loose++
	}
	i := sw.add(p)
	if sw.peers[i].older != noPeer {
		s.spares[p.member]++
	}
	return i
}

// countSpares adds each of a swarm's spare records to its member's count, sign times.
func (s *Shard) countSpares(sw *swarm, sign int) {
	for i := range sw.peers {
		if p := &sw.peers[i]; p.older != noPeer {
			s.spares[p.member] += sign
			if s.spares[p.member] == 0 {
				delete(s.spares, p.member)
			}
		}
	}
}
