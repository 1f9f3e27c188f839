package torrent

import (
	"maps"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// waits has the torrents in which some peer's bytes wait for a request, and since when.
type waits map[model.InfoHash]int64

// Code implements codec.Value.
func (w *waits) Code(c *codec.Coder) {
	codec.MapFunc(c, (*map[model.InfoHash]int64)(w), model.InfoHash.Compare,
		func(c *codec.Coder, hash *model.InfoHash) { hash.Code(c) }, func(c *codec.Coder, atMs *int64) { codec.Int(c, atMs) })
}

func (w *waits) note(hash model.InfoHash, sinceMs int64) {
	if *w == nil {
		*w = waits{}
	}
	if _, noted := (*w)[hash]; !noted {
		(*w)[hash] = sinceMs
	}
}

// settleWaits counts the bytes that have waited until their client's next announce was overdue.
func (s *Shard) settleWaits(unbounded bool) {
	dueMs, budget := s.policy.DueAfterMs(), sweepPeersMax
	silentMs, due := s.clock.Ago(dueMs), maps.Clone(s.waits)
	maps.DeleteFunc(due, func(_ model.InfoHash, sinceMs int64) bool { return sinceMs >= silentMs })
	for _, hash := range slices.SortedFunc(maps.Keys(due), model.InfoHash.Compare) {
		if budget <= 0 && !unbounded {
			return
		}
		delete(s.waits, hash)
		sw := s.changing(hash)
		for i := int32(0); sw != nil && int(i) < len(sw.peers); i, budget = i+1, budget-1 {
			if s.bitsOf(&sw.peers[i])&accountWaits != 0 && s.settleWaiting(sw, i) {
				s.waits.note(hash, s.clock.Ago(dueMs-dueMs/4))
			}
		}
	}
}

// settleWaiting counts the bytes of a record that have waited for a request which has not come, and reports whether others still wait.
func (s *Shard) settleWaiting(sw *swarm, i int32) bool {
	var k account
	p := sw.edit(i)
	s.load(p, &k)
	from, left := k.paid(), k.latest().Left
	counted := k.counter.Settle(s.arrival())
	b := k.terms.bill(from, k.paid(), k.terms.lastOffered(), false)
	k.waits = k.counter.Waits(s.arrival())
	if s.store(p, &k); counted == (proof.Pair{}) {
		return k.waits
	}
	sw.changedAtMs = s.clock.NowMs
	s.book(sw, p, evidence.Claim{
		Member: p.member, Period: model.Period{FromMs: min(p.currentAtMs(), b.fromMs), ToMs: s.clock.NowMs},
		LeftBefore: left, LeftAfter: left, AfterReset: true, Stopped: !p.listed(),
	}, &b)
	if s.queueUsage(sw, p, &b, false); !k.waits {
		p.staleMs = 0
	}
	return k.waits
}
