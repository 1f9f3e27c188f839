package window

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/score"
)

// closedOutcomes counts the closed audits of feature level 1. Only that level's planner,
// on a node that is not upgraded yet, has a use for them, but its snapshots must agree.
type closedOutcomes struct{ matched, excessive, unserved int64 }

func (o *closedOutcomes) Code(c *codec.Coder) {
	codec.Int(c, &o.matched)
	codec.Int(c, &o.excessive)
	codec.Int(c, &o.unserved)
}

func (o *closedOutcomes) count(t *evidence.Trial) {
	switch {
	case !score.Excessive(t):
		o.matched++
	case t.Received == 0:
		o.excessive++
		o.unserved++
	default:
		o.excessive++
	}
}
