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
}

func (t *Trial) codeResult(c *codec.Coder) {
	t.Member.Code(c)
	codec.Uint(c, &t.Host)
	codec.Uint(c, &t.Number)
	codec.Uint(c, &t.Passkey)
	codec.Uint(c, &t.End)
	codec.Int(c, &t.FromMs)
	codec.Near(c, &t.ToMs, t.FromMs)
	codec.Int(c, &t.TakeBytes)
	codec.Near(c, &t.Claimed, t.TakeBytes)
	codec.Flags(c, &t.Dialled, &t.Spoiled, &t.Unreported, &t.Disturbed, &t.Stale, &t.First, &t.Concealed, &t.BesideFounder)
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

// Multiple returns X/t of a finished trial, where X = C - 1.05 t - 16 is its excess,
// and whether that makes the trial usable. Any other trial has zero.
func (t *Trial) Multiple() (x float64, usable bool) {
	if t.Kind != model.AuditTrial || t.End != TrialFinished || t.TakeBytes <= 0 {
		return 0, false
	}
	x = float64(t.Claimed-TrialSlackBytes)/float64(t.TakeBytes) - (1 + trialSlackShare)
	return x, x >= usableMultipleMin && x <= usableMultipleMax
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
