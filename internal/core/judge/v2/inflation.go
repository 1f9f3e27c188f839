package v2

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/belief"
)

// passesToClear is chosen: a tool that inflates only at times passes a single audit now and then.
const passesToClear = 2

// passesOwed counts the audits that an inflater must pass before it is again paid like the others. Only the kind that
// showed an excess can clear it, since some tools inflate only whole pieces and others only beside leechers.
// It is zero below feature level 4, and while audits show no steady multiple.
type passesOwed struct{ closed, serving uint8 }

func (o *passesOwed) Code(c *codec.Coder) {
	codec.Uint(c, &o.closed)
	codec.Uint(c, &o.serving)
}

// Inflates reports whether audits show a steady multiple, and the member has not passed enough of them since.
func (s *State) Inflates() bool { return s.passesOwed != passesOwed{} && s.showsSteadyMultiple() }

func (s *State) showsSteadyMultiple() bool {
	return s.auditsSuspicious() || s.standingBelief().InflatesSteadily()
}

// countPasses follows learnBeliefs.
func (s *State) countPasses(f *evidence.Finding, policy *model.Policy) {
	if len(f.Trials) == 0 || !policy.Follows(model.InflatersPaidLast) {
		return
	}
	if !s.showsSteadyMultiple() {
		s.passesOwed = passesOwed{}
		return
	}
	for i := range f.Trials {
		t, owed := &f.Trials[i], &s.passesOwed.serving
		if t.Kind == model.AuditTrial {
			owed = &s.passesOwed.closed
		}
		switch {
		case policy.Revokes(t.Host):
		case belief.ShowsExcess(t):
			*owed = passesToClear
		case belief.ShowsNoExcess(t) && *owed > 0:
			*owed--
		}
	}
}
