package evidence

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A Trial of kind model.AuditIsolation is one interval of a drawn isolation. Shown is set if
// the draw left the member open to the Leechers, Received is all that those still lacked, and
// Claimed is what the member claimed for the interval.

// IsolationOpenPercent is the chance that an interval is drawn open.
const IsolationOpenPercent = 30

// A claim may pass what the leechers could take from the member by this much (fitted in simulation).
const (
	isolationSlackPercent = 5
	isolationSlackBytes   = 1_000_000
)

// ExceedsIsolation reports whether an interval's claim is more than its draw explains. An open
// one explains all that the leechers lacked, and a closed one none of it. With one threshold
// for both, traffic that no leecher announced would exceed it more often when open.
func (t *Trial) ExceedsIsolation() bool {
	percent := int64(isolationSlackPercent)
	if t.Shown {
		percent += 100
	}
	return t.Kind == model.AuditIsolation && t.Claimed > model.Add(model.Scale(t.Received, percent, 100), isolationSlackBytes)
}

func (t *Trial) codeIsolation(c *codec.Coder) {
	t.Member.Code(c)
	t.Period.Code(c)
	codec.Bool(c, &t.Shown)
	codec.Int(c, &t.Claimed)
	codec.Int(c, &t.Received)
	codec.Slice(c, &t.Leechers)
}

// codeShort codes the rest of a trial whose kind has a short form, and reports whether it has.
func (t *Trial) codeShort(c *codec.Coder) bool {
	if t.Kind == model.AuditTrial {
		t.codeResult(c)
	}
	if t.Kind == model.AuditIsolation {
		t.codeIsolation(c)
	}
	return t.Kind == model.AuditTrial || t.Kind == model.AuditIsolation
}
