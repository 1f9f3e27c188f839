// Package judge is the second stage of scoring: pure functions from a member's
// previous record and one finding to a verdict, a credit entry and the next record.
//
// It makes two decisions with different burdens of proof. Credit is an estimate
// (credit.go), and conviction is a test (bets.go). Neither feeds the other, except
// that a conviction stops credit.
package judge

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/model"
	scorev1 "github.com/lanternhold/lanternhold/internal/core/score/v1"
	"github.com/lanternhold/lanternhold/internal/core/score/v1/blame"
)

// Standing is where a member stands. Its text form is its name.
type Standing uint8

// The standings.
const (
	Good Standing = iota
	Suspect
	Convicted
)

func (s Standing) String() string { return nameOf(s, "good", "suspect", "convicted") }

// MarshalText implements encoding.TextMarshaler.
func (s Standing) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Standing) UnmarshalText(text []byte) error { return parseName(s, Convicted, text) }

// Record is one member's credit and evidence. The zero Record is a new member.
// No function here writes to a slice in place, so a plain copy is a snapshot.
type Record struct {
	// Claimed = Credited + Held() + Forfeited, in bytes as announced.
	Claimed   int64
	Credited  int64
	Forfeited int64
	// Judged is the part of Claimed that has had its verdict.
	Judged int64
	// Awarded is what the site pays: Credited with multipliers, and compensation.
	Awarded int64

	Standing       Standing
	ConvictedAtMs  int64 // zero unless convicted
	GuiltyVerdicts int64

	credit credit
	habit  blame.Habit
	bets   bets
	pace   pace
	// forgivenMs is the start of the last window that was judged before a pardon.
	forgivenMs int64
	// heard has a bit, by machine id modulo 64, for each machine that habit rests on.
	heard uint64
	// servedBy is the last machine that it was seen to serve.
	servedBy model.MachineID
	// possession was last shown or refuted at possessionAtMs.
	possession     evidence.Possession
	possessionAtMs int64
	// partners shared the blame for some of the swarms whose gaps were put down to it.
	partners counts
	blamed   keys
}

// Code implements codec.Value.
func (r *Record) Code(c *codec.Coder) {
	codec.Version(c, "a member's record", 1)
	codec.Int(c, &r.Claimed)
	codec.Near(c, &r.Judged, r.Claimed)
	codec.Near(c, &r.Credited, r.Judged)
	codec.Near(c, &r.Awarded, r.Credited)
	codec.Int(c, &r.Forfeited)
	codec.Uint(c, &r.Standing)
	codec.Int(c, &r.ConvictedAtMs)
	codec.Int(c, &r.GuiltyVerdicts)
	r.credit.Code(c)
	r.habit.Code(c)
	r.bets.Code(c)
	r.pace.Code(c)
	codec.Int(c, &r.forgivenMs)
	codec.Uint(c, &r.heard)
	codec.Uint(c, &r.servedBy)
	codec.Uint(c, &r.possession)
	codec.Int(c, &r.possessionAtMs)
	r.partners.Code(c)
	r.blamed.Code(c)
}

// Claim adds announced upload, which starts as held.
func (r *Record) Claim(uploaded int64) { r.Claimed = model.Add(r.Claimed, uploaded) }

// Held returns the claimed bytes that are neither credited nor forfeited.
func (r *Record) Held() int64 { return r.Claimed - r.Credited - r.Forfeited }

// Doubted returns the part of Held that a verdict did not credit. The rest only
// waits for its window.
func (r *Record) Doubted() int64 { return r.Judged - r.Credited - r.Forfeited }

// Prior returns what the scorer may know of this member from other swarms.
func (r *Record) Prior(member model.MemberID) evidence.Prior {
	prior := evidence.Prior{Member: member, Habit: evidence.Habit(r.habit.Brief()), ProvenLogRate: r.pace.provenLog &^ (exact.One/4 - 1), Possession: r.possession, ForgivenMs: r.forgivenMs}
	if r.Standing == Convicted {
		prior.Habit, prior.Convicted = evidence.Habit(r.habit.Brief().Known()), true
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
