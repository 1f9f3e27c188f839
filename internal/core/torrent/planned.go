package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// AssignInTime is Assign for a planner, which may have stalled since it saw which machines take work.
var AssignInTime = fsm.Command(238, func(s *Shard, at fsm.Stamp, r *Planned) (Taken, error) {
	if at.AtMs > r.UntilMs {
		return Taken{LateAtMs: at.AtMs}, nil
	}
	held, err := s.assign(at, &r.Assignments)
	return Taken{Held: held}, err
}).Since(model.Level(model.TimelyTasks))

// Planned is assignments whose machines cannot be shown as drained until after UntilMs.
type Planned struct {
	Assignments Assignments
	UntilMs     int64
}

// Code implements codec.Value.
func (p *Planned) Code(c *codec.Coder) {
	p.Assignments.Code(c)
	codec.Int(c, &p.UntilMs)
}

// Taken is AssignInTime's reply.
type Taken struct {
	Held AssignmentIDs
	// LateAtMs is the shard's time if it was too late to take any.
	LateAtMs int64
}

// Code implements codec.Value.
func (t *Taken) Code(c *codec.Coder) {
	t.Held.Code(c)
	codec.Int(c, &t.LateAtMs)
}
