package replica

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// newRebuild is an absence of a follower that has lost its replica. Its leader has a snapshot, and entries after that.
func newRebuild(t *testing.T) *absence {
	t.Helper()
	a := newAbsence(t)
	a.log(3)
	a.snapshot()
	a.log(3)
	a.away.replica().giveUp(damagedReplicas, "the test says so")
	return a
}

func TestANewMemberIsSentTheSnapshotThatThereIs(t *testing.T) {
	a := newRebuild(t)
	a.end(1)
	ours, theirs := a.leader.replica().handed.Members, a.away.replica().handed.Members
	if !a.leader.Status().FullyReplicated || !theirs.votes(a.away.replica().state.ID) || len(theirs.all()) != len(ours.all()) {
		t.Errorf("the members are %+v, and it takes them for %+v", ours, theirs)
	}
	if a.leader.replica().snapshots.wanted || a.leader.replica().state.Snapshot.Members.has(a.away.replica().state.ID) {
		t.Error("the leader has asked for a new snapshot, or changed its own")
	}
}

func TestANewMemberWaitsForANewSnapshotAtLevel6(t *testing.T) {
	a := newRebuild(t)
	for _, n := range a.nodes {
		n.config.Level, n.queue = model.Level6, nil
	}
	if a.run(5*time.Second, tickInterval); a.away.counters[snapshotsInstalled] > 0 {
		t.Error("it was sent a snapshot from before it joined")
	}
	a.leader.snapshotting = false
	a.end(1)
}

func TestASnapshotThatALongLogFollowsIsRenewedIfThatCanBeDoneSoon(t *testing.T) {
	const snapshotBytes = 40 * renewalDivisor * (commandBytes + 2*entryOverheadBytes)
	for name, c := range map[string]struct {
		commands           int
		stuck, sends, dies bool
		within             time.Duration
		renewed, sent      bool
	}{
		"a short log":           {commands: 39, within: time.Second, sent: true},
		"a long one":            {commands: 42, within: time.Second, sent: true, renewed: true},
		"a slow save":           {commands: 42, stuck: true, within: renewalWait},
		"one that is too slow":  {commands: 42, stuck: true, within: renewalWait + time.Second, sent: true},
		"other transfers":       {commands: 42, stuck: true, sends: true, within: 3 * renewalWait},
		"a majority that waits": {commands: 42, stuck: true, dies: true, within: renewalWait / 2, sent: true},
	} {
		t.Run(name, func(t *testing.T) {
			a := newAbsence(t)
			a.leader.env.Snapshots = paddedSnapshots{testSnapshots{a.leader}, snapshotBytes}
			a.log(150)
			a.snapshot()
			old := a.leader.replica().state.Snapshot.Index
			a.log(c.commands)
			if a.leader.snapshotting = c.stuck; c.sends {
				a.leader.sending[fsm.KindTorrent]++
			}
			for _, n := range a.nodes {
				if n.queue = nil; c.dies && n != a.leader && n != a.away {
					n.queue = func(roster.NodeID, int, func()) {}
				}
			}
			a.run(c.within, tickInterval)
			sent, renewed := a.away.counters[snapshotsInstalled] == 1, a.away.replica().state.Snapshot.Index > old
			if sent != c.sent || renewed != c.renewed {
				t.Errorf("sent: %t, renewed: %t", sent, renewed)
			}
		})
	}
}

func TestANodeIsNeverSentADirectoryOrRosterOlderThanItsOwn(t *testing.T) {
	for _, name := range []fsm.Group{fsm.Directory, fsm.Roster} {
		c := newTestCluster(t, 1)
		n := c.nodes[slices.IndexFunc(c.nodes, func(n *testNode) bool { return !n.Leads(name) })]
		g := n.groupByName[name]
		had := g.replica.applied
		g.replica.giveUp(damagedReplicas, "the test says so")
		if c.run(3*time.Second, tickInterval); g.replica.state.Snapshot.Index < had || !n.Status().FullyReplicated {
			t.Errorf("%v was at entry %d, and was sent %d", name, had, g.replica.state.Snapshot.Index)
		}
	}
}

// After a restart it would take itself for removed if it heard of a change of members between its snapshot and its joining.
func TestALearnerGetsNoVoteUntilItHasTheEntryThatAddedIt(t *testing.T) {
	a := newAbsence(t)
	a.snapshot()
	a.away.replica().giveUp(damagedReplicas, "the test says so")
	for _, n := range a.nodes {
		n.queue = nil
	}
	a.leader.env.Snapshots = lastSnapshots{testSnapshots{a.leader}, a.away}
	for range time.Second / tickInterval {
		a.away.nodeHeartbeats.urgent = true
		a.run(tickInterval, tickInterval)
	}
	learner, members := a.away.replica(), a.leader.replica().handed.Members
	if learner.log.last() != a.leader.replica().state.Snapshot.position || members.votes(learner.state.ID) {
		t.Fatalf("its log ends at %d, and the members are %+v", learner.log.last().Index, members)
	}
	learner.markedAt = 0
	if a.end(1); !a.leader.Status().FullyReplicated {
		t.Error("it has not got its vote")
	}
}

// lastSnapshots are sent to a node that takes no entries afterwards.
type lastSnapshots struct {
	testSnapshots
	to *testNode
}

func (s lastSnapshots) Send(to roster.NodeID, group fsm.Group, index uint64, note []byte, done func(error)) {
	s.to.replica().swamped, s.to.replica().markedAt = true, Never
	s.testSnapshots.Send(to, group, index, note, done)
}

func TestNoKindOfGroupWaitsForAnothersSnapshots(t *testing.T) {
	c := newTestCluster(t, 4*sendingMax)
	rebuilt, sent := c.nodes[2], map[fsm.Kind]int{}
	for _, n := range c.nodes {
		n.env.Snapshots = endlessSnapshots{testSnapshots{n}, sent}
	}
	for _, kinds := range [][]fsm.Kind{{fsm.KindTorrent}, {fsm.KindMember, fsm.KindDirectory}} {
		for _, g := range rebuilt.groups {
			if slices.Contains(kinds, g.name.Kind()) {
				g.replica.giveUp(damagedReplicas, "the test says so")
			}
		}
		c.run(5*time.Second, tickInterval)
	}
	if want := (map[fsm.Kind]int{fsm.KindTorrent: 2 * sendingMax, fsm.KindMember: 1, fsm.KindDirectory: 1}); !maps.Equal(sent, want) {
		t.Errorf("two leaders have begun to send %v", sent)
	}
}

// endlessSnapshots counts the transfers, none of which ends.
type endlessSnapshots struct {
	testSnapshots
	sent map[fsm.Kind]int
}

func (s endlessSnapshots) Send(_ roster.NodeID, group fsm.Group, _ uint64, _ []byte, _ func(error)) {
	s.sent[group.Kind()]++
}
