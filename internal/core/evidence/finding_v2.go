package evidence

import (
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Version2 marks the inputs, priors and findings of the second scorer.
const Version2 = 2

// TakersMax is the most downloaders that a Finding names.
const TakersMax = 16

// codeVersionAndMember opens a Prior or a Finding. Those of version 1 begin with
// their member, which is never zero, so a zero announces a version.
func codeVersionAndMember(c *codec.Coder, format string, version *uint8, member *model.MemberID) {
	first := *member
	if *version >= Version2 {
		first = 0
	}
	first.Code(c)
	if c.Decoding() && first != 0 {
		*version, *member = 0, first
	}
	if first != 0 || !c.Decoding() && *version < Version2 {
		return
	}
	written := codec.Version(c, format, Version2)
	if written < Version2 {
		c.Fail("%s of version 1 names no version", format)
	}
	if c.Decoding() {
		*version = written
	}
	member.Code(c)
}

// ClaimScore is the weight of evidence that a claim is too high: the natural log of
// the factor by which the three checks, here and in the member's other swarms, have
// multiplied a newcomer's odds of that. It is a likelihood ratio, so by Markov's
// inequality honest claims reach 1/α at most α of the time, as far as the model holds.
type ClaimScore exact.Fixed

// Decimal returns the score in factors of ten, to two places.
func (s ClaimScore) Decimal() float64 {
	return math.Round(exact.Fixed(s).Float()/math.Ln10*100)/100 + 0
}

// Confidence is one less the share of honest claims that may score this high.
func (s ClaimScore) Confidence() float64 { return max(0, 1-exact.Exp(-exact.Fixed(s).Float())) }

// HostObservation is what one witness host's assigned sessions showed of one member.
// Every host that the finding's witness evidence rests on has one, even if all
// its figures are zero.
type HostObservation struct {
	Host model.HostID
	// Verified is the bytes that passed a hash check, and Failed the pieces that did not.
	Verified int64
	Failed   int64
	// Denied is held bytes that the host was assigned to take, and says that it did not
	// get. They are owed if the host is revoked.
	Denied int64
	// Refuted is set when the member delivered nothing good in a possession audit.
	Refuted bool
	// Unreported is set, from feature level 5, if the host had not sent all its reports. Denied then says nothing of the member or the host.
	Unreported bool
}

// Code implements codec.Value.
func (h *HostObservation) Code(c *codec.Coder) {
	codec.Uint(c, &h.Host)
	codec.Int(c, &h.Verified)
	codec.Int(c, &h.Failed)
	codec.Int(c, &h.Denied)
	codec.Flags(c, &h.Refuted, &h.Unreported)
}

func (h *HostObservation) pack(b *codec.Bits) {
	codec.Small(b, &h.Host, 5)
	if !codec.Guess(b, &h.Verified, 0) {
		packRound(b, &h.Verified)
	}
	codec.Small(b, &h.Failed, 0)
	PackShare(b, &h.Denied, 0)
	b.Flag(&h.Refuted)
}

// Release is the part of a finding's late backing that belongs to one accounting period.
// Its age tells the judge whether those bytes can still be held.
type Release struct {
	// AgeMs is by how much the first window that held some of the bytes precedes the finding's.
	AgeMs int64
	// Weighted is Bytes with its multipliers.
	Bytes, Weighted int64
}

// Code implements codec.Value.
func (r *Release) Code(c *codec.Coder) {
	codec.Int(c, &r.AgeMs)
	codec.Int(c, &r.Bytes)
	codec.Near(c, &r.Weighted, r.Bytes)
}

// Packable reports whether Pack keeps all of the finding.
func (f *Finding) Packable() bool {
	return !f.ReportsInDoubt && f.FreeBytes == FreeBytes{} && f.ExcusedParts == ExcusedParts{} &&
		!slices.ContainsFunc(f.Hosts, func(h HostObservation) bool { return h.Unreported })
}

func (f *Finding) codeV2(c *codec.Coder) {
	codec.Refill(c, &f.Releases)
	for i := range f.Free {
		codec.Int(c, &f.Free[i].CopyPPM)
	}
	codec.Int(c, &f.Explained)
	f.UplinkResidual.Code(c)
	codec.Int(c, &f.ClaimScore)
	codec.Refill(c, &f.Takers)
	codec.Refill(c, &f.Hosts)
	codec.Slice(c, &f.Trials)
}

func (f *Finding) packV2(b *codec.Bits) {
	codec.Few(b, &f.Releases, 0, func(r *Release) {
		codec.Int(b.Coder, &r.AgeMs)
		PackShare(b, &r.Bytes, f.Released)
		PackShare(b, &r.Weighted, r.Bytes)
	})
	for i := range f.Free {
		codec.Amount(b, &f.Free[i].CopyPPM, 100_000)
	}
	if !codec.Guess(b, &f.Explained, 0) && !codec.Guess(b, &f.Explained, f.Excused) {
		codec.Int(b.Coder, &f.Explained)
	}
	f.UplinkResidual.Pack(b, 7)
	codec.Around(b, &f.ClaimScore, ClaimScore(-4*exact.One), 8)
	codec.Few(b, &f.Takers, 1, func(part *Part) {
		codec.Small(b, &part.Member, memberOrder)
		PackShare(b, &part.Bytes, f.Claimed)
	})
	codec.Few(b, &f.Hosts, 0, func(h *HostObservation) { h.pack(b) })
	codec.Few(b, &f.Trials, 0, func(t *Trial) { t.Code(b.Coder) })
}

// packV2 codes what a packed prior of version 1 lacks.
func (p *Prior) packV2(b *codec.Bits) {
	if !codec.Guess(b, &p.Version, Version2) {
		codec.Small(b, &p.Version, 0)
	}
	b.Flag(&p.EverVerified)
	b.Flag(&p.FailedPiece)
	if !codec.Guess(b, &p.TotalLogRate, 0) {
		codec.Around(b, &p.TotalLogRate, usualLogRate, 8)
	}
}
