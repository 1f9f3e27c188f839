package ruling

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
)

// Pack codes the outcome of a finding for a member's history, after that finding.
// Most of an outcome repeats it.
func (o *Outcome) Pack(b *codec.Bits, f *evidence.Finding) {
	// Nearly all claims are simply believed.
	believed := Outcome{HasVerdict: true, Verdict: echo(f), Credit: Entry{Credited: f.Claimed, Awarded: f.Weighted}}
	believed.Verdict.Kind, believed.Verdict.Credited, believed.Verdict.Uplink = Plausible, f.Claimed, o.Verdict.Uplink
	if f.Seen {
		believed.Verdict.Kind = Verified
	}
	if f.Released != 0 {
		believed.Later = Entry{Cause: CauseRelease, Credited: f.Released, Awarded: f.ReleasedWeighted}
	}
	if codec.Guess(b, o, believed) {
		o.Verdict.Uplink.Pack(b, uplinkOrder)
		return
	}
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

const uplinkOrder = 7

// echo returns the part of a verdict that repeats its finding.
func echo(f *evidence.Finding) Verdict {
	return Verdict{
		InfoHash: f.InfoHash, WindowStartMs: f.WindowStartMs, Claimed: f.Claimed,
		Balance: f.BalanceResidual, Witness: f.WitnessResidual, ReportsMissing: f.ReportsMissing,
	}
}

func (v *Verdict) pack(b *codec.Bits, f *evidence.Finding) {
	usual := echo(f)
	usual.Kind, usual.Credited, usual.LogValue, usual.Uplink, usual.Hold = v.Kind, v.Credited, v.LogValue, v.Uplink, v.Hold
	if !codec.Guess(b, v, usual) {
		v.Code(b.Coder)
		return
	}
	codec.Small(b, &v.Kind, 0)
	evidence.PackShare(b, &v.Credited, f.Backed)
	codec.Around(b, &v.LogValue, 0, 0)
	v.Uplink.Pack(b, uplinkOrder)
	codec.Small(b, &v.Hold, 0)
}

func (e *Entry) pack(b *codec.Bits, usualCredited int64) {
	codec.Small(b, &e.Cause, 1)
	evidence.PackShare(b, &e.Credited, usualCredited)
	evidence.PackShare(b, &e.Forfeited, 0)
	evidence.PackShare(b, &e.Awarded, e.Credited)
}
