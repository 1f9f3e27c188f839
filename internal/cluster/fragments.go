package cluster

import (
	"cmp"
	"math/rand/v2"
	"sync"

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
	return n.propose(group, replica.Command, command, func() {})
}

// propose calls awaitTurn before the command, or before each of its fragments. A fragment is worth a sync of its own, whatever the kind.
func (n *Node) propose(group fsm.Group, kind replica.Kind, command []byte, awaitTurn func()) ([]byte, error) {
	s := n.splitter.Load()
	if len(command) <= fsm.FragmentBytesMax || s == nil || !s.splits(group) {
		awaitTurn()
		return n.engine.Load().call(group, kind, command)
	}
	return fsm.ProposeInFragments(func(fragment []byte) ([]byte, error) {
		awaitTurn()
		s.inFlight[group] <- struct{}{}
		defer func() { <-s.inFlight[group] }()
		return n.engine.Load().call(group, replica.Command, fragment)
	}, rand.Uint64(), command)
}

// ProposeEach proposes commands in order without waiting between them, unless one needs fragments, and returns their replies.
// A change of leader can still lose some and let later ones through, so each must be able to tell that it is out of turn.
func (n *Node) ProposeEach(group fsm.Group, commands [][]byte) ([][]byte, error) {
	replies, errs := make([][]byte, len(commands)), make([]error, len(commands))
	var open sync.WaitGroup
	for i, command := range commands {
		if len(command) > fsm.FragmentBytesMax {
			replies[i], errs[i] = n.Propose(group, command)
			continue
		}
		open.Add(1)
		n.engine.Load().inbox.submit(request{group: group, kind: replica.Command, expiresAt: replica.Never, done: func(reply []byte, err error) {
			replies[i], errs[i] = reply, err
			open.Done()
		}}, command)
	}
	open.Wait()
	return replies, cmp.Or(errs...)
}
