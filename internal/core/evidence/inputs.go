// Package evidence holds what goes into and comes out of the scorer, in every
// version, with its encodings: a window's Inputs, a member's Prior, and the Finding
// that the judge is given. It has no statistical model.
package evidence

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Inputs is everything that one torrent's window is scored on. It names members
// by id, and holds no address, peer id or passkey.
type Inputs struct {
	Version     uint8 // of the scorer
	Policy      model.Policy
	InfoHash    model.InfoHash
	Size        int64
	PieceLength int64
	Window      model.Period
	SealedAtMs  int64
	// Padding is, from feature level 6, the part of Size that pad files take.
	Padding int64
	// ReportsMissing is set when an expected witness report did not cover the window.
	ReportsMissing bool
	// Doubted, from feature level 5, is when a witness may have had a stay that passed for the retry of a join.
	Doubted []model.Period
	// Missing lists those reports, and the ones in the span of any claim. Version 1 lacks it.
	Missing []MissingReport
	// IdleInGaps lists, from feature level 4 and in rising order, the members whose claims lack a report on their IdleMs.
	IdleInGaps []model.MemberID
	// Audited is set when the shard has lately had assignments. Version 1 lacks it.
	Audited bool
	// Storm is set if the swarm has fixed neighbours. Version 1 lacks it.
	Storm *Storm
	// PastAudits comes, from feature level 4, with a storm's record. It lists the uploaders from whom no audit can get a whole proof.
	PastAudits []model.MemberID
	// Asked lists the members whose possession audits were still open at the seal, and Unauditable is
	// set if the torrent lacks the file by which pieces are checked. Both are level 3's.
	Asked       []model.MemberID
	Unauditable bool
	// WitnessesAwayMs is when the site's witnesses were last out of work, or zero. It is level 3's too.
	WitnessesAwayMs int64
	Presence        Presence
	// FreeProofs lists, from level 7 and in order of member, the news of the swarm's records of free downloads. Asked is then empty.
	FreeProofs []FreeProof
	// Unreported lists, from level 4 and in order of member, the downloads that may have been hidden.
	Unreported []Unreported

	// Claims arrived during the window and Later after it, each in arrival order.
	Claims []Claim
	Later  []Claim
	// Silent lists the leechers whose downloads since their last announce are unknown.
	Silent []Silent
	// Observations holds the reports that begin before the window's end and that no
	// earlier window was given, with each report's observations adjacent.
	Observations []Observation
	// LaterObservations holds those that begin after it, which later windows are given again.
	LaterObservations []Observation
	// Trials holds the audits that ended and that no earlier window was given.
	Trials []Trial
	// Outages are the periods in which the shard did not serve.
	Outages []model.Period
	// UnservedMs is, from level 5, how long those have lasted within the horizon before the window's end.
	UnservedMs int64
	// Elsewhere lists, from level 3, those in which another tracker served: a cluster that a restore replaced, or the one that the site left.
	Elsewhere []model.Period
	// Overloads lists, from level 5, those in which some clients may not have been heard, since nodes kept refusing announces.
	Overloads []model.Period
	// LoneRefusals lists those in which only the peers of RefusedMember were refused. Its own claims do not rest on them.
	LoneRefusals  []model.Period
	RefusedMember model.MemberID
	// Earlier may be set, from level 3, if ScorerState is of version 1.
	Earlier *EarlierDownloads
	// Priors is in order of member. A member without one is neutral.
	Priors []Prior
	// ScorerState is the Result.ScorerState of this torrent's previous window.
	ScorerState []byte
	// PreviousMs is the end of that window, or zero. The scorer does not read it, and
	// only the packed format keeps it.
	PreviousMs int64
}

// HorizonMs returns how far back from the window's end the horizon reaches, since it counts only served time.
func (in *Inputs) HorizonMs() int64 { return in.Policy.HorizonMs() + in.UnservedMs }

// Code implements codec.Value. The policy says which of two formats follows it.
func (in *Inputs) Code(c *codec.Coder) { in.CodeWith(c, nil, nil) }

// CodeWith is Code that encodes packed priors, unless they are nil, in place of Priors. They need packed inputs of version 2.
// It calls pause, unless that is nil, before it packs each claim.
func (in *Inputs) CodeWith(c *codec.Coder, priors *PackedPriors, pause func()) {
	in.codeHead(c)
	if in.Policy.CompactHistory {
		in.pack(c, priors, pause)
		in.codeLevel3(c)
		in.codeSections(c)
		return
	}
	codec.Bool(c, &in.ReportsMissing)
	codec.Slice(c, &in.Claims)
	codec.Slice(c, &in.Later)
	codec.Slice(c, &in.Silent)
	codec.Slice(c, &in.Observations)
	codec.Slice(c, &in.LaterObservations)
	codec.Slice(c, &in.Trials)
	codec.Slice(c, &in.Outages)
	codec.Slice(c, &in.Priors)
	codec.Bytes(c, &in.ScorerState)
	if in.Version >= 2 {
		codec.Slice(c, &in.Missing)
		codec.Bool(c, &in.Audited)
		codec.Optional(c, &in.Storm)
	}
	in.codeLevel3(c)
	in.codeSections(c)
}

func (in *Inputs) codeLevel3(c *codec.Coder) {
	if in.Policy.Follows(model.NamedBacking) {
		codec.Slice(c, &in.Asked)
		elsewhere, earlier := len(in.Elsewhere) > 0, in.Earlier != nil
		if codec.Flags(c, &in.Unauditable, &elsewhere, &earlier); elsewhere {
			codec.Slice(c, &in.Elsewhere)
		}
		if earlier {
			codec.Optional(c, &in.Earlier)
		}
		codec.Int(c, &in.WitnessesAwayMs)
		CodeTours(c, in.Observations)
		CodeTours(c, in.LaterObservations)
		if in.Storm != nil {
			codec.Bool(c, &in.Storm.Toured)
		}
	}
}

func (in *Inputs) codeHead(c *codec.Coder) {
	codec.Uint(c, &in.Version)
	c.SetLevel(min(in.Version, Version2)) // later feature levels add sections
	in.Policy.Code(c)
	in.InfoHash.Code(c)
	codec.Int(c, &in.Size)
	codec.Int(c, &in.PieceLength)
	in.Window.Code(c)
	if !in.Policy.CompactHistory {
		codec.Int(c, &in.SealedAtMs)
		return
	}
	codec.Near(c, &in.SealedAtMs, in.Window.ToMs+in.Policy.DueAfterMs())
	codec.Near(c, &in.PreviousMs, in.Window.FromMs)
}

// Claim is the rise of one peer's counters, or the fall of its left, over the
// span since its last counted announce.
type Claim struct {
	Member model.MemberID
	model.Period
	Uploaded    int64
	Downloaded  int64
	Corrupt     int64
	LeftBefore  int64
	LeftAfter   int64
	UpPercent   model.Percent
	DownPercent model.Percent
	// AfterReset marks the first claim of a run that the shard had to infer.
	AfterReset bool
	Stopped    bool
	// Joined marks a peer's first announce, which counts nothing. It is listed
	// when the peer is a leecher, or when the member last was one here, so that
	// a download across a restart still shows as a fall in left.
	Joined bool
	// RunFromSec is, from feature level 4, when the peer's run began, in seconds since 1970. Recorded
	// inputs keep it only for a window's own uploads that came with an event.
	RunFromSec uint32
	// IdleMs is, from feature level 4, how long before FromMs an upload may have begun, if the idle announces
	// of that time were copies. Recorded inputs keep only what follows from it, in IdleInGaps.
	IdleMs uint32
	// Revision names the multipliers. Recorded inputs keep it only for a window's own uploads.
	Revision model.PriceRevision
}

// Code implements codec.Value.
func (cl *Claim) Code(c *codec.Coder) {
	cl.Member.Code(c)
	cl.Period.Code(c)
	codec.Int(c, &cl.Uploaded)
	codec.Int(c, &cl.Downloaded)
	codec.Int(c, &cl.Corrupt)
	codec.Int(c, &cl.LeftBefore)
	codec.Int(c, &cl.LeftAfter)
	codec.Uint(c, &cl.UpPercent)
	codec.Uint(c, &cl.DownPercent)
	codec.Bool(c, &cl.AfterReset)
	codec.Bool(c, &cl.Stopped)
	revised := cl.Revision != 0
	codec.Flags(c, &cl.Joined, &revised)
	cl.Revision.CodeIf(c, revised)
	if c.AtLevel(4) { // in a shard's snapshot
		cl.codeRun(c)
		codec.Uint(c, &cl.IdleMs)
	}
}

// Silent is a leecher that has neither stopped nor announced since the window's end.
type Silent struct {
	Member   model.MemberID
	LastAtMs int64
	Left     int64
}

// Code implements codec.Value.
func (s *Silent) Code(c *codec.Coder) {
	s.Member.Code(c)
	codec.Int(c, &s.LastAtMs)
	codec.Int(c, &s.Left)
}

// Observation is what one report says of one member. Each report also yields one
// with Member zero, which sums the remotes that match no member, or several.
type Observation struct {
	Session uint64 // the same for all reports of one witness's session in this swarm
	Host    model.HostID
	Member  model.MemberID
	model.Period
	Received   int64 // all payload
	Verified   int64 // the part that passed its hash check
	Failed     int64 // pieces that did not
	Sent       int64
	WantedMs   int64 // -1 when not timed
	UnchokedMs int64 // -1 when not timed
	Final      bool  // the session ended here
	Audit      bool  // the session audits one member, and also yields a Trial
	Tour       bool  // the session asks many members for one piece each, from feature level 3
	// TakeBytes is the session's whole assigned take, or zero if nobody assigned it. In an
	// audit only the audited member's observation and the strangers' have it. Version 1 lacks it.
	TakeBytes int64
	// PartBytes is set, from feature level 4, if its good pieces are only a partial proof, of that much of the torrent.
	PartBytes int64
}

// Good returns the bytes that may be real: after a failed piece, only the verified ones.
func (e *Observation) Good() int64 {
	if e.Failed > 0 {
		return min(e.Received, e.Verified)
	}
	return e.Received
}

// Code implements codec.Value.
func (e *Observation) Code(c *codec.Coder) {
	codec.Uint(c, &e.Session)
	codec.Uint(c, &e.Host)
	e.Member.Code(c)
	e.Period.Code(c)
	codec.Int(c, &e.Received)
	codec.Int(c, &e.Verified)
	codec.Int(c, &e.Failed)
	codec.Int(c, &e.Sent)
	codec.Int(c, &e.WantedMs)
	codec.Int(c, &e.UnchokedMs)
	codec.Flags(c, &e.Final, &e.Audit)
	if c.AtLevel(2) {
		codec.Int(c, &e.TakeBytes)
	}
}

// CodeTours codes the field that feature level 3 adds to observations, after they have been coded.
func CodeTours(c *codec.Coder, observations []Observation) {
	for i := range observations {
		tour := observations[i].Tour
		if codec.Bool(c, &tour); c.Decoding() {
			observations[i].Tour = tour
		}
	}
}

// Trial is one finished audit of one member, with complete reports.
type Trial struct {
	Assignment   uint64
	Kind         model.AuditKind
	Member       model.MemberID
	Host         model.HostID
	Shown        bool
	ShownPercent uint8
	// TakeBytes is TakeStepBytes times a uniform draw from 1 to TakeLevels, unless that is zero.
	TakeBytes     int64
	TakeStepBytes int64
	TakeLevels    uint8
	// Period runs from the member's last announce before the audit to its first after it.
	model.Period
	// Claimed is the member's upload on this torrent during Period.
	Claimed int64
	// Received is all payload that the witness got: from any address in a closed
	// audit, and from this member otherwise.
	Received   int64
	Verified   int64
	Failed     int64
	Reached    bool // the witness and the member shook hands
	WantedMs   int64
	UnchokedMs int64
	// Disturbed is set when another leecher was in the swarm during Period.
	Disturbed bool
	TrialResult
	// Leechers belongs to a drawn isolation.
	Leechers []model.MemberID
}

// Code implements codec.Value.
func (t *Trial) Code(c *codec.Coder) {
	codec.Uint(c, &t.Assignment)
	codec.String(c, &t.Kind)
	if coded := t.codeShort(c); coded {
		return
	}
	t.Member.Code(c)
	codec.Uint(c, &t.Host)
	codec.Bool(c, &t.Shown)
	codec.Uint(c, &t.ShownPercent)
	codec.Int(c, &t.TakeBytes)
	codec.Int(c, &t.TakeStepBytes)
	codec.Uint(c, &t.TakeLevels)
	t.Period.Code(c)
	codec.Int(c, &t.Claimed)
	codec.Int(c, &t.Received)
	codec.Int(c, &t.Verified)
	codec.Int(c, &t.Failed)
	codec.Bool(c, &t.Reached)
	codec.Int(c, &t.WantedMs)
	codec.Int(c, &t.UnchokedMs)
	codec.Bool(c, &t.Disturbed)
}
