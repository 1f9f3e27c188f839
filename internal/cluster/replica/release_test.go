package replica

import (
	"iter"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

const (
	unitBytes    = 64 << 10
	commandBytes = unitBytes / 4
)

// absence is a cluster with short logs, one of whose followers is cut off.
type absence struct {
	*testCluster
	t            *testing.T
	leader, away *testNode
	commands     uint64
}

func newAbsence(t *testing.T) *absence {
	t.Helper()
	a := &absence{testCluster: newTestCluster(t, 1), t: t}
	a.leader, a.away = a.roles()
	for _, n := range a.nodes {
		n.config.SnapshotAfterBytes, n.snapshotting = unitBytes, true // as if that of another group never ended
		n.queue = func(to roster.NodeID, _ int, deliver func()) {
			if n != a.away && to != a.away.config.Self {
				deliver()
			}
		}
	}
	a.run(3*time.Second, tickInterval)
	return a
}

func (a *absence) log(commands int) {
	a.t.Helper()
	var got outcomes
	for range commands {
		a.leader.Submit(shard, Command, make([]byte, commandBytes), got.done)
		a.run(tickInterval, tickInterval)
		for i, n := range a.nodes {
			if held := n.replica().log.bytes; held > (heldMultiplier+4)*unitBytes {
				a.t.Fatalf("node %d holds %d bytes", i+1, held)
			}
		}
	}
	if a.commands += uint64(commands); got.served != commands {
		a.t.Fatalf("got %+v", got)
	}
}

func (a *absence) snapshot() {
	a.leader.replica().takeSnapshot()
	a.run(tickInterval, tickInterval)
	a.leader.snapshotting = true
}

// end requires that the follower catches up, with so many snapshots.
func (a *absence) end(snapshots uint64) {
	a.t.Helper()
	for _, n := range a.nodes {
		n.queue = nil
	}
	a.run(5*time.Second, tickInterval)
	applied := a.away.groupByName[shard].stateMachine.(*tally).commands
	if installed := a.away.counters[snapshotsInstalled]; applied != a.commands || installed != snapshots {
		a.t.Errorf("the node that was away has %d of %d commands, and needed %d snapshots", applied, a.commands, installed)
	}
}

// onDisk returns how many entries the leader's Log has up to its snapshot.
func (a *absence) onDisk() int {
	return a.leader.logs[shard].countBelow(a.leader.replica().state.Snapshot.Index + 1)
}

func TestEntriesInMemoryAreBoundedAndAreReadBackForAFollower(t *testing.T) {
	a := newAbsence(t)
	if a.log(400); len(a.leader.replica().log.released) == 0 { // six times the limit
		t.Fatal("nothing was released")
	}
	a.end(0)
}

func TestTheLastSnapshotServesAFollowerAlthoughLaterEntriesAreReleased(t *testing.T) {
	a := newAbsence(t)
	a.log(150) // more than waits for it in the lowest lane
	if a.snapshot(); a.onDisk() > 0 {
		t.Error("over two units are kept for a follower that is away")
	}
	if a.log(150); len(a.leader.replica().log.released) == 0 {
		t.Error("nothing was released")
	}
	a.end(1)
}

func TestAFollowerIsKeptWhatItLacksWhileThatCostsLessThanASnapshot(t *testing.T) {
	for name, c := range map[string]struct {
		commands, snapshotBytes int
		away                    time.Duration
		snapshots               uint64
	}{
		"little, beside a small snapshot": {2, 0, 0, 0},
		"much, beside a large one":        {100, entryCost * 301 * (commandBytes + 2*entryOverheadBytes), time.Minute, 0},
		"more than a snapshot":            {100, entryCost * 299 * commandBytes, 0, 1},
		"for too long":                    {2, 0, snapshotAgeMax + time.Second, 1},
	} {
		t.Run(name, func(t *testing.T) {
			a := newAbsence(t)
			a.leader.env.Snapshots = paddedSnapshots{testSnapshots{a.leader}, c.snapshotBytes}
			for range 3 {
				a.log(c.commands)
				if a.snapshot(); a.leader.replica().log.bytes > unitBytes/tailDivisor {
					t.Errorf("%d bytes stay in memory behind a snapshot", a.leader.replica().log.bytes)
				}
			}
			if a.run(c.away, stallMax); (a.onDisk() == 0) != (c.snapshots > 0) {
				t.Errorf("%d entries are kept", a.onDisk())
			}
			if a.end(c.snapshots); a.onDisk() > 0 {
				t.Errorf("%d entries are kept for nobody", a.onDisk())
			}
		})
	}
}

func TestASlowFollowerIsKeptMoreThanAnAbsentOne(t *testing.T) {
	a := newAbsence(t)
	a.end(0)
	a.away.unsynced = []func(){} // It answers, and acknowledges nothing.
	const commands = keptMultiplier*unitBytes/commandBytes - 2
	a.log(commands)
	if a.snapshot(); a.onDisk() < commands {
		t.Errorf("%d of the %d entries that it lacks are kept", a.onDisk(), commands)
	}
	a.log(3)
	if a.snapshot(); a.onDisk() > 0 {
		t.Errorf("%d entries are kept past the limit", a.onDisk())
	}
}

func TestAFollowerGetsANewSnapshotIfEntriesCannotBeReadBack(t *testing.T) {
	a := newAbsence(t)
	a.log(400)
	a.leader.logs[shard].Apply(&Record{Compact: 200})
	a.leader.snapshotting, a.leader.replica().snapshots.loggedBytes = false, 0
	a.end(1)
}

func TestReplicasThatAllLoseEntriesSaySoAndSaveThemselves(t *testing.T) {
	a := newAbsence(t)
	a.end(0)
	a.log(400)
	for _, n := range a.nodes {
		n.EntriesLost(shard, 50)
	}
	if a.run(2*damageNews, tickInterval); a.leader.Status().FullyReplicated {
		t.Error("the status hides the loss")
	}
	for _, n := range a.nodes {
		n.snapshotting, n.replica().snapshots.loggedBytes = false, 0
	}
	a.run(2*damageNews, tickInterval)
	for i, n := range a.nodes {
		if n.counters[damagedReplicas] > 0 || n.replica().state.Snapshot.Index < 400 || !n.Status().FullyReplicated {
			t.Errorf("node %d has not replaced its entries with a snapshot", i+1)
		}
	}
}

func TestLostEntriesCountUntilTheSnapshotThatCoversThemIsOnRecord(t *testing.T) {
	a := newAbsence(t)
	a.log(100)
	a.leader.unsynced = []func(){}
	a.snapshot()
	if a.leader.EntriesLost(shard, 50); !a.leader.replica().impaired() {
		t.Error("a restart would find a gap, and the status does not say so")
	}
	a.leader.inputs, a.leader.unsynced = append(a.leader.inputs, a.leader.unsynced...), nil
	if a.run(2*tickInterval, tickInterval); a.leader.replica().impaired() {
		t.Error("it still counts as damaged")
	}
}

func TestNoReplicaIsGivenUpWhenAllSnapshotsAreSpoiltAtOnce(t *testing.T) {
	c := newTestCluster(t, 1)
	for _, n := range c.nodes {
		n.SnapshotSoon(shard)
	}
	c.run(time.Second, tickInterval)
	for _, n := range c.nodes {
		n.SnapshotDamaged(shard, n.replica().handed.Index)
	}
	c.run(2*damageNews, tickInterval)
	for i, n := range c.nodes {
		if n.counters[damagedReplicas] > 0 || !n.replica().damaged {
			t.Fatalf("node %d has let go of the last copy, or noticed nothing", i+1)
		}
	}
	c.nodes[0].Submit(shard, Command, nil, func([]byte, error) {})
	if c.run(time.Second, tickInterval); !c.nodes[0].Status().FullyReplicated {
		t.Error("the snapshots were not replaced after the next entry")
	}
}

func TestAnIdleReplicaWithASpoiltSnapshotIsRebuilt(t *testing.T) {
	c := newTestCluster(t, 1)
	_, follower := c.roles()
	follower.SnapshotSoon(shard)
	c.run(time.Second, tickInterval)
	follower.SnapshotDamaged(shard, follower.replica().handed.Index)
	if c.run(5*damageNews, tickInterval); follower.counters[damagedReplicas] != 1 || !follower.Status().FullyReplicated {
		t.Errorf("%d replicas were given up", follower.counters[damagedReplicas])
	}
}

// paddedSnapshots makes each snapshot seem to be of one size.
type paddedSnapshots struct {
	testSnapshots
	bytes int
}

func (s paddedSnapshots) Save(group fsm.Group, index uint64, pieces iter.Seq[[]byte], done func(int)) {
	s.testSnapshots.Save(group, index, pieces, func(int) { done(s.bytes) })
}

// A busy leader takes many seconds over each save, and makes one at a time.
func TestAVoterThatWasSuspendedIsSentTheSnapshotThatThereIs(t *testing.T) {
	a := newAbsence(t)
	a.log(150)
	a.snapshot()
	a.run(time.Minute, stallMax)
	if a.leader.replica().handed.Members.Suspension.Voter == 0 {
		t.Fatal("the follower was not suspended")
	}
	a.log(10)
	a.snapshot()
	if a.end(1); !a.leader.Status().FullyReplicated || a.away.replica().handed.Members.Suspension.Voter != 0 {
		t.Error("the follower has not got its vote back")
	}
}
