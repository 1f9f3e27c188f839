package torrent

import (
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// sweepPeersMax bounds the records that one tick looks at, to a few
// milliseconds. The rest wait for the next.
const sweepPeersMax = 32768

// sweepPagesMax is the same for the pages of the cold log.
const sweepPagesMax = 4

func (s *Shard) tick(at fsm.Stamp, request *TickRequest) (Work, error) {
	s.advance(at.AtMs, request.Served)
	s.watched = slices.DeleteFunc(s.watched, func(sw *swarm) bool {
		sw.preserve()
		ended := sw.buffer.EndedAudits()
		sw.watched = sw.buffer.Advance(&s.clock, &s.policy, s.noteSilent)
		if sw.storm != nil {
			s.repeatProbes(sw, ended)
		}
		s.reschedule(sw)
		if !sw.watched {
			sw.addresses = nil
		}
		return !sw.watched
	})
	trying := s.closeLateTrials()
	s.traffic.fade(s.clock.NowMs, &s.policy)
	level3{s}.settleDoubts(request.Served)
	s.canaryFleet.Expire(s.moment())
	s.endWaits(request.Served)
	s.forgetEndedDownloads()
	s.listBudgets.expire(s.clock.NowMs)
	s.sweep(request.Served)
	if s.policy.Follows(model.ServedTime) {
		s.outbox.TrimSpilled(s.clock.NowMs, s.archive)
	}
	if s.policy.InputsKeptMs > 0 {
		s.history.Expire(s.clock.NowMs-s.policy.InputsKeptMs, &s.policy)
	}

	work := Work{
		NowMs: s.clock.NowMs, PolicyRevision: s.policy.Revision, Sealed: s.sweepQueue.at(stageSealed).Len() > 0, Outbox: s.outbox.Items() > 0,
		Open: s.sweepQueue.pending(), SpentTokens: s.spentTokens.expire(&s.frame), DeferredCharges: len(s.deferred) > 0,
	}
	if trying || len(s.waits) > 0 {
		work.Open++
	}
	for _, sw := range s.watched {
		if sw.stage == stageNone {
			work.Open++
		}
	}
	s.eachSealable(func(*swarm, model.Period) bool {
		work.Due = true
		return false
	})
	return work, nil
}

// sweep expires what is old in the swarms whose turn it is. Each has one at least
// four times in the life of a listing.
func (s *Shard) sweep(unbounded bool) {
	dueAtMs := s.clock.NowMs - window.SweepEveryMs(&s.policy)
	listedSinceMs, horizonMs := s.clock.Ago(window.ListedMs(&s.policy)), s.clock.Ago(s.policy.HorizonMs())
	s.clock.Forget(horizonMs)
	s.forgetBackedUpPercents()
	s.judged.expire(&s.frame, horizonMs)
	s.tombstones.trim(s.clock.NowMs - tombstoneKeptMs)
	if unbounded {
		s.retired.Expire(horizonMs, math.MaxInt)
	} else {
		s.retired.Expire(horizonMs, sweepPagesMax)
	}
	expirePeers := s.expirePeers
	if !s.policy.Follows(model.CountByProof) {
		expirePeers = level3{s}.expirePeers
	}
	s.shrinkUnpacked()
	for q, budget := s.sweepQueue, sweepPeersMax; q.len() > 0 && (budget > 0 || unbounded); {
		s.settle(0)
		sw := s.swarmAt(q.first)
		if sw.sweptAtMs > dueAtMs {
			break
		}
		budget -= len(sw.peers) + 1
		sw.preserve()
		expirePeers(sw, listedSinceMs, horizonMs)
		if sw.storm != nil && sw.storm.Over(s.clock.NowMs) {
			sw.storm = nil
		}
		if sw.buffer != nil {
			sw.buffer.ExpireTrials(s.clock.NowMs, horizonMs)
		}
		s.sweepCanaries(sw)
		if inUse := sw.watched || sw.hasCanaries; sw.buffer != nil && !inUse && sw.buffer.Expire(horizonMs, &s.policy) {
			sw.buffer = nil
		}
		if len(sw.peers) == 0 && sw.buffer == nil && sw.forgotten == nil {
			s.dropSwarm(sw)
			continue
		}
		sw.sweptAtMs = s.clock.NowMs
		sw.row = q.push(q.pop())
		s.settle(0) // at once, since its body still names its former row
	}
}

// dropSwarm takes the first in the sweep queue, which is empty and the only one touched.
func (s *Shard) dropSwarm(sw *swarm) {
	s.keepTotals(sw)
	s.sweepQueue.setBody(sw.row, nil)
	s.sweepQueue.pop()
	s.packer.touched = s.packer.touched[:0]
	s.trials = slices.DeleteFunc(s.trials, func(t listedTrial) bool { return t.swarm == sw })
	s.discard(sw)
}

// dropPeers forgets the unlisted records that drop selects, from a released swarm.
func (s *Shard) dropPeers(sw *swarm, drop func(*peer) bool) {
	s.countSpares(sw, -1)
	defer s.countSpares(sw, +1)
	sw.compact(func(p *peer) bool {
		dropped := drop(p)
		if dropped {
			s.counters.release(p)
		}
		return dropped
	})
}
