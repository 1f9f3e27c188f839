package v1

import (
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// An honest client claims what was in flight when its receiver left, and
// Transmission counts 13 bytes of framing with each block.
const (
	toleranceBytes      = 256 << 10
	tolerancePerMillion = 1000
)

// sampleTrials turns the finished audits into samples.
func (w *window) sampleTrials() {
	for i := range w.in.Trials {
		t := &w.in.Trials[i]
		if t.Member == 0 || w.in.Policy.Revokes(t.Host) {
			continue
		}
		if samples := samplesOf(t); len(samples) > 0 {
			f := w.finding(t.Member)
			f.Samples = append(f.Samples, samples...)
		}
	}
}

// Excessive reports whether the claim passes what the witness received by more
// than the tolerance of a closed audit.
func Excessive(t *evidence.Trial) bool {
	return t.Claimed > model.Add(model.Add(t.Received, toleranceBytes), model.Scale(t.Received, tolerancePerMillion, 1e6))
}

func samplesOf(t *evidence.Trial) []evidence.Sample {
	var samples []evidence.Sample
	if t.Kind == model.AuditPossession {
		if t.Verified > 0 || t.Failed > 0 {
			samples = append(samples, evidence.Sample{Test: evidence.TestPossession, Adverse: t.Verified == 0, Host: t.Host})
		}
		return samples
	}
	if t.Kind == model.AuditClosed && !t.Disturbed && t.ShownPercent > 0 && t.ShownPercent < 100 {
		s := evidence.Sample{Test: evidence.TestClosed, Adverse: Excessive(t), Host: t.Host, Shown: t.Shown, ShownPercent: t.ShownPercent}
		s.Idle = t.Claimed == 0
		if s.Adverse {
			s.Excess, s.TakeLevels, s.TakeStepBytes = t.Claimed-t.Received, t.TakeLevels, t.TakeStepBytes
			s.TakeLevel = uint8(min(t.TakeBytes/max(1, t.TakeStepBytes), int64(t.TakeLevels)))
		}
		samples = append(samples, s)
	}
	if t.Shown && t.Claimed > toleranceBytes {
		// Garbage is not service, but a slow peer's part of a piece is.
		served := t.Verified > 0 || t.Received > 0 && t.Failed == 0
		s := evidence.Sample{Test: evidence.TestServing, Adverse: !served, Host: t.Host, Shown: true}
		if t.Kind != model.AuditClosed || t.Disturbed {
			s.Test = evidence.TestCrowded
		}
		samples = append(samples, s)
	}
	return samples
}

// sampleBalance tests one account against the totals alone. Another member's
// inflation cannot make it adverse, and every known silence counts in its favour.
func (w *window) sampleBalance(ch *accountingPeriod, a *account, gap *periodBalance) {
	unreceived := float64(a.Claimed) - min(gap.receivable, a.reach(ch)) - float64(ch.Unknown)
	adverse := unreceived > toleranceBytes && unreceived > float64(a.Claimed)/2
	switch {
	case adverse && !a.Sampled && !ch.Disrupted && !a.AfterReset:
		a.Sampled = true
		f := w.finding(a.Member)
		f.Samples = append(f.Samples, evidence.Sample{Test: evidence.TestBalance, Adverse: true, Counterparty: w.leecherBeside(a.Member)})
	case gap.closing && gap.proves(a):
		f := w.finding(a.Member)
		f.Samples = append(f.Samples, evidence.Sample{Test: evidence.TestBalance})
	}
}
