package torrent

import (
	"math"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// RecordsInSwarm returns how many records each announce of a member has to walk.
func (s *Shard) RecordsInSwarm(hash model.InfoHash, member model.MemberID) int {
	defer s.settle(0)
	return s.swarm(hash).recordsOf(member)
}

// ShareQuota gives the shard the quota of one among so many, although it holds every torrent.
func (s *Shard) ShareQuota(shards int) { s.undivided = undividedQuota{shards, math.MaxInt64} }

// NeverPack keeps every swarm unpacked.
func (s *Shard) NeverPack() { s.packer.never = true }

// PackedSwarms counts them.
func (s *Shard) PackedSwarms() int { return s.sweepQueue.len() - len(s.unpacked) }

// BackUpPercent gives each unfinished download the multiplier of its backup, as a restore did up to feature level 5.
func (s *Shard) BackUpPercent(percent model.Percent) {
	s.backedUpPercents = map[subject]model.Percent{}
	for sw := range s.allSwarms() {
		for i := range sw.peers {
			if p := &sw.peers[i]; p.role != roleAlias && s.counted(p).Left() > 0 {
				s.backedUpPercents[subject{p.member, sw.hash}] = percent
			}
		}
	}
}
