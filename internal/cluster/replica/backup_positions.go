package replica

import (
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// backupWait is how long replicas that cannot prove their disks wait for a backup's follower. That asks
// each second, and gives a silent node up after about three.
const backupWait = 10 * time.Second

// BackupPositions has each group's last entry in a continuous backup. Those entries were committed.
//
// When most voters have rebooted, nothing in the cluster tells a power cut from a return to older copies
// of their disks. But after a power cut any majority still has every committed entry.
type BackupPositions map[fsm.Group]fsm.Stamp

func (*BackupPositions) tag() tag { return tagBackupPositions }

// Code implements codec.Value.
func (p *BackupPositions) Code(c *codec.Coder) {
	codec.Map(c, (*map[fsm.Group]fsm.Stamp)(p), codec.Uint[fsm.Group], func(c *codec.Coder, last *fsm.Stamp) {
		codec.Uint(c, &last.Index)
		codec.Int(c, &last.AtMs)
	})
}

// endBefore reports whether every entry is earlier than a time, by more than the groups' clocks can differ.
func (p *BackupPositions) endBefore(unixMs int64) bool {
	for _, last := range *p {
		if last.AtMs >= unixMs-2*clockToleranceMs {
			return false
		}
	}
	return true
}

// HearBackup takes the positions of a backup of this cluster's present epoch, and passes them on to the other nodes.
func (h *Host) HearBackup(positions BackupPositions) {
	if !h.keepsSurroundings() {
		return
	}
	h.receiveBackupPositions(positions)
	for _, p := range h.peers {
		if h.hears(p) {
			h.hold(p, &positions)
		}
	}
}

func (h *Host) receiveBackupPositions(positions BackupPositions) {
	h.backupExpectedUntil = h.awake + tailAgeMax
	if positions.endBefore(h.foundUntilMs) {
		// This disk is no older than the backup. If it lacks entries, the cluster has gone on without them, and a restore would lose what came since.
		positions = nil
	}
	for _, g := range h.groups {
		if r := g.replica; r != nil && r.trust() == Recovering {
			r.hearBackup(positions[g.name].Index)
		}
	}
}

func (r *replica) hearBackup(index uint64) {
	doubt := &r.recovery
	doubt.heardBackup = true
	if index <= doubt.backedUp {
		return
	}
	if doubt.backedUp = index; r.behindBackup() {
		doubt.forgetAnswers() // The others may have gone on since they answered.
	}
}

// heldByBackup reports whether a replica that its peers would clear must stay in doubt. One group that is behind
// holds the others too, since they are on the same old disks, and would fork from the current ones.
func (r *replica) heldByBackup() bool {
	h, doubt := r.host, &r.recovery
	if !doubt.mostAreUnproven(&r.group.members, r.state.ID) {
		return false
	}
	unsettled := func(g *group) bool { return g.replica != nil && g.replica.lacksBackedUp() }
	if (doubt.heardBackup || !h.surroundings.Followed) && !slices.ContainsFunc(h.groups, unsettled) {
		return false
	}
	if doubt.backupAwaitedUntil == 0 {
		doubt.backupAwaitedUntil = h.awake + backupWait
	}
	if r.behindBackup() && !doubt.reportedBehind {
		doubt.reportedBehind = true
		h.env.Logger.Error("most disks have gone back to older copies, so this shard stays down; restore the continuous backup", "shard", r.group.name.String())
	}
	return h.awake < doubt.backupAwaitedUntil || len(h.groupsBehindBackup()) > 0
}

// lacksBackedUp reports whether a backup has entries that neither this replica nor any that has answered it has.
func (r *replica) lacksBackedUp() bool {
	doubt := &r.recovery
	if r.trust() != Recovering || doubt.backedUp <= r.log.last().Index || !doubt.mostAreUnproven(&r.group.members, r.state.ID) {
		return false
	}
	for _, in := range doubt.answers {
		if in.Last.Index >= doubt.backedUp {
			return false
		}
	}
	return true
}

// behindBackup reports whether those are a majority, so that the entries are lost.
func (r *replica) behindBackup() bool {
	return r.lacksBackedUp() && r.group.members.majority(func(id ID) bool { return id == r.state.ID || r.recovery.of(id) != nil })
}

// groupsBehindBackup lists those of this node's replicas that stay in doubt for that reason.
func (h *Host) groupsBehindBackup() (names []fsm.Group) {
	for _, g := range h.groups {
		if g.replica != nil && g.replica.behindBackup() {
			names = append(names, g.name)
		}
	}
	return names
}
