package fsmtest

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// RestoreInChunks restores m from a stream, as a node does. The chunks are so small that their ends fall
// into every kind of field, and their size varies with the snapshot's.
func RestoreInChunks(m fsm.StateMachine, snapshot []byte) error {
	return fsm.RestoreFrom(m, new(codec.StreamDecoder(len(snapshot), 1+len(snapshot)%499, func(chunk []byte) error {
		snapshot = snapshot[copy(chunk, snapshot):]
		return nil
	})))
}
