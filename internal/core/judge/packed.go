package judge

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/score"
)

// Pack codes the outcome of a finding for a member's history, after that finding.
// Most of an outcome repeats it.
func (o *Outcome) Pack(b *codec.Bits, f *score.Finding) {
	if b.Flag(&o.HasVerdict); o.HasVerdict {
		o.Verdict.pack(b, f)
	}
	credited := o.Verdict.Credited
	if !codec.Guess(b, &o.Credit, Entry{Credited: credited, Awarded: credited}) {
		o.Credit.pack(b, credited)
	}
	if !codec.Guess(b, &o.Later, Entry{}) {
		o.Later.pack(b, f.Released)
	}
}

func (v *Verdict) pack(b *codec.Bits, f *score.Finding) {
	usual := Verdict{
		InfoHash: f.InfoHash, WindowStartMs: f.WindowStartMs, Claimed: f.Claimed,
		balance: f.BalanceResidual, witness: f.WitnessResidual, reportsMissing: f.ReportsMissing,
		Kind: v.Kind, Credited: v.Credited, logValue: v.logValue, uplink: v.uplink, hold: v.hold,
	}
	if !codec.Guess(b, v, usual) {
		v.Code(b.Coder)
		return
	}
	if !codec.Guess(b, &v.Kind, Plausible) {
		codec.Small(b, &v.Kind, 1)
	}
	score.PackShare(b, &v.Credited, f.Backed)
	codec.Around(b, &v.logValue, 0, 0)
	v.uplink.Pack(b, 7)
	codec.Small(b, &v.hold, 0)
}

func (e *Entry) pack(b *codec.Bits, usualCredited int64) {
	codec.Small(b, &e.Cause, 1)
	score.PackShare(b, &e.Credited, usualCredited)
	score.PackShare(b, &e.Forfeited, 0)
	score.PackShare(b, &e.Awarded, e.Credited)
}
