package cluster

import (
	"errors"
	"fmt"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/sleep"
)

// A node whose disk is full goes on serving, since the others can commit its announces. It
// needs only current copies of the directory and the roster. At first it keeps those that it has, which
// follow their leaders without acknowledging anything. Raft cannot repair such a copy, so if
// one falls behind, or the node starts on a full disk, it runs on a store in memory.

// All three are chosen.
const (
	// spaceCheckEvery is how often a node whose disk is full looks for free space.
	spaceCheckEvery = 2 * time.Second
	// The first look waits twice as long for each time that the disk was full again within
	// refilledWithin, since trying it interrupts the node's service.
	refilledWithin    = time.Minute
	retryDoublingsMax = 4
)

var errSpaceAgain = errors.New("the disk has free space again")

// writeFailed stops the engine, unless the disk is only full.
func (e *engine) writeFailed(err error) {
	if !disk.IsFull(err) {
		e.stop(err)
		return
	}
	if e.diskFull.CompareAndSwap(false, true) {
		e.logger.Error("the disk is full, so this node stores nothing and only passes requests on, until there is space", "error", err)
		e.inbox.enqueue(e.host.DiskFull)
		go e.awaitSpace()
		go e.watchCopies(err)
	}
}

func (e *engine) awaitSpace() {
	if time.Since(e.started) > refilledWithin {
		e.node.diskRetries.Store(0)
	}
	wait := spaceCheckEvery << min(e.node.diskRetries.Load(), retryDoublingsMax)
	for ; sleep.For(e.ctx, wait); wait = spaceCheckEvery {
		if e.node.dir.HasSpace() {
			e.node.diskRetries.Add(1)
			e.stop(errSpaceAgain)
		}
	}
}

// watchCopies ends the engine with the disk's error once its copy of the directory or of the roster no longer follows.
// The node serves while the roster has no leader, and a store in memory could then get no roster at all.
func (e *engine) watchCopies(cause error) {
	for sleep.For(e.ctx, time.Second) {
		if _, err := e.call(fsm.Directory, replica.Barrier, nil); err != nil {
			e.stop(fmt.Errorf("the copy of the directory is behind: %w", cause))
		}
		if _, err := e.call(fsm.Roster, replica.Barrier, nil); err != nil && !errors.Is(err, fsm.ErrNoLeader) {
			e.stop(fmt.Errorf("the copy of the roster is behind: %w", cause))
		}
	}
}

// startInMemory runs the node without its disk, which cause says is full.
func (n *Node) startInMemory(cause error) error {
	n.dir.Logger.Error("the disk is full, so this node keeps a copy of the directory in memory and passes requests on, until there is space", "error", cause)
	return n.startEngineOn(n.dir.OpenInMemory)
}
