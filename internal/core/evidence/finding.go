package evidence

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Prior is what a member's record in other swarms tells the scorer.
type Prior struct {
	// Version is that of the judge that wrote it, or zero for the first.
	Version      uint8
	Member       model.MemberID
	MemberBelief MemberBelief
	// ProvenLogRate is the log of the most bytes a second that it is known to have
	// sent, or zero.
	ProvenLogRate exact.Fixed
	Possession    Possession
	Misses        Misses // from level 6
	Convicted     bool
	// Overdrawn is set from level 7 while more of its free downloads is unasked than may back uploads.
	Overdrawn bool
	// ForgivenMs is the start of the last window that a pardon covers.
	ForgivenMs int64

	// The rest is version 2's.

	// TotalLogRate is the log of the bytes a second that it claimed over all its
	// torrents in its latest window, or zero.
	TotalLogRate exact.Fixed
	// EverVerified is set once a piece from it has passed a hash check, and
	// FailedPiece once one has not.
	EverVerified bool
	FailedPiece  bool
	// Unanswered is set from level 3 if witnesses have asked it for a piece more than once, and it is not known to send good ones.
	Unanswered bool
	// Inflates is set from level 4 while audits show that it claims a multiple of what it sends.
	Inflates bool
	// MuchHeld is set from level 4 while over a fifth of its claims is held.
	MuchHeld bool
	// PardonIsNamed is set from level 5 if the ledger knows which bytes the pardon paid. The scorer then releases all that is backed.
	PardonIsNamed bool
}

// Possession says whether a member has lately been seen to hold what it downloads.
type Possession uint8

// The states of Possession.
const (
	PossessionUnknown Possession = iota
	PossessionProved
	PossessionRefuted
)

// Code implements codec.Value.
func (p *Prior) Code(c *codec.Coder) {
	codeVersionAndMember(c, "a prior", &p.Version, &p.Member)
	p.MemberBelief.Code(c)
	codec.Int(c, &p.ProvenLogRate)
	proofs := p.proofs()
	if codec.Uint(c, &proofs); c.Decoding() {
		p.setProofs(proofs)
	}
	codec.Bool(c, &p.Convicted)
	codec.Int(c, &p.ForgivenMs)
	if p.Version >= Version2 {
		codec.Int(c, &p.TotalLogRate)
		codec.Flags(c, &p.EverVerified, &p.FailedPiece, &p.Unanswered, &p.Inflates, &p.MuchHeld, &p.PardonIsNamed)
	}
}

// Finding is what one window shows about one member. One that claims nothing
// carries only late backing or evidence, and leads to no verdict.
type Finding struct {
	// Version is that of the scorer, or zero for the first.
	Version        uint8
	Member         model.MemberID
	InfoHash       model.InfoHash
	WindowStartMs  int64
	ReportsMissing bool
	// ReportsInDoubt is Inputs.MayLackReports.
	ReportsInDoubt bool

	Claimed int64
	// Weighted is Claimed with its multipliers.
	Weighted int64
	// Backed is the part of Claimed that can be credited now.
	Backed int64
	// Released is what earlier windows held and is now backed.
	Released         int64
	ReleasedWeighted int64
	// Excused is the change in the bytes that are believed although no download covers them.
	Excused int64
	// Free names the parts of Backed and Released that rest on downloads which cost nothing.
	Free []Part

	// Hold says why some of Claimed is not backed.
	Hold Hold
	// Seen is set when a witness verified bytes from the member.
	Seen bool
	// LogRate is the log of the claimed bytes a second.
	LogRate         exact.Fixed
	Baseline        Baseline
	BalanceResidual Residual
	WitnessResidual Residual

	BeliefUpdate BeliefUpdate
	// Closed is the member's claim in an accounting period that this window closed.
	Closed        int64
	ProvenLogRate exact.Fixed
	// Partners are members who are blamed for one gap with this member, itself included.
	Partners []model.MemberID
	// Samples are version 1's convicting evidence.
	Samples []Sample

	// The rest is version 2's.

	// Releases divides Released by how long it was held.
	Releases []Release
	// Explained is the change in the unbacked bytes for which the swarm knows an innocent
	// cause, such as a silent leecher. Unlike Excused it does not ask whether they are
	// believed, so it pays nothing, and the two may cover the same bytes.
	Explained      int64
	UplinkResidual Residual
	ClaimScore     ClaimScore
	// Takers shares Claimed among the swarm's downloaders, if they are at most TakersMax.
	Takers []Part
	// Hosts holds what each witness host observed of the member, in order of host.
	Hosts []HostObservation
	// Trials holds the results of the member's audits, as the inputs gave them.
	Trials []Trial
	// Prices divides Claimed by what its multipliers name, from feature level 6.
	Prices PricedUploads
	// These are level 6's too.
	FreeBytes    FreeBytes
	ExcusedParts ExcusedParts
}

// Code implements codec.Value.
func (f *Finding) Code(c *codec.Coder) {
	codeVersionAndMember(c, "a finding", &f.Version, &f.Member)
	f.InfoHash.Code(c)
	codec.Int(c, &f.WindowStartMs)
	free, priced, divided := f.FreeBytes != FreeBytes{}, len(f.Prices) > 0, f.ExcusedParts != ExcusedParts{}
	unasked := f.FreeBytes.Unasked != 0
	if codec.Flags(c, &f.ReportsMissing, &f.ReportsInDoubt, &free, &priced, &divided, &unasked); c.Decoding() {
		f.FreeBytes = FreeBytes{}
	}
	if free {
		f.FreeBytes.Code(c)
	}
	if unasked {
		codec.Int(c, &f.FreeBytes.Unasked)
	}
	f.Prices.codeIf(c, priced)
	if divided {
		f.ExcusedParts.Code(c)
	} else if c.Decoding() {
		f.ExcusedParts = ExcusedParts{}
	}
	codec.Int(c, &f.Claimed)
	codec.Near(c, &f.Weighted, f.Claimed)
	codec.Near(c, &f.Backed, f.Claimed)
	codec.Int(c, &f.Released)
	codec.Near(c, &f.ReleasedWeighted, f.Released)
	codec.Int(c, &f.Excused)
	codec.Refill(c, &f.Free)
	codec.Uint(c, &f.Hold)
	codec.Bool(c, &f.Seen)
	codec.Int(c, &f.LogRate)
	f.Baseline.Code(c)
	f.BalanceResidual.Code(c)
	f.WitnessResidual.Code(c)
	f.BeliefUpdate.Code(c)
	codec.Near(c, &f.Closed, f.Claimed)
	codec.Int(c, &f.ProvenLogRate)
	codec.Refill(c, &f.Partners)
	if f.Version >= Version2 {
		f.codeV2(c)
		return
	}
	codec.Slice(c, &f.Samples)
}

// Part is the bytes that rest on one member's downloads.
type Part struct {
	Member model.MemberID
	Bytes  int64
	// CopyPPM is set in version 2's Finding.Free. It says, in millionths, how much of
	// that member's copy went to the finding's member.
	CopyPPM int64
}

// Code implements codec.Value.
func (p *Part) Code(c *codec.Coder) {
	p.Member.Code(c)
	codec.Int(c, &p.Bytes)
}

// Hold is a reason not to credit a claim yet.
type Hold uint8

// The reasons.
const (
	HoldNone        Hold = iota
	HoldUnreceived       // the member alone claims more than the others received
	HoldBlamed           // the swarm has a gap, and the member's record points to it
	HoldGap              // the swarm has a gap, and it is not known whose
	HoldWaiting          // the gap may close when silent leechers report
	HoldRecord           // the totals balance, but too loosely to clear a doubtful member
	HoldFree             // the same member's free downloads have backed too much
	HoldUncharged        // the downloads that would back it were not charged, or were a third copy
	HoldUnproved         // the free downloads that would back it await a possession audit, or failed one
	HoldImpossible       // no line is that fast
	HoldStorm            // the swarm is a storm, whose evidence is not yet in
	HoldUnverified       // witnesses asked for the bytes, which made no piece that they could check
	HoldTiming           // from level 3: the claim waits a while for a good piece, since the totals cannot confirm it
	HoldOverload         // from level 5: the tracker may have refused the announces that would back it
	HoldUnassigned       // from level 5: what no download backs went to a witness that nobody assigned
	HoldOwnTransfer      // from level 6: what no download backs went to another client of the same member
)

// Residual is a check's result in units of its scale, where the check had data.
// A positive one speaks against the claim.
type Residual struct {
	Known bool
	Value exact.Fixed
}

// NewResidual returns a known Residual.
func NewResidual(value float64) Residual { return Residual{true, exact.Fix(value)} }

// Code implements codec.Value.
func (r *Residual) Code(c *codec.Coder) {
	codec.Bool(c, &r.Known)
	if r.Known {
		codec.Int(c, &r.Value)
	} else if c.Decoding() {
		r.Value = 0
	}
}

// Result is a window's findings in order of member, and the swarm's scorer state to
// hand to its next window.
type Result struct {
	Findings    []Finding
	ScorerState []byte
	// RevisitAtMs, unless zero, asks that the window which contains this time be
	// scored even if nothing is claimed in it, because held bytes may be backed by
	// then. Each result replaces the last request, and requests soon stop.
	RevisitAtMs int64
	// BaselineBytesPerSec is the swarm's typical upload rate, or zero without uploads.
	BaselineBytesPerSec int64
	// Matches answers Inputs.Unreported.
	Matches []Match
}

// Code implements codec.Value.
func (r *Result) Code(c *codec.Coder) { r.CodeWith(c, func() { codec.Slice(c, &r.Findings) }) }

// CodeWith is Code that leaves the list of findings to its caller.
func (r *Result) CodeWith(c *codec.Coder, findings func()) {
	findings()
	codec.Bytes(c, &r.ScorerState)
	codec.Int(c, &r.RevisitAtMs)
	codec.Int(c, &r.BaselineBytesPerSec)
	if codec.Tail(c, len(r.Matches) > 0) {
		codec.Slice(c, &r.Matches)
	}
}
