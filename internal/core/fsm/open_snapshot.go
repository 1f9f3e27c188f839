package fsm

import "iter"

// OpenSnapshot is a lazy snapshot that has been taken. Its Machine sets aside what
// each command changes until the holder has either ranged over Pieces or called Close.
type OpenSnapshot struct{ pieces iter.Seq[[]byte] }

// TakeSnapshot captures the state of any Machine.
func TakeSnapshot(m StateMachine) *OpenSnapshot { return &OpenSnapshot{LazySnapshot(m)} }

// Pieces yields the snapshot as LazySnapshotter does, and closes it. A closed one has none.
func (s *OpenSnapshot) Pieces(yield func([]byte) bool) {
	if pieces := s.pieces; pieces != nil {
		s.pieces = nil
		pieces(yield)
	}
}

// Close gives up a snapshot that will not be read. It counts as a call to the Machine.
func (s *OpenSnapshot) Close() { s.Pieces(func([]byte) bool { return false }) }
