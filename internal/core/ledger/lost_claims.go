package ledger

import (
	"maps"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

// A salvage, or a restore with gaps, can leave upload pending whose claim or finding is lost. Which upload that is shows only
// once all that survived has been judged. So the shard follows each member's upload from before the restore that has no
// verdict, as a surplus under no torrent. What is left of it when surpluses end is held with them, at its plain worth.

// beforeRestore says which usage and findings are from before such a restore. It exists only at feature level 7.
type beforeRestore struct {
	// marks has each source's last batch with such usage, and is empty while nothing is followed.
	marks map[fsm.Group]uint64
	// throughStartMs is the time by which their windows began.
	throughStartMs int64
}

func (b *beforeRestore) Code(c *codec.Coder) {
	codec.Map(c, &b.marks, codec.Uint[fsm.Group], codec.Uint[uint64])
	codec.Int(c, &b.throughStartMs)
}

// FollowLostClaims ends the entry of a restore that may have lost some. No replica calls it.
func (s *Shard) FollowLostClaims(marks map[fsm.Group]uint64, throughStartMs int64) {
	s.beforeRestore = beforeRestore{marks, throughStartMs}
	maps.DeleteFunc(s.ahead.pairs, func(pair Pair, _ surplus) bool { return pair.InfoHash == model.InfoHash{} })
	ahead := map[model.MemberID]int64{}
	for pair, surplus := range s.ahead.pairs {
		ahead[pair.Member] += surplus.uploaded
	}
	for i := range s.accounts.rows {
		account := s.accounts.at(&s.accounts.rows[i])
		s.addUnjudged(account.Member, account.Pending()-ahead[account.Member])
	}
}

func (s *Shard) addUnjudged(member model.MemberID, bytes int64) {
	if bytes == 0 {
		return
	}
	if s.ahead.pairs == nil {
		s.ahead.pairs = map[Pair]surplus{}
	}
	bytes += s.ahead.pairs[Pair{Member: member}].uploaded
	s.ahead.pairs[Pair{Member: member}] = surplus{uploaded: bytes, weighted: bytes, forgotten: true}
}

// followUsage comes before a batch is netted.
func (s *Shard) followUsage(batch *outbox.Batch) {
	if batch.Seq <= s.beforeRestore.marks[batch.Source] {
		for i := range batch.Usage {
			s.addUnjudged(batch.Usage[i].Member, batch.Usage[i].Uploaded)
		}
	}
}

func (s *Shard) followFinding(f *evidence.Finding) {
	if len(s.beforeRestore.marks) > 0 && f.WindowStartMs <= s.beforeRestore.throughStartMs {
		s.addUnjudged(f.Member, -f.Claimed)
	}
}
