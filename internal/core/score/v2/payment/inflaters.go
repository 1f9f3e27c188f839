package payment

import "github.com/lanternhold/lanternhold/internal/core/exact"

// A level is a wide range, and a member whose tool varies its multiple has none that fits. Paid by level, it got up to half
// as much again as it had sent, out of the honest members' share. So those whose audits show inflation bear the gap first.
// That holds bytes and convicts nobody: in a period without a gap, a member that was framed loses nothing by it.

// inflatersShare returns how much of those members' claims the other claims leave room for.
func (in *Input) inflatersShare() float64 {
	var claimed float64
	for i := range in.Claims {
		if in.Payees[i].exposed() {
			claimed += in.Claims[i].Most - in.Claims[i].Least
		}
	}
	return exact.Clamp(1-in.Gap.Bytes/max(1, claimed), 0, 1)
}

func (p *Payee) exposed() bool { return p.Convicted || p.Inflates }

// limit cuts the layers to so many bytes in all, and keeps the likeliest.
func (l *layers) limit(bytes float64) {
	for level := len(l) - 1; level >= 0; level-- {
		l[level].bytes = min(l[level].bytes, bytes)
		bytes -= l[level].bytes
	}
}
