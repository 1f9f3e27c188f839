package ruling

import (
	"math"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Kind is a verdict's conclusion. Its text form is its name.
type Kind uint8

// The conclusions.
const (
	InsufficientEvidence Kind = iota
	Plausible                 // credited, but no witness saw it
	Verified
	Guilty
)

func (k Kind) String() string {
	return nameOf(k, "insufficient_evidence", "plausible", "verified", "guilty")
}

// MarshalText implements encoding.TextMarshaler.
func (k Kind) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *Kind) UnmarshalText(text []byte) error { return parseName(k, Guilty, text) }

// Verdict is the final word on one member's claims in one torrent's window.
// It is comparable, so replay can check it with ==.
type Verdict struct {
	// Version is that of the judge, or zero for the first.
	Version       uint8
	InfoHash      model.InfoHash
	WindowStartMs int64
	Kind          Kind
	Claimed       int64
	Credited      int64

	LogValue                 exact.Fixed // of the member's e-value
	Uplink, Balance, Witness evidence.Residual
	// The rest is what its reason is made from.
	Hold                               evidence.Hold
	ReportsMissing, Suspect, Convicted bool
	ByClosedAudits                     bool
	Swarms, Hosts                      uint8

	// The rest is version 2's.

	ClaimScore evidence.ClaimScore
	// AtBar is set when credit was stopped short of a conviction, and Advanced when the
	// allowance paid for some of the claim.
	AtBar, Advanced bool
	// OnlyStaff is set, from feature level 7, when no download will release what is held.
	OnlyStaff bool
}

// Version2 marks the verdicts of the second judge.
const Version2 = 2

// VerdictOn returns the part of version 2's verdict that repeats its finding.
func VerdictOn(f *evidence.Finding) Verdict {
	v := echo(f)
	v.Version, v.Uplink, v.ClaimScore = Version2, f.UplinkResidual, f.ClaimScore
	return v
}

// codeKind codes Kind with Version above it, since the first version's verdicts had none.
func (v *Verdict) codeKind(c *codec.Coder) {
	const kindBits = 3
	both := v.Version<<kindBits | uint8(v.Kind)
	codec.Uint(c, &both)
	if c.Decoding() {
		v.Version, v.Kind = both>>kindBits, Kind(both&(1<<kindBits-1))
	}
	if v.Version > Version2 {
		c.FailTooNew("a verdict has version %d", v.Version)
	}
}

// Code implements codec.Value.
func (v *Verdict) Code(c *codec.Coder) {
	v.InfoHash.Code(c)
	codec.Int(c, &v.WindowStartMs)
	v.codeKind(c)
	codec.Int(c, &v.Claimed)
	codec.Near(c, &v.Credited, v.Claimed)
	codec.Int(c, &v.LogValue)
	v.Uplink.Code(c)
	v.Balance.Code(c)
	v.Witness.Code(c)
	codec.Uint(c, &v.Hold)
	codec.Flags(c, &v.ReportsMissing, &v.Suspect, &v.Convicted, &v.ByClosedAudits)
	if v.Kind == Guilty {
		codec.Uint(c, &v.Swarms)
		codec.Uint(c, &v.Hosts)
	}
	if v.Version >= Version2 {
		codec.Int(c, &v.ClaimScore)
		codec.Flags(c, &v.AtBar, &v.Advanced, &v.OnlyStaff)
	}
}

// Outcome is what one step does to a member. It is comparable.
type Outcome struct {
	// HasVerdict is set exactly when the finding claimed upload.
	HasVerdict bool
	Verdict    Verdict
	// Credit goes with the verdict, and Later moves bytes that earlier verdicts
	// held. Either may be Empty.
	Credit Entry
	Later  Entry
}

// Residuals are the three checks' results in units of their scale. A positive one
// speaks against the claim, and nil means that the check had no data.
type Residuals struct {
	Uplink  *float64 `json:"uplink"`
	Balance *float64 `json:"balance"`
	Witness *float64 `json:"witness"`
}

// Residuals returns the three checks' results.
func (v *Verdict) Residuals() Residuals {
	value := func(residual evidence.Residual) *float64 {
		if !residual.Known {
			return nil
		}
		return new(Hundredths(residual.Value.Float()))
	}
	return Residuals{value(v.Uplink), value(v.Balance), value(v.Witness)}
}

// Hundredths rounds a figure for display.
func Hundredths(x float64) float64 { return math.Round(x*100)/100 + 0 }

// Score is the weight of evidence against the member, in factors of ten: the
// decimal log of its e-value.
func (v *Verdict) Score() float64 { return Hundredths(v.LogValue.Float() / math.Ln10) }

// Confidence is one less the chance that an honest member ever gets this Score.
// It is zero when nothing speaks against the member.
func (v *Verdict) Confidence() float64 { return max(0, 1-exact.Exp(-v.LogValue.Float())) }

// PowerOfTen rounds an e-value down to a figure in words.
func PowerOfTen(logValue float64) string {
	names := []string{"two", "ten", "a hundred", "a thousand", "ten thousand", "a hundred thousand", "a million", "ten million", "a hundred million", "a billion"}
	return names[int(exact.Clamp(logValue/exact.Log(10), 0, float64(len(names)-1)))]
}
