package judge

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	v1 "github.com/lanternhold/lanternhold/internal/core/frozen/judge/v1"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	v2 "github.com/lanternhold/lanternhold/internal/core/judge/v2"
	"github.com/lanternhold/lanternhold/internal/core/judge/v2/conviction"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Record is one member's credit and evidence. The zero Record is a new member.
// Nothing writes to a slice of it in place, so a plain copy is a snapshot.
type Record struct {
	ruling.Balance
	// converted says which of the two states is in use. The other is zero.
	converted bool
	v1        v1.State
	v2        v2.State
}

func (r *Record) first() *v1.Record  { return &v1.Record{Balance: &r.Balance, State: &r.v1} }
func (r *Record) second() *v2.Record { return &v2.Record{Balance: &r.Balance, State: &r.v2} }

// Version returns that of the rules which the record is kept by.
func (r *Record) Version() uint8 {
	if r.converted {
		return ruling.Version2
	}
	return 1
}

// Code implements codec.Value.
func (r *Record) Code(c *codec.Coder) {
	r.codeVersion(c)
	if r.converted {
		r.second().Code(c)
	} else {
		r.first().Code(c)
	}
}

func (r *Record) codeVersion(c *codec.Coder) {
	version := codec.VersionUpTo(c, "a member's record", r.Version(), ruling.Version2)
	if c.Decoding() {
		*r = Record{converted: version == ruling.Version2}
	}
}

// CodeHead codes the start of what Code does: the exported totals. Claim changes nothing else
// of the encoding.
func (r *Record) CodeHead(c *codec.Coder) {
	r.codeVersion(c)
	r.CodeTotals(c)
}

// Upgrade converts the record to the rules of the policy's feature level.
func (r *Record) Upgrade(policy *model.Policy) {
	if !policy.Follows(model.SecondScorer) {
		return
	}
	if !r.converted {
		r.second().Convert(new(r.v1.Handover()), policy)
		r.converted, r.v1 = true, v1.State{}
	}
	r.second().UpgradeBets(policy)
}

// Resume pays for the backed bytes that were withheld under a stop of credit which Upgrade has lifted.
func (r *Record) Resume(policy *model.Policy) Entry { return r.second().Resume(policy) }

// NoteNewPasskey begins the retest of a member at the bar, and pays for the backed bytes that were withheld.
func (r *Record) NoteNewPasskey(policy *model.Policy) Entry { return r.second().NoteNewPasskey(policy) }

// NoteOldPasskey stops credit again, since the replaced passkey is back.
func (r *Record) NoteOldPasskey() { r.second().NoteOldPasskey() }

// Attribute says whether the bets are known to be the owner's, as in conviction.PasskeyUse.
func (r *Record) Attribute(owned bool, policy *model.Policy) { r.second().Attribute(owned, policy) }

// Apply judges one finding, whose usage must have been passed to Claim before. custody
// matters only if it has trials. The outcome and the new record depend only on the arguments.
func (r *Record) Apply(f *evidence.Finding, passkeyUse conviction.PasskeyUse, policy *model.Policy, nowMs int64) Outcome {
	return r.ApplyAfter(nil, nil, f, passkeyUse, policy, nowMs)
}

// ApplyAfter is Apply for a finding whose downloaders have backed free copies before. usedPPM
// says how many millionths of one, for each of its Free parts. It matters from feature level 4. cover may be nil.
func (r *Record) ApplyAfter(
	usedPPM []int64, cover *ruling.Cover, f *evidence.Finding, passkeyUse conviction.PasskeyUse, policy *model.Policy, nowMs int64,
) Outcome {
	if !r.converted {
		return r.first().Apply(f, policy, nowMs)
	}
	r.second().ObserveTrials(f, passkeyUse, policy, nowMs)
	return r.second().Apply(f, usedPPM, cover, policy, nowMs)
}

// Tally counts a finding's reports for their witness hosts. Call it before Apply.
func (r *Record) Tally(t *Tallies, f *evidence.Finding) {
	if r.converted {
		r.second().Tally(t, f)
	} else {
		r.first().Tally(t, f)
	}
}

// Prior returns what the scorer may know of this member from other swarms.
func (r *Record) Prior(member model.MemberID) evidence.Prior {
	if r.converted {
		return r.second().Prior(member)
	}
	return r.first().Prior(member)
}

// Inflates reports whether audits show that the member claims a multiple of what it sends.
func (r *Record) Inflates() bool { return r.converted && r.second().Inflates() }

// Pardon resets standing and evidence, credits doubted bytes, and awards
// compensation for forfeited ones.
func (r *Record) Pardon(nowMs int64) Entry {
	return r.PardonAllBut(ruling.Rest{}, new(model.Policy), nowMs)
}

// PardonAllBut is Pardon that leaves some bytes withheld. Version 1 leaves none.
func (r *Record) PardonAllBut(rest ruling.Rest, policy *model.Policy, nowMs int64) Entry {
	switch {
	case r.converted && policy.Follows(model.NamedReleases):
		return r.second().PardonOldest(rest, nowMs)
	case r.converted:
		return r.second().Pardon(rest.Bytes, nowMs)
	}
	return r.first().Pardon()
}

// Expire forfeits the held bytes that are older than the policy allows.
func (r *Record) Expire(policy *model.Policy, nowMs int64) Entry {
	if r.converted {
		return r.second().Expire(policy, nowMs)
	}
	return r.Balance.Expire(policy, nowMs)
}

// Dismiss closes a suspect's case until new evidence arrives. Held bytes stay held.
func (r *Record) Dismiss() {
	if r.converted {
		r.second().Dismiss()
	} else {
		r.first().Dismiss()
	}
}

// Ban notes that staff have banned the member: for its conviction or, in version 2
// alone, on their own judgment.
func (r *Record) Ban(onJudgment bool) {
	switch {
	case r.converted && onJudgment:
		r.second().BanOnJudgment()
	case r.converted:
		r.second().ConfirmBan()
	}
}

// KeepsBan reports whether a ban of the member still stands.
func (r *Record) KeepsBan() bool { return r.Standing == Convicted || r.v2.KeepsBan() }

// Void removes a revoked witness host's evidence, makes up for what that cost the
// member, and reports whether there was any. To preview, call it on a copy.
func (r *Record) Void(host model.HostID, policy *model.Policy) (Entry, bool) {
	return r.VoidNamed(host, ruling.Denied{}, policy)
}

// Denies reports whether a host has denied any bytes that may still be unbacked. It needs an upgraded record.
func (r *Record) Denies(host model.HostID) bool { return r.v2.Denies(host) }

// HasDenials is Denies for any host.
func (r *Record) HasDenials() bool { return r.v2.HasDenials() }

// VoidNamed is Void for whoever knows what has become of the bytes that the host denied.
func (r *Record) VoidNamed(host model.HostID, named ruling.Denied, policy *model.Policy) (Entry, bool) {
	if r.converted {
		return r.second().Void(host, named, policy)
	}
	return r.first().Void(host, policy)
}

// Reason explains the member's standing in a sentence that names no witness.
func (r *Record) Reason(policy *model.Policy) string {
	if r.converted {
		return r.second().Reason(policy)
	}
	return r.first().Reason(policy)
}

// Evidence returns the case against the member.
func (r *Record) Evidence(policy *model.Policy) Evidence {
	if r.converted {
		return r.second().Evidence(policy)
	}
	return r.first().Evidence(policy)
}

// Partners lists, in rising order, members whom the same gaps have followed from swarm to swarm.
func (r *Record) Partners() []model.MemberID {
	if r.converted {
		return r.second().Partners()
	}
	return r.first().Partners()
}

// Referral says what about the member only staff can decide. Version 1 has nothing.
func (r *Record) Referral() Referral { return r.second().Referral() }

// Conviction returns version 2's bets, for reading.
func (r *Record) Conviction() *conviction.Record { return r.v2.Conviction() }

// Circle returns to whom the member's recent claims went again and again.
func (r *Record) Circle() ruling.Circle { return r.second().Circle() }

// UnprovedCircle returns the claims that rest on downloaders who have shown as little as the member, and those downloaders.
func (r *Record) UnprovedCircle() (int64, []model.MemberID) { return r.second().UnprovedCircle() }

// UnprovedDownloads returns the free bytes that a member habitually leaves unproved, and the uploaders that they would pay.
func (r *Record) UnprovedDownloads() (int64, []model.MemberID) { return r.v2.UnprovedDownloads() }

// OwesProofs reports whether more of the member's free downloads is unproved than is forgiven.
func (r *Record) OwesProofs() bool { return r.v2.OwesProofs() }

// SeemsToHaveData reports whether the member has sent a good piece, or a fair part of its claims is backed.
func (r *Record) SeemsToHaveData() bool { return r.second().SeemsToHaveData() }

// UncheckedClaims returns the unexplained bytes of a suspect that answers no witness.
func (r *Record) UncheckedClaims() int64 { return r.second().UncheckedClaims() }

// LateClaims counts a suspect's closed audits whose excess came one announce late, if they are enough for staff.
func (r *Record) LateClaims() int64 { return r.second().LateClaims() }

// DatalessClaims counts the audits in which a suspect with no sign of any data claimed upload, if they are enough for staff.
func (r *Record) DatalessClaims() int64 { return r.second().DatalessClaims() }

// Explain gives the reason for a verdict, in the words of the version that made it.
// It names no witness.
func Explain(v *Verdict) string {
	if v.Version >= ruling.Version2 {
		return v2.Explain(v)
	}
	return v1.Explain(v)
}

// Unbacked returns the bytes since the last pardon that nothing backs, whatever was paid for them.
func (r *Record) Unbacked() int64 { return r.v2.Unbacked() }

// Advanced returns the part of those that the allowance has paid.
func (r *Record) Advanced() int64 { return r.v2.Advanced() }

// TooFast returns the part of them that was past the limit on speed.
func (r *Record) TooFast() int64 { return r.v2.TooFast() }
