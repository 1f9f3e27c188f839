// Package fsmtest hosts a state machine for tests, as unkindly as a cluster may.
package fsmtest

import (
	"bytes"
	"errors"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// Twins is a fsm.Caller for one group with two replicas. The leader applies
// each command once. The follower applies it twice, gives no reply, and is
// restored from its own snapshot before each. A call fails if the two ever differ.
type Twins struct {
	NowMs            int64
	Leader, Follower fsm.StateMachine
	// Archive is the leader's.
	Archive *fsm.MemoryArchive
}

// New returns two empty replicas.
func New(newStateMachine func(fsm.Archive) fsm.StateMachine) *Twins {
	archive := new(fsm.MemoryArchive)
	return &Twins{NowMs: 1_800_000_000_000, Leader: newStateMachine(archive), Follower: newStateMachine(new(fsm.MemoryArchive)), Archive: archive}
}

// Propose implements fsm.Caller.
func (t *Twins) Propose(_ fsm.Group, command []byte) ([]byte, error) {
	at := fsm.Stamp{AtMs: t.NowMs}
	reply := bytes.Clone(t.Leader.Apply(at, command, true))
	for _, restore := range []func(fsm.StateMachine, []byte) error{fsm.StateMachine.Restore, RestoreInChunks} {
		if err := restore(t.Follower, t.Follower.Snapshot(nil)); err != nil {
			return nil, err
		}
		t.Follower.Apply(at, command, false)
	}
	if !bytes.Equal(t.Leader.Snapshot(nil), t.Follower.Snapshot(nil)) {
		return nil, errors.New("the replicas' states differ")
	}
	return reply, nil
}

// Query implements fsm.Caller.
func (t *Twins) Query(_ fsm.Group, query []byte) ([]byte, error) {
	reply := t.Leader.Query(query)
	if !bytes.Equal(reply, t.Follower.Query(query)) {
		return nil, errors.New("the replicas' answers differ")
	}
	return reply, nil
}
