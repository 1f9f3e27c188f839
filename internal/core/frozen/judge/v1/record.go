// Package v1 is version 1 of the judge. It is frozen: it judges until a member shard
// reaches feature level 2, and replays the history that it wrote, so any change to
// its output is a fault.
//
// Credit is in credit.go, and the two tests that convict are in bets.go.
package v1

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	scorev1 "github.com/lanternhold/lanternhold/internal/core/frozen/score/v1"
	"github.com/lanternhold/lanternhold/internal/core/frozen/score/v1/blame"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Record is one member's balance and state, as this version works on them.
type Record struct {
	*ruling.Balance
	*State
}

// State is what this version keeps on a member beside its balance. The zero State is
// a new member's. No function here writes to a slice in place.
type State struct {
	credit       credit
	memberBelief blame.MemberBelief
	bets         bets
	pace         pace
	// forgivenMs is the start of the last window that was judged before a pardon.
	forgivenMs int64
	// heard has a bit, by machine id modulo 64, for each machine that belief rests on.
	heard uint64
	// servedBy is the last machine that it was seen to serve.
	servedBy model.HostID
	// possession was last shown or refuted at possessionAtMs.
	possession     evidence.Possession
	possessionAtMs int64
	gaps           ruling.Gaps
}

// Code implements codec.Value.
func (r *Record) Code(c *codec.Coder) {
	r.CodeTotals(c)
	r.credit.code(c, r.Balance)
	r.memberBelief.Code(c)
	r.bets.Code(c)
	r.pace.Code(c)
	codec.Int(c, &r.forgivenMs)
	codec.Uint(c, &r.heard)
	codec.Uint(c, &r.servedBy)
	codec.Uint(c, &r.possession)
	codec.Int(c, &r.possessionAtMs)
	r.gaps.Code(c)
}

// Prior returns what the scorer may know of this member from other swarms.
func (r *Record) Prior(member model.MemberID) evidence.Prior {
	prior := evidence.Prior{Member: member, MemberBelief: evidence.MemberBelief(r.memberBelief.Brief()), ProvenLogRate: r.pace.provenLog &^ (exact.One/4 - 1), Possession: r.possession, ForgivenMs: r.forgivenMs}
	if r.Standing == ruling.Convicted {
		prior.MemberBelief, prior.Convicted = evidence.MemberBelief(r.memberBelief.Brief().Known()), true
	}
	return prior
}

// pace is the member's speed over all its torrents.
type pace struct {
	// bytesPerSec sums the rates claimed in the window that starts at windowMs.
	windowMs    int64
	bytesPerSec int64
	// provenLog is the log of its best proven rate. It sinks a little with each lower one.
	provenLog exact.Fixed
}

func (p *pace) Code(c *codec.Coder) {
	codec.Int(c, &p.windowMs)
	codec.Int(c, &p.bytesPerSec)
	codec.Int(c, &p.provenLog)
}

// observe returns the uplink residual of a finding.
func (p *pace) observe(f *evidence.Finding) (residual evidence.Residual) {
	if f.Claimed > 0 {
		total := exact.Amount(exact.Exp(f.LogRate.Float()))
		if f.WindowStartMs == p.windowMs {
			total = model.Add(total, p.bytesPerSec)
		}
		if f.WindowStartMs >= p.windowMs {
			p.windowMs, p.bytesPerSec = f.WindowStartMs, total
		}
		residual = evidence.NewResidual(scorev1.RateResidual(f.Baseline, exact.Log(float64(max(1, total))), p.provenLog))
	}
	if f.ProvenLogRate > 0 {
		p.provenLog = max(f.ProvenLogRate, p.provenLog-1)
	}
	return residual
}
