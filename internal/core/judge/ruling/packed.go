package ruling

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
)

// Pack codes the outcome of a finding for a member's history, after that finding. Most of
// an outcome repeats it. version is that of the judge, as in Verdict.
func (o *Outcome) Pack(b *codec.Bits, f *evidence.Finding, version uint8) {
	usual := VerdictOn(f)
	if version < Version2 {
		usual = echo(f)
		usual.Uplink = o.Verdict.Uplink
	}
	// Nearly all claims are simply believed.
	believed := Outcome{HasVerdict: true, Verdict: usual, Credit: Entry{Credited: f.Claimed, Awarded: f.Weighted}}
	believed.Verdict.Kind, believed.Verdict.Credited = Plausible, f.Claimed
	if f.Seen {
		believed.Verdict.Kind = Verified
	}
	if f.Released != 0 {
		believed.Later = Entry{Cause: CauseRelease, Credited: f.Released, Awarded: f.ReleasedWeighted}
	}
	if codec.Guess(b, o, believed) {
		o.Verdict.packUplink(b)
		return
	}
	b.Flag(&o.HasVerdict)
	if o.HasVerdict {
		o.Verdict.pack(b, f, usual)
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

func (v *Verdict) pack(b *codec.Bits, f *evidence.Finding, usual Verdict) {
	usual.Kind, usual.Credited, usual.LogValue, usual.Hold = v.Kind, v.Credited, v.LogValue, v.Hold
	if usual.Version >= Version2 {
		usual.Suspect, usual.Advanced = v.Suspect, v.Advanced
	}
	if !codec.Guess(b, v, usual) {
		v.Code(b.Coder)
		return
	}
	codec.Small(b, &v.Kind, 0)
	evidence.PackShare(b, &v.Credited, f.Backed)
	codec.Around(b, &v.LogValue, 0, 0)
	v.packUplink(b)
	codec.Small(b, &v.Hold, 0)
	if v.Version >= Version2 {
		b.Flag(&v.Suspect)
		b.Flag(&v.Advanced)
	}
}

// packUplink codes the residual that version 1 worked out in the judge.
func (v *Verdict) packUplink(b *codec.Bits) {
	if v.Version < Version2 {
		v.Uplink.Pack(b, uplinkOrder)
	}
}

func (e *Entry) pack(b *codec.Bits, usualCredited int64) {
	codec.Small(b, &e.Cause, 1)
	evidence.PackShare(b, &e.Credited, usualCredited)
	evidence.PackShare(b, &e.Forfeited, 0)
	evidence.PackShare(b, &e.Awarded, e.Credited)
}
