package roster

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// RestoreName tells one restore of a backup from another.
type RestoreName uint32

// Code implements codec.Value.
func (n *RestoreName) Code(c *codec.Coder) { codec.Uint(c, n) }

// NameRestore answers with the first name that any node has proposed. Only the
// nodes of a restored cluster send it, whose stores begin at feature level 3.
var NameRestore = fsm.Command(170, func(m *StateMachine, _ fsm.Stamp, name *RestoreName) (RestoreName, error) {
	if m.plan.Restore == 0 {
		m.plan = m.plan.clone()
		m.plan.Restore = uint32(*name)
	}
	return RestoreName(m.plan.Restore), nil
})
