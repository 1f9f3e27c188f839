package torrent

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A torrent's totals outlast its swarm. The state keeps only what Apply must read, which is
// the snatches that a reply shows, until the torrent is deleted. From feature level 2 the
// seeding time goes to the archive, under a key for each swarm that has expired.

func seededKey(hash model.InfoHash, expiredAtMs uint64) []byte {
	return fsm.AppendKey(slices.Concat([]byte{'s'}, hash[:]), expiredAtMs)
}

type archivedSeeding struct{ ms int64 }

func (a *archivedSeeding) Code(c *codec.Coder) { codec.Int(c, &a.ms) }

// keepTotals comes when a swarm expires.
func (s *Shard) keepTotals(sw *swarm) {
	past := sw.totals
	if s.policy.Follows(model.ColdRecords) && past.seededMs != 0 {
		s.archive.Put(seededKey(sw.hash, uint64(s.clock.NowMs)), codec.Encode(&archivedSeeding{past.seededMs}))
		past.seededMs = 0
	}
	if past != (totals{}) {
		s.dormant[sw.hash] = past
	}
}

// forgetTotals drops what a torrent's expired swarms have left.
func (s *Shard) forgetTotals(hash model.InfoHash) {
	delete(s.dormant, hash)
	if s.policy.Follows(model.ColdRecords) {
		s.archive.DeleteRange(seededKey(hash, 0), seededKey(hash, uint64(s.clock.NowMs)+1))
	}
}

// addArchivedSeeding adds the seeding time of a torrent's expired swarms to *ms.
func (s *Shard) addArchivedSeeding(ms *int64, hash model.InfoHash) error {
	if !s.policy.Follows(model.ColdRecords) {
		return nil
	}
	return fsm.Scan(s.archive, seededKey(hash, 0), seededKey(hash, uint64(s.clock.NowMs)), func(_ []byte, a *archivedSeeding) bool {
		*ms = model.Add(*ms, a.ms)
		return true
	})
}
