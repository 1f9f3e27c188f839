package evidence

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// TrialEnd says how a trial of kind model.AuditTrial ended.
type TrialEnd uint8

// The ends of a trial.
const (
	// TrialFinished has a request, and an announce that raised the upload.
	TrialFinished TrialEnd = iota
	// TrialMissing lacked the report or the announce at its deadline.
	TrialMissing
	// TrialDiscarded is known to have sent no request.
	TrialDiscarded
)

// TrialResult is the part of a Trial that only kind model.AuditTrial has. Such a trial's
// Period runs from the reply that opened it to the announce that ended it, its TakeBytes
// is the length t of the request, and its Claimed is the rise C in that announce.
type TrialResult struct {
	// Number counts the member's trials from 1, in the order of their assignment.
	Number  uint64
	Passkey model.PasskeyTag
	End     TrialEnd
	// Dialled is set if the witness dialled the endpoint that the member announced. Below feature
	// level 3 it is not set together with Spoiled.
	Dialled bool
	// Concealed is set if the witness said that the member's socket could not show the request's length. Otherwise
	// the trial is exposed: any user of that machine may have read it. It is never set below feature level 4.
	Concealed bool
	// Spoiled is set if someone else may have taken the request or shared the counter,
	// so that a bet on the trial is lost.
	Spoiled bool
	// Unreported is set if the witness's report never came.
	Unreported bool
	// Stale is set if another of the member's trials came to this swarm after the planner had
	// looked at it, so that this one's number may precede that one's end.
	Stale bool
	// First is set if the planner found no trial of the member remembered in this swarm. One that
	// came and was forgotten meanwhile would not make this one Stale.
	First bool
	// BesideFounder is set, from feature level 4, if another founder of the member's storm has leeched meanwhile, and the trial is
	// not Disturbed. Its excess may be the tail of a block, so it can move credit and never a standing.
	BesideFounder bool
	// Later and Trailing, from feature level 4, are the peer's further rises while it had nobody else to upload to. An enemy can
	// have read the length from the first rise, so they never convict. Later came in announces that were not due, which an enemy
	// cannot bring about. Trailing came on time or by another URL or address, and is no part of any bet.
	Later, Trailing int64
	// Hasty is set, from feature level 4, if the first rise came in under half of the interval that the peer was told.
	// The witness may then have sent its request after it.
	Hasty bool
}

func (t *Trial) codeResult(c *codec.Coder) {
	t.Member.Code(c)
	codec.Uint(c, &t.Host)
	codec.Uint(c, &t.Number)
	codec.Uint(c, &t.Passkey)
	t.codeEnd(c)
	codec.Int(c, &t.FromMs)
	codec.Near(c, &t.ToMs, t.FromMs)
	codec.Int(c, &t.TakeBytes)
	codec.Near(c, &t.Claimed, t.TakeBytes)
	codec.Flags(c, &t.Dialled, &t.Spoiled, &t.Unreported, &t.Disturbed, &t.Stale, &t.First, &t.Concealed, &t.BesideFounder)
}

// codeEnd codes End, and in the bits above it Hasty and whether the further rises follow.
func (t *Trial) codeEnd(c *codec.Coder) {
	const hasty, later TrialEnd = 1 << 5, 1 << 6
	all := t.End
	if t.Hasty {
		all |= hasty
	}
	if t.Later|t.Trailing != 0 {
		all |= later
	}
	if codec.Uint(c, &all); c.Decoding() {
		t.End, t.Hasty, t.Later, t.Trailing = all&^(hasty|later), all&hasty != 0, 0, 0
	}
	if all&later != 0 {
		codec.Int(c, &t.Later)
		codec.Int(c, &t.Trailing)
	}
}

// An honest client counts the request, at most 13 bytes of framing, and perhaps a
// share of protocol overhead (measured on five clients). These allow a little more.
const (
	// TrialSlackBytes is what a trial backs beyond its request.
	TrialSlackBytes = 16
	trialSlackShare = 0.05
)

// FitsALeecher reports whether what a trial's member claims beyond the request can have gone to a leecher, which takes
// whole blocks. The line is half of one, since a block can be counted a few bytes short. The largest request is one block.
func FitsALeecher(claimed, takeBytes int64) bool { return claimed-takeBytes >= model.TrialBytesMax/2 }

// A proxy could have a multiple in this range (chosen: the public ratio tools add 2 to 10 times).
const (
	usableMultipleMin = 0.1
	usableMultipleMax = 100
)

// Requested returns the length of a trial's request if it was sent or may have been, and otherwise zero.
func (t *Trial) Requested() int64 {
	if t.Kind != model.AuditTrial || t.End == TrialDiscarded {
		return 0
	}
	return t.TakeBytes
}

// WholeClaim returns what the member claimed for an audit, its Later rises included.
func (t *Trial) WholeClaim() int64 {
	if t.Later <= 0 {
		return t.Claimed
	}
	return model.Add(max(0, t.Claimed), t.Later)
}

// Multiple returns X/t of a finished trial, where X = C - 1.05 t - 16 is the excess of its WholeClaim,
// and whether that makes the trial usable. Any other trial has zero.
func (t *Trial) Multiple() (x float64, usable bool) {
	if t.Kind != model.AuditTrial || t.End != TrialFinished || t.TakeBytes <= 0 {
		return 0, false
	}
	x = float64(t.WholeClaim()-TrialSlackBytes)/float64(t.TakeBytes) - (1 + trialSlackShare)
	return x, x >= usableMultipleMin && x <= usableMultipleMax
}

// InflatesLate reports whether a trial passed, and would be usable with its Trailing rises.
func (t *Trial) InflatesLate() bool {
	if t.Trailing <= 0 || !t.Passed() {
		return false
	}
	whole := *t
	whole.Later = model.Add(max(0, t.Later), t.Trailing)
	_, usable := whole.Multiple()
	return usable
}

// Unanswered reports whether an audit asked its member for a piece, and got no good one. A member
// that has left before the witness came gives no Trial.
func (t *Trial) Unanswered() bool {
	return (t.Kind == model.AuditServing || t.Kind == model.AuditPossession) && t.Shown && t.Verified == 0
}

// Passed reports whether a trial finished with no excess to speak of.
func (t *Trial) Passed() bool {
	x, _ := t.Multiple()
	return t.Kind == model.AuditTrial && t.End == TrialFinished && x < usableMultipleMin
}
