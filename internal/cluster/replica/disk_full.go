package replica

import (
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
)

// fullDiskHandover is how long a node whose disk is full has to hand its shards over.
const fullDiskHandover = 500 * time.Millisecond

// DiskFull says that a write has failed for lack of space. The Host writes nothing more, and so
// acknowledges no entry and casts no vote. It hands its groups over and sets its shards'
// replicas aside, but still routes requests. Its copies of the roster and the directory
// follow their leaders from memory, as they do while a disk is slow. Only a new Host
// on the same disk takes part again.
func (h *Host) DiskFull() {
	if !h.diskFull {
		h.diskFull, h.diskFullAt = true, h.awake
		h.Resign()
	}
}

func (h *Host) writesNothing() bool { return h.diskFull && !h.config.InMemory }

// setAside detaches a replica that can store nothing, before entries pile up in its memory.
func (h *Host) setAside(g *group) {
	r := g.replica
	switch {
	case r == nil || h.awake-h.diskFullAt < fullDiskHandover:
	case !roster.KeptEverywhere(g.name):
		r.detach()
	case r.lead != nil:
		r.stopLeading()
		r.start() // as a follower
	}
}
