package torrent

import (
	"encoding/binary"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
)

// A torrent's totals outlast its swarm. The state keeps only what Apply must read, which is
// the snatches that a reply shows, until the torrent is deleted. From feature level 2 the
// seeding time goes to the archive, under a key for each swarm that has expired.

const seededPrefix = 's'

func seededKey(hash model.InfoHash, expiredAtMs uint64) []byte {
	return fsm.AppendKey(slices.Concat([]byte{seededPrefix}, hash[:]), expiredAtMs)
}

func parseSeededKey(key []byte) (hash model.InfoHash, expiredAtMs int64) {
	return model.InfoHash(key[1:]), int64(binary.BigEndian.Uint64(key[1+len(hash):]))
}

type archivedSeeding struct{ ms int64 }

func (a *archivedSeeding) Code(c *codec.Coder) { codec.Int(c, &a.ms) }

// keepTotals comes when a swarm expires.
func (s *Shard) keepTotals(sw *swarms.Swarm) {
	past := sw.Totals
	if s.frame.Policy.Follows(model.ColdRecords) && past.SeededMs != 0 {
		s.archive.Put(seededKey(sw.Hash, uint64(s.frame.Clock.NowMs)), codec.Encode(&archivedSeeding{past.SeededMs}))
		past.SeededMs = 0
	}
	if past != (swarms.Totals{}) {
		s.swarms.Dormant[sw.Hash] = past
	}
}

// forgetTotals drops what a torrent's expired swarms have left.
func (s *Shard) forgetTotals(hash model.InfoHash) {
	delete(s.swarms.Dormant, hash)
	if s.frame.Policy.Follows(model.ColdRecords) {
		s.archive.DeleteRange(seededKey(hash, 0), seededKey(hash, uint64(s.frame.Clock.NowMs)+1))
	}
}

// addArchivedSeeding adds the seeding time of a torrent's expired swarms to *ms.
func (s *Shard) addArchivedSeeding(ms *int64, hash model.InfoHash) error {
	if !s.frame.Policy.Follows(model.ColdRecords) {
		return nil
	}
	sum, err := s.sumSeeding(&seedingRequest{hash: hash})
	*ms = model.Add(*ms, sum.ms)
	return err
}

// seedingRequest selects the swarms of a torrent that expired after a time.
type seedingRequest struct {
	hash    model.InfoHash
	afterMs int64
}

func (r *seedingRequest) Code(c *codec.Coder) {
	r.hash.Code(c)
	codec.Int(c, &r.afterMs)
}

var readSeeding = fsm.Query(190, (*Shard).sumSeeding).Since(model.Level5)

func (s *Shard) sumSeeding(r *seedingRequest) (sum archivedSeeding, err error) {
	after, through := seededKey(r.hash, uint64(r.afterMs)), seededKey(r.hash, uint64(s.frame.Clock.NowMs))
	if r.afterMs < s.frame.Clock.NowMs {
		err = fsm.Scan(s.archive, after, through, func(_ []byte, a *archivedSeeding) bool {
			sum.ms = model.Add(sum.ms, a.ms)
			return true
		})
	}
	return sum, err
}

// EarlierSeededMs returns the seeding time that a torrent has left in the shards that held it before splits. They
// are not told of its deletions, so only what expired since it was last registered counts. It needs SeedingOutlastsSplits.
func EarlierSeededMs(caller fsm.Caller, layout fsm.Layout, hash model.InfoHash, registeredAtMs int64) (ms int64, _ error) {
	lineage := layout.Lineage(layout.TorrentGroup(hash))
	for _, shard := range lineage[:len(lineage)-1] {
		left, err := readSeeding.Call(caller, shard, &seedingRequest{hash, registeredAtMs})
		if err != nil {
			return 0, err
		}
		ms = model.Add(ms, left.ms)
	}
	return ms, nil
}
