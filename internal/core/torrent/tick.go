package torrent

import (
	"math"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/account"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// sweepPeersMax bounds the records that one tick looks at, to a few
// milliseconds. The rest wait for the next.
const sweepPeersMax = 32768

// BriefTicks sweep as much as one that is not brief, in about a millisecond each.
const BriefTicks = 8

// sweepPagesMax is the same for the pages of the cold log.
const sweepPagesMax = 4

func (s *Shard) tick(at fsm.Stamp, request *TickRequest) (Work, error) {
	s.advance(at.AtMs, request.Served)
	auditing := s.watch.AdvanceAudits()
	level3{s}.settleDoubts(request.Served)
	s.watch.ExpireFleet()
	s.endWaits(request.Served)
	s.registry.ForgetEndedDownloads()
	s.lister.ExpireBudgets()
	sweeping := s.sweep(request)
	if s.frame.Policy.Follows(model.ServedTime) {
		s.outbox.TrimSpilled(s.frame.Clock.NowMs, s.archive)
	}
	if s.frame.Policy.InputsKeptMs > 0 {
		s.sealer.History.Expire(s.frame.Clock.NowMs-s.frame.Policy.InputsKeptMs, &s.frame.Policy)
	}

	work := Work{
		NowMs: s.frame.Clock.NowMs, PolicyRevision: s.frame.Policy.Revision, Sealed: s.swarms.HasSealedBy(math.MaxInt64), Outbox: s.outbox.Items() > 0,
		Open: s.swarms.CountPending() + s.watch.CountOnlyWatched(), SpentTokens: s.teller.ExpireTokens(), DeferredCharges: s.teller.HasDeferred(),
		Sweeping: sweeping,
	}
	if auditing || len(s.waits) > 0 {
		work.Open++
	}
	s.sealer.EachSealable(func(*swarms.Swarm, model.Period) bool {
		work.Due = true
		return false
	})
	return work, nil
}

// sweep expires what is old in the swarms whose turn it is. Each has one at least
// four times in the life of a listing. It reports whether a brief one may have left some.
func (s *Shard) sweep(request *TickRequest) (more bool) {
	dueAtMs := s.frame.Clock.NowMs - window.SweepEveryMs(&s.frame.Policy)
	listedSinceMs, horizonMs := s.frame.Clock.Ago(window.ListedMs(&s.frame.Policy)), s.frame.Clock.Ago(s.frame.Policy.HorizonMs())
	s.frame.Clock.Forget(horizonMs)
	s.teller.ForgetBackedUpPercents()
	s.teller.ExpireSteps(horizonMs)
	s.sealer.ExpireJudged(horizonMs)
	records, pages := sweepPeersMax, sweepPagesMax
	brief := request.Brief && s.frame.Policy.Follows(model.BriefSweeps)
	if request.Served {
		records, pages = math.MaxInt, math.MaxInt
	} else if brief {
		records /= BriefTicks
	}
	s.registry.ExpireEnded(horizonMs, pages)
	expirePeers := s.expirePeers
	if !s.frame.Policy.Follows(model.CountByProof) {
		expirePeers = level3{s}.expirePeers
	}
	rules := swarms.Sweeper{DueAtMs: dueAtMs, Records: records, IsQuiet: s.quietRecords(listedSinceMs, horizonMs)}
	rules.Expire = func(sw *swarms.Swarm, quiet bool) (empty bool) {
		if !quiet {
			expirePeers(sw, listedSinceMs, horizonMs)
		}
		s.watch.SweepAudits(sw, horizonMs)
		if inUse := sw.Watched || sw.HasCanaries; sw.Buffer != nil && !inUse && sw.Buffer.Expire(horizonMs, &s.frame.Policy) {
			sw.Buffer = nil
		}
		if empty = sw.Len() == 0 && sw.Buffer == nil && sw.Forgotten == nil; empty {
			s.keepTotals(sw)
			s.watch.ForgetTrials(sw)
		}
		return empty
	}
	return s.swarms.Sweep(&rules) && brief
}

// TickRequest is Tick's request.
type TickRequest struct {
	// Served says that the time since the last stamp was no outage, however long.
	// A backtest sets it when it skips ahead.
	Served bool
	// Brief needs model.BriefSweeps.
	Brief bool
}

// Code implements codec.Value.
func (r *TickRequest) Code(c *codec.Coder) {
	if codec.Bool(c, &r.Served); codec.Tail(c, r.Brief) {
		codec.Bool(c, &r.Brief)
	}
}

// Work is Tick's reply. It says which of the pipeline's steps have something to do.
type Work struct {
	NowMs          int64
	PolicyRevision uint64
	Due            bool
	Sealed         bool
	Outbox         bool
	// Open counts the torrents with a window, session or audit that is not yet final.
	Open int
	// SpentTokens says that CutSpentTokens has something to return.
	SpentTokens bool
	// DeferredCharges says the same of SettleCharges.
	DeferredCharges bool
	// Sweeping says that a brief tick has left swarms for another.
	Sweeping bool
}

// Code implements codec.Value.
func (w *Work) Code(c *codec.Coder) {
	codec.Int(c, &w.NowMs)
	codec.Uint(c, &w.PolicyRevision)
	codec.Bool(c, &w.Due)
	codec.Bool(c, &w.Sealed)
	codec.Bool(c, &w.Outbox)
	codec.Int(c, &w.Open)
	if codec.Tail(c, w.SpentTokens || w.DeferredCharges || w.Sweeping) {
		codec.Flags(c, &w.SpentTokens, &w.DeferredCharges, &w.Sweeping)
	}
}

// quietRecords returns a test for the records that expirePeers surely leaves alone.
func (s *Shard) quietRecords(listedSinceMs, horizonMs int64) func(*swarms.Peer, []byte) bool {
	endedAtMs, replacedAtMs := s.frame.Clock.Ago(2*window.ListedMs(&s.frame.Policy)), s.frame.Clock.Ago(s.frame.Policy.DueAfterMs())
	return func(p *swarms.Peer, counted []byte) bool {
		sinceMs := endedAtMs
		if p.Listed() {
			sinceMs = listedSinceMs
		} else if p.Flags&swarms.FlagReplaced != 0 {
			sinceMs = replacedAtMs
		}
		return p.HeardAtMs >= max(sinceMs, horizonMs) && (p.StaleMs == 0 || !account.HoldsAway(counted))
	}
}

// expirePeers unlists the peers that have lapsed, retires those that have ended and drops those past the horizon.
func (s *Shard) expirePeers(sw *swarms.Swarm, listedSinceMs, horizonMs int64) {
	unmatchedAtMs := s.frame.Clock.Ago(2 * window.ListedMs(&s.frame.Policy))
	expired := false
	for i := range sw.End() {
		s.settleAway(sw, i)
		p := sw.At(i)
		if p.Listed() && p.HeardAtMs < listedSinceMs {
			s.registry.UnlistSilent(sw, i)
		}
		switch {
		case p.Listed():
		case p.HeardAtMs < horizonMs:
			s.registry.NoteForgotten(sw, p)
		case s.registry.HasEnded(sw, p, unmatchedAtMs):
			s.registry.RetireLastLaunch(sw, p)
			sw.Edit(i).HeardAtMs = math.MinInt64
		}
		expired = expired || p.HeardAtMs < horizonMs
	}
	if expired {
		s.registry.DropPeers(sw, func(p *swarms.Peer) bool { return p.HeardAtMs < horizonMs })
	}
	s.registry.ExpireForgotten(sw, horizonMs)
}
