package cluster

import (
	"math/rand/v2"

	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// fragmentsInFlightMax keeps many large commands at once from filling a link as one would.
// It holds for each group, so that one without a majority holds up no other.
const fragmentsInFlightMax = 2

// splitter sends large commands in fragments, so that other groups' messages pass between them.
type splitter struct {
	splits   func(fsm.Group) bool
	inFlight map[fsm.Group]chan struct{}
}

// SplitLargeCommands makes Propose split them for the groups of which splits then says
// true. Those groups' machines must have a fsm.Assembler.
func (n *Node) SplitLargeCommands(splits func(fsm.Group) bool) {
	s := &splitter{splits, map[fsm.Group]chan struct{}{}}
	for _, group := range n.Layout().Largest().Groups() {
		s.inFlight[group] = make(chan struct{}, fragmentsInFlightMax)
	}
	n.splitter.Store(s)
}

// Propose implements fsm.Caller.
func (n *Node) Propose(group fsm.Group, command []byte) ([]byte, error) {
	s := n.splitter.Load()
	if len(command) <= fsm.FragmentBytesMax || s == nil || !s.splits(group) {
		return n.engine.Load().call(group, replica.Command, command)
	}
	return fsm.ProposeInFragments(func(fragment []byte) ([]byte, error) {
		s.inFlight[group] <- struct{}{}
		defer func() { <-s.inFlight[group] }()
		return n.engine.Load().call(group, replica.Command, fragment)
	}, rand.Uint64(), command)
}
