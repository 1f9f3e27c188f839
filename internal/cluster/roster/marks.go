package roster

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// Marks says that one node, or several of one zone, have died or come back.
type Marks struct {
	Nodes []NodeID
	Dead  bool
}

// Code implements codec.Value.
func (m *Marks) Code(c *codec.Coder) {
	codeIDs(c, &m.Nodes)
	codec.Bool(c, &m.Dead)
}

// Command returns the one command that records the marks. For a single node, every feature level can apply it.
func (m *Marks) Command() []byte {
	if len(m.Nodes) == 1 {
		return SetDead.Encode(&Node{ID: m.Nodes[0], Dead: m.Dead})
	}
	return setMarks.Encode(m)
}

var setMarks = fsm.Command(185, func(m *StateMachine, _ fsm.Stamp, marks *Marks) (codec.Empty, error) {
	return codec.Empty{}, m.edit(func(p *Plan) error {
		for _, id := range marks.Nodes {
			_ = p.setDead(Node{ID: id, Dead: marks.Dead}) // It refuses nothing.
		}
		return nil
	})
})
