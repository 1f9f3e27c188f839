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
