package v2

import (
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/bymember"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/lots"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/witness"
)

// recordWitnesses gives each receipt to the claim that it accounts for, or keeps it for that claim.
func (s *scorer) recordWitnesses(b *windowEvents) {
	receipts, observations := s.witnesses.Record(s.in, s.size)
	var senders []model.MemberID
	for i := range receipts {
		r := &receipts[i]
		if r.Member == 0 {
			// Its sender shares an address with another member, or is none.
			s.enter(b, r.Period, lots.New(0, r.Verified, 0))
			s.open.excuse = model.Add(s.open.excuse, r.Unverified)
			continue
		}
		if prior, _ := s.prior(r.Member); r.Missing && s.in.Policy.Follows(model.SilenceHoldsNothing) && (!prior.EverVerified || prior.FailedPiece) {
			r.Unverified, r.Unreported = 0, r.Unverified
		}
		s.witnessClosed(r)
		senders = append(senders, r.Member)
	}
	b.receipts, s.unclaimed = slices.Clone(receipts), bymember.Insert(s.unclaimed, senders)
	for i := range receipts {
		if u := bymember.Find(s.unclaimed, receipts[i].Member); u != nil {
			u.Take(&receipts[i].Bytes, math.MaxInt64)
			u.atMs = s.in.Window.ToMs
		}
	}
	for _, seen := range observations {
		f := s.finding(seen.Member)
		host := hostOf(f, seen.Host)
		host.Verified, host.Failed = model.Add(host.Verified, seen.Verified), model.Add(host.Failed, seen.Failed)
		host.Refuted, f.Seen = host.Refuted || seen.Refuted, f.Seen || seen.Verified > 0
	}
	for _, trial := range s.in.Trials {
		f := s.finding(trial.Member)
		f.Trials = append(f.Trials, trial)
		if witness.Refused(&trial) && !s.in.Policy.Revokes(trial.Host) {
			f.BeliefUpdate.Witness = f.BeliefUpdate.Witness.Plus(witness.Refusal)
			hostOf(f, trial.Host)
		}
	}
}

// witnessClosed gives a late report to the closed periods that it may concern.
func (s *scorer) witnessClosed(r *witness.Receipt) {
	for i := range s.closed {
		p := &s.closed[i]
		a := bymember.Find(p.accounts, r.Member)
		// From level 3 a late report goes by its start, as one on time does.
		concerns := r.ToMs <= p.ToMs || s.level3 && !r.Trial && r.FromMs < p.ToMs
		if a == nil || !concerns || r.ToMs <= p.reachesMs {
			continue
		}
		if taken := a.witnessed.Take(&r.Bytes, min(a.pooled(), a.claimed-a.paid)); taken > 0 {
			p.pooledSum = 0
			s.revisitSoon(p)
		}
	}
}

// claimReceipts gives the open accounts what witnesses received, apart from the bytes that
// belong to a member's next claim. An earlier claim that took those would leave the next
// one looking false.
func (s *scorer) claimReceipts(b *windowEvents) {
	if len(s.unclaimed) == 0 {
		return
	}
	// after began after the member's last claim, straddling did not end before it, and next is its later claims.
	pending := make([]struct{ after, straddling, next int64 }, len(s.open.accounts))
	for _, r := range b.receipts {
		at := s.uploaders.Index(r.Member)
		if at < 0 {
			continue
		}
		claimedMs := max(s.in.Window.FromMs, b.uploads[at].ToMs-s.in.Policy.GraceMs())
		if p := &pending[at]; r.FromMs >= claimedMs {
			p.after = model.Add(p.after, r.Total())
		} else if r.ToMs > claimedMs {
			p.straddling = model.Add(p.straddling, r.Total())
		}
	}
	for i := range s.in.Later {
		if at := s.uploaders.Index(s.in.Later[i].Member); at >= 0 {
			pending[at].next = model.Add(pending[at].next, max(0, s.in.Later[i].Uploaded))
		}
	}
	for at, p := range pending {
		a := &s.open.accounts[at]
		if waiting := bymember.Find(s.unclaimed, a.Member); waiting != nil {
			if u := &b.uploads[at]; s.level3 && waiting.atMs < s.reportedSinceMs() && u.FromMs > waiting.atMs && !u.ended {
				waiting.Bytes = witness.Bytes{} // the member has gone on, and never reported them
			}
			// Reports and announces are timed by different clocks, so what fits no later claim is this one's.
			kept, unreached := min(model.Add(p.after, p.straddling), p.next), a.pooled()-a.reach
			limit := max(waiting.Total()-kept, min(unreached, waiting.Total()-min(p.after, p.next)))
			a.witnessed.Take(&waiting.Bytes, min(limit, a.pooled()-a.drawn))
		}
	}
}
