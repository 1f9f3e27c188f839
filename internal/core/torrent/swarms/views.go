package swarms

import (
	"cmp"
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// These answer from the rows and the schedules what would otherwise take every swarm to be unpacked.

// Len counts the swarms.
func (s *Store) Len() int { return s.sweepQueue.len() }

// Nth returns the swarm at a position in the sweep queue.
func (s *Store) Nth(position int) *Swarm {
	return s.swarmAt(s.sweepQueue.first + rowNumber(position))
}

// ChangedSince returns, in order, the first most hashes from one on of the swarms that have changed since a time.
func (s *Store) ChangedSince(sinceMs int64, from model.InfoHash, most int) []model.InfoHash {
	return s.sweepQueue.firstByHash(from, most, func(r *row) bool {
		if r.unpacked {
			return s.unpacked[r.hash].ChangedAtMs >= sinceMs
		}
		return r.changedAtMs >= sinceMs
	})
}

// CountPending counts the swarms with a window that is not final.
func (s *Store) CountPending() int { return s.sweepQueue.pending() }

// VisitOpen calls f, in no order and until it returns false, for the swarms whose oldest window is open and pending by a time.
func (s *Store) VisitOpen(atMs int64, f func(*Swarm) bool) {
	s.sweepQueue.at(stageOpen).visit(atMs, func(entry *scheduled) bool { return f(s.swarmAt(entry.row)) })
}

// VisitSealed does the same for all whose oldest window is sealed.
func (s *Store) VisitSealed(f func(*Swarm) bool) {
	s.sweepQueue.at(stageSealed).visit(math.MaxInt64, func(entry *scheduled) bool { return f(s.swarmAt(entry.row)) })
}

// HasSealedBy reports whether a sealed window was pending by a time.
func (s *Store) HasSealedBy(atMs int64) bool {
	entries := s.sweepQueue.at(stageSealed).entries
	return len(entries) > 0 && entries[0].pendingAtMs <= atMs
}

// SealableWeight sums the weights of the windows that can be sealed.
func (s *Store) SealableWeight() (weight int64) {
	s.sweepQueue.at(stageOpen).visit(window.DueThroughMs(&s.Clock, &s.Policy), func(entry *scheduled) bool {
		if !s.sweepQueue.row(entry.row).unpacked {
			weight += int64(entry.weight)
			return true
		}
		buffer := s.swarmAt(entry.row).Buffer
		if _, ok := buffer.Sealable(&s.Clock, &s.Policy); ok {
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
		s.sweepQueue.at(stage).visit(math.MaxInt64, func(entry *scheduled) bool {
			if row := s.sweepQueue.row(entry.row); row.unpacked || row.members&bits == bits {
				f(s.swarmAt(entry.row))
			}
			return true
		})
	}
}

// VisitBusy calls f for the swarms that have a buffer and are not idle, all round the queue from a position.
// It may pass nil for one that only waits for its window, and so has nothing to audit.
func (s *Store) VisitBusy(first int, f func(*Swarm)) {
	q := s.sweepQueue
	for i := range q.len() {
		r := q.row(q.first + rowNumber((first+i)%q.len()))
		if !r.unpacked {
			if r.surveyed {
				f(nil)
			}
		} else if sw := s.unpacked[r.hash]; sw.Buffer != nil && !s.isIdle(sw) {
			f(sw)
		}
	}
}

// VisitLeeched calls add for the swarms with a leecher. It may read only their hash, their storm and what codeAges codes.
func (s *Store) VisitLeeched(add func(*Swarm)) {
	for _, r := range s.sweepQueue.all() {
		if !r.unpacked && r.leechers > 0 {
			head := s.sweepQueue.peek(r)
			add(&head)
		} else if r.unpacked && len(s.unpacked[r.hash].lists[RoleLeecher]) > 0 {
			add(s.unpacked[r.hash])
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
	for n, r := range s.sweepQueue.all() {
		if !r.unpacked && !r.mayBeHot(census.Hot, s.Clock.NowMs) {
			census.Seeders += int64(r.listed - r.leechers - r.partialSeeds)
			census.Leechers += int64(r.leechers + r.partialSeeds)
			census.PeerRecords += int64(r.records)
			continue
		}
		s.Settle(0)
		sw := s.swarmAt(n)
		counts := sw.Counts()
		census.Seeders += counts.Seeders
		census.Leechers += counts.Leechers
		census.PeerRecords += int64(len(sw.peers))
		perMin := sw.Rate.perMinute(s.Clock.NowMs)
		position, _ := slices.BinarySearchFunc(census.Hot, perMin, func(h HotTorrent, perMin int64) int {
			return cmp.Or(cmp.Compare(perMin, h.AnnouncesPerMin), -1)
		})
		if perMin > 0 && position < hotTorrentsMax {
			census.Hot = slices.Insert(census.Hot, position, HotTorrent{InfoHash: sw.Hash, Counts: counts, AnnouncesPerMin: perMin})
			census.Hot = census.Hot[:min(len(census.Hot), hotTorrentsMax)]
		}
	}
	return census
}

// Sweep gives expire, in the queue's order, the swarms that were last swept by a time, until they have had so many records.
// It drops those for which that returns true, which must be empty.
func (s *Store) Sweep(dueAtMs int64, records int, expire func(*Swarm) (empty bool)) {
	s.shrinkUnpacked()
	for q := s.sweepQueue; q.len() > 0 && records > 0; {
		s.Settle(0)
		sw := s.swarmAt(q.first)
		if sw.sweptAtMs > dueAtMs {
			break
		}
		records -= len(sw.peers) + 1
		if sw.Preserve(); expire(sw) {
			q.setBody(sw.row, nil)
			q.pop()
			s.packer.touched = s.packer.touched[:0]
			s.discard(sw)
			continue
		}
		sw.sweptAtMs = s.Clock.NowMs
		sw.row = q.push(q.pop())
		s.Settle(0) // at once, since its body still names its former row
	}
}

// BeginQuery comes before a call that changes nothing, and EndQuery after it.
func (s *Store) BeginQuery() { s.packer.reading = true }

// NeverPack keeps every swarm unpacked. It is for the twin that tests compare a shard with.
func (s *Store) NeverPack() { s.packer.never = true }

// CountPacked counts the swarms that are packed.
func (s *Store) CountPacked() int { return s.sweepQueue.len() - len(s.unpacked) }
