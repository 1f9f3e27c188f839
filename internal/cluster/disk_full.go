package cluster

import (
	"errors"
	"syscall"
	"time"

	"github.com/lanternhold/lanternhold/internal/sleep"
)

const (
	// roomCheckEvery is how often a node whose disk is full looks for room.
	roomCheckEvery = 2 * time.Second
	// roomWanted holds a few log segments and a snapshot. A small disk needs one part in roomShare.
	roomWanted = 128 << 20
	roomShare  = 8
)

var errRoomAgain = errors.New("the disk has room again")

// writeFailed stops the engine, unless the disk is only full. It then goes on without
// the disk, since the other nodes can commit its announces, until there is room.
func (e *engine) writeFailed(err error) {
	if !errors.Is(err, syscall.ENOSPC) {
		e.stop(err)
		return
	}
	if e.diskFull.CompareAndSwap(false, true) {
		e.logger.Error("the disk is full, so this node stores nothing and only passes requests on, until there is room", "error", err)
		e.inbox.post(e.host.DiskFull)
		go e.awaitRoom()
	}
}

func (e *engine) awaitRoom() {
	for sleep.For(e.ctx, roomCheckEvery) {
		if usage, err := e.node.DiskUsage(); err == nil && usage.AvailBytes >= min(roomWanted, usage.TotalBytes/roomShare) {
			e.stop(errRoomAgain)
		}
	}
}
