package swarms

import (
	"cmp"
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// These answer from the rows and the schedules what would otherwise take every swarm to be opened.

// Nth returns the swarm at a position in the sweep queue.
func (s *Store) Nth(position int) *Swarm { return s.swarmAt(s.sweepQueue[position]) }

// ChangedSince returns, in order, the first most hashes from one on of the swarms that have changed since a time.
func (s *Store) ChangedSince(sinceMs int64, from model.InfoHash, most int) []model.InfoHash {
	return s.table.firstByHash(from, most, func(r *row) bool {
		if r.is(rowOpen) {
			return s.table.swarmOf(r).ChangedAtMs >= sinceMs
		}
		return r.changedAt.ms() >= sinceMs
	})
}

// CountPending counts the swarms with a window that is not final.
func (s *Store) CountPending() int {
	return s.table.at(stageOpen).Len() + s.table.at(stageSealed).Len()
}

// VisitOpen calls f, in no order and until it returns false, for the swarms whose oldest window is open and pending by a time.
func (s *Store) VisitOpen(atMs int64, f func(*Swarm) bool) {
	s.table.at(stageOpen).visit(atMs, func(entry *scheduled) bool { return s.lend(entry.row, f) })
}

// VisitSealed does the same for all whose oldest window is sealed.
func (s *Store) VisitSealed(f func(*Swarm) bool) {
	s.table.at(stageSealed).visit(math.MaxInt64, func(entry *scheduled) bool { return s.lend(entry.row, f) })
}

// HasSealedBy reports whether a sealed window was pending by a time.
func (s *Store) HasSealedBy(atMs int64) bool {
	entries := s.table.at(stageSealed).entries
	return len(entries) > 0 && entries[0].pendingAtMs <= atMs
}

// SealableWeight sums the weights of the windows that can be sealed.
func (s *Store) SealableWeight() (weight int64) {
	s.table.at(stageOpen).visit(window.DueThroughMs(&s.Clock, &s.Policy), func(entry *scheduled) bool {
		if buffer := s.table.bufferOf(s.table.row(entry.row)); buffer == nil {
			weight += int64(entry.weight)
		} else if _, ok := buffer.Sealable(&s.Clock, &s.Policy); ok {
			weight += buffer.Weight()
		}
		return true
	})
	return weight
}

// VisitClaimedBy calls f for at least the swarms in which a member has a claim that is not sealed.
func (s *Store) VisitClaimedBy(member model.MemberID, f func(*Swarm)) {
	bits := memberBits(member)
	for _, stage := range []stage{stageOpen, stageSealed} {
		s.table.at(stage).visit(math.MaxInt64, func(entry *scheduled) bool {
			r := s.table.row(entry.row)
			buffer := s.table.bufferOf(r)
			if buffer == nil && r.members&bits == bits || buffer != nil && buffer.Unsealed(member) > 0 {
				f(s.swarmAt(entry.row))
			}
			return true
		})
	}
}

// VisitBusy calls f for the swarms that have a buffer and are not idle, all round the queue from a position.
// It may pass nil for one that only waits for its window, and so has nothing to audit.
func (s *Store) VisitBusy(first int, f func(*Swarm)) {
	visit := func(sw *Swarm) bool {
		if sw.Buffer != nil && !s.isIdle(sw) {
			f(sw)
		}
		return true
	}
	for _, part := range [...][]rowID{s.sweepQueue[first:], s.sweepQueue[:first]} {
		for _, id := range part {
			switch r := s.table.row(id); {
			case r.object != 0:
				s.lend(id, visit)
			case r.is(rowHasBuffer) && (r.stage() != stageNone || r.leechers > 0 || r.records > idleRecordsMax):
				f(nil)
			}
		}
	}
}

// VisitLeeched calls add for the swarms with a leecher. It may read only their hash, their storm and their plain numbers.
func (s *Store) VisitLeeched(add func(*Swarm)) {
	var head Swarm
	for _, id := range s.sweepQueue {
		if r := s.table.row(id); !r.is(rowOpen) && r.leechers > 0 {
			head.readHead(r, s.table.bodyOf(r))
			add(&head)
		} else if r.is(rowOpen) && len(s.table.swarmOf(r).lists[RoleLeecher]) > 0 {
			add(s.table.swarmOf(r))
		}
	}
}

// Census sums up all swarms.
type Census struct {
	Seeders, Leechers, PeerRecords int64
	// Hot lists the busiest torrents, busiest first.
	Hot []HotTorrent
}

// TakeCensus reads every row.
func (s *Store) TakeCensus() (census Census) {
	add := func(sw *Swarm) bool {
		census.add(sw, s.Clock.NowMs)
		return true
	}
	for _, id := range s.sweepQueue {
		r := s.table.row(id)
		if r.is(rowOpen|rowHasPartialSeeds) || census.isHot(r.rate().perMinute(s.Clock.NowMs)) {
			s.lend(id, add)
			continue
		}
		census.Seeders += int64(r.seeders)
		census.Leechers += int64(r.leechers)
		census.PeerRecords += int64(r.records)
	}
	return census
}

// isHot reports whether a rate has a place among the hottest so far.
func (c *Census) isHot(perMin int64) bool {
	return perMin > 0 && (len(c.Hot) < hotTorrentsMax || perMin > c.Hot[len(c.Hot)-1].AnnouncesPerMin)
}

func (c *Census) add(sw *Swarm, nowMs int64) {
	counts := sw.Counts()
	c.Seeders, c.Leechers, c.PeerRecords = c.Seeders+counts.Seeders, c.Leechers+counts.Leechers, c.PeerRecords+int64(len(sw.peers))
	if perMin := sw.Rate.perMinute(nowMs); c.isHot(perMin) {
		position, _ := slices.BinarySearchFunc(c.Hot, perMin, func(h HotTorrent, perMin int64) int {
			return cmp.Or(cmp.Compare(perMin, h.AnnouncesPerMin), -1)
		})
		c.Hot = slices.Insert(c.Hot, position, HotTorrent{InfoHash: sw.Hash, Counts: counts, AnnouncesPerMin: perMin})
		c.Hot = c.Hot[:min(len(c.Hot), hotTorrentsMax)]
	}
}
