package torrent

import (
	"maps"
	"math"
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/account"
	"github.com/lanternhold/lanternhold/internal/core/torrent/frame"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
)

// Bytes may wait for a missing seq, or for their client's next announce. Their client may never be heard again, so a tick ends that wait.

// waits has the members and torrents with such bytes, and since when. Their accounts have the rest.
type waits map[frame.Subject]int64

// Code implements codec.Value.
func (w *waits) Code(c *codec.Coder) {
	codec.MapFunc(c, (*map[frame.Subject]int64)(w), frame.Subject.Compare,
		func(c *codec.Coder, who *frame.Subject) { who.CodeSubject(c) }, func(c *codec.Coder, sinceMs *int64) { codec.Int(c, sinceMs) })
}

// waitsPerTickMax keeps a tick to a few milliseconds, and looksPerWait is how often a wait that has not ended is looked at again.
const waitsPerTickMax, looksPerWait = 2048, 8

// waitBytesPerTickMax does the same where accounts are large.
const waitBytesPerTickMax = 1 << 20

func (s *Shard) noteWait(who frame.Subject, k *account.Account, sinceMs int64) {
	if k.Counter.Waiting() == (proof.Pair{}) {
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
	beforeMs := s.frame.Clock.Ago(proof.ShortestWaitMs(&s.frame.Policy))
	var due []frame.Subject
	for who, sinceMs := range s.waits {
		if sinceMs < beforeMs {
			due = append(due, who)
		}
	}
	if slices.SortFunc(due, frame.Subject.Compare); !unbounded {
		due = due[:min(len(due), waitsPerTickMax)]
	}
	bytes, bounded := 0, !unbounded && s.frame.Policy.Follows(model.BoundedWalks)
	for _, who := range due {
		if bytes += s.lapse(who, s.frame.Clock.Ago); bounded && bytes >= waitBytesPerTickMax {
			return
		}
	}
}

// lapse counts a subject's bytes that have waited for long enough, and returns the size of its accounts. ago returns the time so long ago.
func (s *Shard) lapse(who frame.Subject, ago func(ms int64) int64) (bytes int) {
	delete(s.waits, who)
	sw, waitMs := s.swarms.Changing(who.Hash), proof.ShortestWaitMs(&s.frame.Policy)
	if sw == nil {
		return 0
	}
	var k account.Account
	for i := sw.NewestOf(who.Member); i != swarms.NoPeer; i = sw.At(i).Older {
		bytes += s.swarms.AccountBytes(sw.At(i))
		// A frozen account's bytes count in its hybrid's other swarm.
		if s.swarms.LoadAccount(sw.At(i), &k); !k.Turn.Others && !k.Heritage.Present && k.Terms.OfferCount > 0 {
			from := k.Paid()
			k.Counter.Lapse(&s.frame.Policy, ago)
			s.noteWait(who, &k, s.frame.Clock.Ago(waitMs-waitMs/looksPerWait))
			s.recordLapse(sw, sw.Edit(i), &k, from)
		}
	}
	return bytes
}

// endWaitsOf is for a member that will send no further request.
func (s *Shard) endWaitsOf(member model.MemberID) {
	due := slices.DeleteFunc(slices.Collect(maps.Keys(s.waits)), func(who frame.Subject) bool { return who.Member != member })
	slices.SortFunc(due, frame.Subject.Compare)
	for _, who := range due {
		s.lapse(who, func(int64) int64 { return math.MaxInt64 })
	}
}

// recordLapse stores k, and books what it has counted since it stood at from.
func (s *Shard) recordLapse(sw *swarms.Swarm, p *swarms.Peer, k *account.Account, from proof.Pair) {
	to, left := k.Paid(), k.Latest().Left
	b := s.teller.PriceLapse(k, from)
	s.watch.LeaveOutPrepaid(sw, p, &b)
	if s.swarms.SaveAccount(p, k); to == from {
		return
	}
	sw.ChangedAtMs = s.frame.Clock.NowMs
	s.book(sw, p, evidence.Claim{
		Member: p.Member, Period: model.Period{FromMs: min(p.CurrentAtMs(), b.FromMs), ToMs: s.frame.Clock.NowMs},
		LeftBefore: left, LeftAfter: left, AfterReset: true, Stopped: !p.Listed(),
	}, &b)
	s.queueUsage(sw, p, &b, false)
}

// settleAway counts the request that waits in a record, once its client's own endpoint has been silent for long enough.
func (s *Shard) settleAway(sw *swarms.Swarm, i int32) {
	if p := sw.At(i); p.StaleMs == 0 || !account.HoldsAway(s.swarms.Counters.Get(p)) {
		return
	}
	var k account.Account
	if s.swarms.LoadAccount(sw.At(i), &k); k.HomeAtMs > s.frame.Clock.Ago(proof.AwayIntervals*s.frame.Policy.IntervalMs) {
		return
	}
	p, left := sw.Edit(i), k.Latest().Left
	home := model.Announce{Member: p.Member, InfoHash: sw.Hash, PeerID: p.ID, Addr: sw.EndpointLike(p, netip.AddrPort{})}
	b, leftAfter, moved := s.teller.CountAway(&k, &home)
	s.watch.LeaveOutPrepaid(sw, p, &b)
	if s.swarms.SaveAccount(p, &k); !moved {
		return
	}
	sw.ChangedAtMs = s.frame.Clock.NowMs
	s.book(sw, p, evidence.Claim{
		Member: p.Member, Period: model.Period{FromMs: p.CurrentAtMs(), ToMs: s.frame.Clock.NowMs}, LeftBefore: left, LeftAfter: leftAfter, Stopped: !p.Listed(),
	}, &b)
	s.queueUsage(sw, p, &b, false)
}
