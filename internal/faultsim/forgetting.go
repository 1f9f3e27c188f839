package faultsim

import (
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// These faults roll a disk back while the one node that counts on it is silent. They need five voters,
// since the others are then a majority. Chance alone would hardly ever line their steps up.

// cast returns the five voters of the first torrent shard, its leader first, if they all run.
func (t *task) cast() (voters []*node, ok bool) {
	shard := t.layout.TorrentGroups()[0]
	leader := t.leaderOf(shard)
	if leader == nil {
		return nil, false
	}
	for _, member := range leader.process.host.Status().Groups[slices.Index(t.layout.Groups(), shard)].Replicas {
		if n := t.nodes[member.Node-1]; member.Voter && n.process != nil && n != leader {
			voters = append(voters, n)
		}
	}
	t.random.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	return append([]*node{leader}, voters...), len(voters) == roster.VotersMax-1
}

// freeze pauses a node, if it runs, and returns what ends that.
func (n *node) freeze() (thaw func()) {
	p := n.process
	if p == nil {
		return func() {}
	}
	p.paused = true
	return p.resume
}

// forget reboots a node with a copy of its disk, unless another loss is open.
func (t *task) forget(event string, n *node, copied *disk) {
	if t.harm(n) {
		t.note(event, n.id)
		n.restoreCopy(copied, true)
		n.start()
	}
}

// forgetAcknowledgement has A alone acknowledge a leader's entries, and forget them. The leader sleeps
// through A's recovery. It then meets B, which has heard of no election, and would be its third.
func forgetAcknowledgement(t *task, _ *node) {
	voters, ok := t.cast()
	if !ok {
		return
	}
	leader, a, b := voters[0], voters[1], voters[2]
	copied := a.disk.synced()
	t.sever(true, leader, t.except(leader, a)...)
	t.sever(true, b, t.except(b, a)...)
	t.sleep(t.between(500*time.Millisecond, 900*time.Millisecond))
	thaw := leader.freeze()
	t.sever(true, leader, a)
	t.forget("acknowledgements_forgotten", a, copied)
	t.await(outageMax, func() bool { return a.process == nil || a.process.host.Counters()["cleared_by_majority"] > 0 })
	t.sever(true, b, a)
	t.sever(false, b, leader)
	thaw()
	t.sleep(4 * time.Second)
	t.healNetwork()
}

// forgetVote has A alone vote for C, and forget that. C got its trial votes from A and D, while the
// leader and B slept. The leader goes on without C, and then fails, so that A is asked again.
func forgetVote(t *task, _ *node) { t.forgetLoneVote("votes_forgotten", 0) }

// forgetLateVote also holds D's later trial votes back until C has given up on D, and stands again.
func forgetLateVote(t *task, _ *node) { t.forgetLoneVote("late_votes_forgotten", 4*time.Second) }

func (t *task) forgetLoneVote(event string, holdBack time.Duration) {
	voters, ok := t.cast()
	if !ok {
		return
	}
	leader, a, b, c, d := voters[0], voters[1], voters[2], voters[3], voters[4]
	t.sever(true, c, leader, b)
	t.sever(true, d, leader, b, a)
	t.sever(true, a, leader, b)
	copied, thaws := a.disk.synced(), []func(){leader.freeze(), b.freeze()}
	t.network.distance[link{d.id, c.id}] = 3 * time.Second
	t.sleep(2500 * time.Millisecond)
	t.network.distance[link{d.id, c.id}] += holdBack
	t.sleep(time.Second)
	t.network.cut[link{c.id, d.id}] = true
	t.sleep(4*time.Second + holdBack)
	delete(t.network.distance, link{d.id, c.id})
	t.healNetwork()
	t.cutOff(c, true, true)
	t.forget(event, a, copied)
	for _, thaw := range thaws {
		thaw()
	}
	t.sleep(4 * time.Second)
	crash(t, leader)
	t.sleep(2 * time.Second)
	t.healNetwork()
}

// forgetCommit has the leader, A and B commit by themselves. A forgets that, and meets only the other two.
func forgetCommit(t *task, _ *node) {
	voters, ok := t.cast()
	if !ok {
		return
	}
	a, lagging := voters[1], voters[3:]
	copied := a.disk.synced()
	for _, n := range voters[:3] {
		t.sever(true, n, lagging...)
	}
	t.sleep(t.between(time.Second, 3*time.Second))
	t.sever(true, a, voters[0], voters[2])
	t.forget("commits_forgotten", a, copied)
	t.sever(false, a, lagging...)
	t.sleep(6 * time.Second)
	t.healNetwork()
}

// leaderOf returns a running node that leads a group, or nil.
func (w *world) leaderOf(group fsm.Group) *node {
	if i := slices.IndexFunc(w.nodes, func(n *node) bool { return n.process != nil && n.process.host.Leads(group) }); i >= 0 {
		return w.nodes[i]
	}
	return nil
}
