package torrent

import (
	"math"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/frame"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
)

// RecordsInSwarm returns how many records each announce of a member has to walk.
func (s *Shard) RecordsInSwarm(hash model.InfoHash, member model.MemberID) int {
	defer s.swarms.Settle(0)
	return s.swarms.Find(hash).RecordsOf(member)
}

// ShareQuota gives the shard the quota of one among so many, although it holds every torrent.
func (s *Shard) ShareQuota(shards int) { s.registry.ShareQuota(shards, math.MaxInt64) }

// NeverPack keeps every swarm unpacked.
func (s *Shard) NeverPack() { s.swarms.NeverPack() }

// NeverShort has every announce take the long way.
func (s *Shard) NeverShort() { s.passage.neverShort = true }

// TookShortPath reports whether the last announce did.
func (s *Shard) TookShortPath() bool { return s.passage.short }

// PackedSwarms counts them.
func (s *Shard) PackedSwarms() int { return s.swarms.CountPacked() }

// BackUpPercent gives each unfinished download the multiplier of its backup, as a restore did up to feature level 5.
func (s *Shard) BackUpPercent(percent model.Percent) {
	s.teller.BackedUpPercents = map[frame.Subject]model.Percent{}
	for sw := range s.swarms.All() {
		for i := range sw.End() {
			if p := sw.At(i); p.Role != swarms.RoleAlias && s.swarms.Counted(p).Left() > 0 {
				s.teller.BackedUpPercents[frame.Subject{Member: p.Member, Hash: sw.Hash}] = percent
			}
		}
	}
}
