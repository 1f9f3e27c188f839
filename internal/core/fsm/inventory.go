package fsm

import "github.com/lanternhold/lanternhold/internal/core/codec"

// Inventory finds out whether a copy of an Archive holds what a state machine knows it has written.
type Inventory interface {
	// Found is given each of the copy's keys, in order. The slice is valid only during the call.
	Found(key []byte)
	// Lacks then describes what is missing, or returns nil.
	Lacks() error
}

// Inventoried is a state machine that can check a copy of its Archive. No replica does that.
type Inventoried interface {
	// Inventory expects the history up to the machine's state, less what may expire within a day.
	Inventory() Inventory
}

// Checker is an Inventoried that is too large to be loaded only for a check.
type Checker interface {
	// Check decodes a snapshot as Restore would, but keeps little of it. It returns the Inventory of that
	// state, unless c fails. The machine must be new, and serves only LastSplit afterwards.
	Check(c *codec.Coder) Inventory
}
