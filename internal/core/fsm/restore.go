package fsm

import "github.com/lanternhold/lanternhold/internal/core/codec"

// StreamRestorer is a Machine so large that its snapshot should not lie in memory beside it.
type StreamRestorer interface {
	// RestoreFrom is Restore of all that c reads.
	RestoreFrom(c *codec.Coder) error
}

// RestoreFrom is StreamRestorer's for any Machine. One that is no StreamRestorer is given the whole snapshot.
func RestoreFrom(m StateMachine, c *codec.Coder) error {
	if large, ok := m.(StreamRestorer); ok {
		return large.RestoreFrom(c)
	}
	snapshot := c.Buffer()
	if c.Err() != nil {
		return c.Err()
	}
	return m.Restore(snapshot)
}
