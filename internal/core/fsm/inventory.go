package fsm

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
