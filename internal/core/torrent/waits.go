package torrent

import (
	"maps"
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Bytes may wait for a missing seq, or for their client's next announce. Their client may never be heard again, so a tick ends that wait.

// waits has the members and torrents with such bytes, and since when. Their accounts have the rest.
type waits map[subject]int64

// Code implements codec.Value.
func (w *waits) Code(c *codec.Coder) {
	codec.MapFunc(c, (*map[subject]int64)(w), subject.compare,
		func(c *codec.Coder, who *subject) { who.code(c) }, func(c *codec.Coder, sinceMs *int64) { codec.Int(c, sinceMs) })
}

// waitsPerTickMax keeps a tick to a few milliseconds, and looksPerWait is how often a wait that has not ended is looked at again.
const waitsPerTickMax, looksPerWait = 2048, 8

func (s *Shard) noteWait(who subject, k *account, sinceMs int64) {
	if k.counter.Waiting() == (proof.Pair{}) {
		return
	}
	if s.waits == nil {
		s.waits = waits{}
	}
	if _, noted := s.waits[who]; !noted {
		s.waits[who] = sinceMs
	}
}

func (s *Shard) endWaits(unbounded bool) {
	beforeMs := s.clock.Ago(proof.ShortestWaitMs(&s.policy))
	var due []subject
	for who, sinceMs := range s.waits {
		if sinceMs < beforeMs {
			due = append(due, who)
		}
	}
	if slices.SortFunc(due, subject.compare); !unbounded {
		due = due[:min(len(due), waitsPerTickMax)]
	}
	for _, who := range due {
		s.lapse(who, s.clock.Ago)
	}
}

// lapse counts a subject's bytes that have waited for long enough. ago returns the time so long ago.
func (s *Shard) lapse(who subject, ago func(ms int64) int64) {
	delete(s.waits, who)
	sw, waitMs := s.changing(who.hash), proof.ShortestWaitMs(&s.policy)
	if sw == nil {
		return
	}
	var k account
	for i := sw.newestOf(who.member); i != noPeer; i = sw.peers[i].older {
		// A frozen account's bytes count in its hybrid's other swarm.
		if s.load(&sw.peers[i], &k); !k.turn.others && !k.heritage.present && k.terms.offerCount > 0 {
			from := k.paid()
			k.counter.Lapse(&s.policy, ago)
			s.noteWait(who, &k, s.clock.Ago(waitMs-waitMs/looksPerWait))
			s.recordLapse(sw, sw.edit(i), &k, from)
		}
	}
}

// endWaitsOf is for a member that will send no further request.
func (s *Shard) endWaitsOf(member model.MemberID) {
	due := slices.DeleteFunc(slices.Collect(maps.Keys(s.waits)), func(who subject) bool { return who.member != member })
	slices.SortFunc(due, subject.compare)
	for _, who := range due {
		s.lapse(who, func(int64) int64 { return math.MaxInt64 })
	}
}

// recordLapse stores k, and books what it has counted since it stood at from.
func (s *Shard) recordLapse(sw *swarm, p *peer, k *account, from proof.Pair) {
	to, left := k.paid(), k.latest().Left
	b := s.billUnannounced(sw, p, k, from, k.terms.offers[k.terms.offerCount-1].multipliers)
	if s.store(p, k); to == from {
		return
	}
	sw.changedAtMs = s.clock.NowMs
	s.book(sw, p, evidence.Claim{
		Member: p.member, Period: model.Period{FromMs: min(p.currentAtMs(), b.fromMs), ToMs: s.clock.NowMs},
		LeftBefore: left, LeftAfter: left, AfterReset: true, Stopped: !p.listed(),
	}, &b)
	s.queueUsage(sw, p, &b, false)
}
