package torrent

import "github.com/lanternhold/lanternhold/internal/core/model"

// RecordsInSwarm returns how many records each announce of a member has to walk.
func (s *Shard) RecordsInSwarm(hash model.InfoHash, member model.MemberID) int {
	return s.swarms[hash].recordsOf(member)
}
