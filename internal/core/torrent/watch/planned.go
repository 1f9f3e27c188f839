package watch

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// AssignInTime implements the operation of that name.
func (s *Watch) AssignInTime(at fsm.Stamp, r *Planned) (Taken, error) {
	if at.AtMs > r.UntilMs {
		return Taken{LateAtMs: at.AtMs}, nil
	}
	held, err := s.Assign(at, &r.Assignments)
	return Taken{Held: held}, err
}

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
