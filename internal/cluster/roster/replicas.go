package roster

import (
	"cmp"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// A group has one of these numbers of voters, given that many nodes.
const (
	VotersMin = 3
	VotersMax = 5
)

// Replicas is a number of voters for each group. Zero stands for VotersMin.
type Replicas int

// Code implements codec.Value.
func (r *Replicas) Code(c *codec.Coder) { codec.Int(c, r) }

// Check refuses any number but VotersMin and VotersMax.
func (r Replicas) Check() error {
	if r != VotersMin && r != VotersMax {
		return fsm.Refuse(fsm.Invalid, "replicas: must be %d or %d", VotersMin, VotersMax)
	}
	return nil
}

// Voters returns how many nodes should vote in each group.
func (p *Plan) Voters() int { return int(cmp.Or(p.replicas, VotersMin)) }

// SetReplicas changes the number of voters of every group. It takes effect once, and not after a
// later one. It is sent from feature level 4 on.
var SetReplicas = fsm.Command(183, func(m *StateMachine, at fsm.Stamp, r *fsm.Ticketed[Replicas, *Replicas]) (Plan, error) {
	err := m.fence.Once(at, fsm.Step{Ticket: r.Ticket, Kind: fsm.Replaces}, func() error {
		return m.edit(func(p *Plan) error { return p.setReplicas(r.Request) })
	})
	return *m.plan, err
})

func (p *Plan) setReplicas(replicas Replicas) error {
	if err := replicas.Check(); err != nil || int(replicas) == p.Voters() {
		return err
	}
	if staying := len(p.staying()); staying < int(replicas) {
		return fsm.Refuse(fsm.Conflict, "replicas: %d need as many nodes that are not draining, and there are %d", replicas, staying)
	}
	before := *p
	if p.replicas = replicas; before.givesUpZones(p) {
		return fsm.Refuse(fsm.Conflict, "replicas: one zone would hold a majority of the %d, since the others have too few nodes", replicas)
	}
	return nil
}
