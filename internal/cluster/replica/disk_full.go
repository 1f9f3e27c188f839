package replica

import (
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/codec"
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
		for _, g := range h.groups {
			if r := g.replica; r != nil && r.trust() != Empty {
				r.shelve()
			}
		}
		h.Resign()
	}
}

// shelve notes how far a replica had got when it stopped writing. It has acknowledged
// no later entry and cast no later vote, so that is all that a replica in doubt needs of it.
func (r *replica) shelve() {
	r.recallMembers()
	r.group.shelved = r.knowledge()
}

// recallShelved does the same for a replica on the disk that this Host runs without.
func (h *Host) recallShelved(g *group, saved *Saved) {
	r := &replica{host: h, group: g}
	if codec.Decode(saved.State, &r.state) != nil || r.state.ID.Node() != h.config.Self || r.trust() == Empty {
		return
	}
	entries := saved.Entries[saved.countBelow(r.state.Snapshot.Index+1):]
	if r.state.check(entries) == nil {
		r.handed, r.log = r.state.Snapshot, logAfter(r.state.Snapshot.position)
		r.log.append(entries)
		r.shelve()
	}
}

// answerFromFullDisk waits for no sync. If it tells of an entry that was never synced, the
// floor is too high, which is safe, and the next leader's first entry is above it.
// It is silent while it leads, since it can then still commit entries past the shelved ones.
func (h *Host) answerFromFullDisk(g *group, out answer) {
	if g.shelved.From != 0 && !h.Leads(g.name) {
		out.knowledge, out.Members = g.shelved, g.members
		h.addToFrame(out.Asker.Node(), h.formOf(&out))
	}
}

func (h *Host) writesNothing() bool { return h.diskFull && !h.config.InMemory }

// setAside detaches a replica that can store nothing, before entries pile up in its memory.
func (h *Host) setAside(g *group) {
	r := g.replica
	switch {
	case r == nil || h.awake-h.diskFullAt < fullDiskHandover:
	case !roster.KeptEverywhere(g.name):
		if r.recovery.durable {
			g.clearedAside = r.state.ID
		}
		r.detach()
	case r.lead != nil:
		r.stopLeading()
		r.start() // as a follower
	}
}
