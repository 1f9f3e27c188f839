package replica

import (
	"iter"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

func TestBusyGroupsDoNotStarveAQuietOnesSnapshot(t *testing.T) {
	const awake, due = 2 * snapshotAgeMax, 8 << 20
	inOrder := []snapshotSchedule{
		{loggedBytes: 1, dueBytes: due, takenAt: awake, wanted: true},
		{loggedBytes: 1, dueBytes: due},
		{loggedBytes: 100 * due, dueBytes: due, takenAt: awake},
		{loggedBytes: due + 1, dueBytes: due, takenAt: awake - snapshotHaste},
	}
	for i := range inOrder {
		if urgency := inOrder[i].urgency(awake); urgency <= 0 || i > 0 && urgency >= inOrder[i-1].urgency(awake) {
			t.Errorf("schedule %d has urgency %d", i, urgency)
		}
	}
	if hasty := (snapshotSchedule{loggedBytes: due + 1, dueBytes: due, takenAt: awake}); hasty.urgency(awake) > 0 {
		t.Error("a snapshot is due at once after the last")
	}
}

// sizedSnapshots says that each snapshot of a torrent shard has so many bytes, and notes when it was saved.
type sizedSnapshots struct {
	testSnapshots
	bytes   int
	now     time.Duration
	savedAt map[fsm.Group][]time.Duration
}

func (s *sizedSnapshots) Save(group fsm.Group, index uint64, pieces iter.Seq[[]byte], done func(int)) {
	s.savedAt[group] = append(s.savedAt[group], s.now)
	s.testSnapshots.Save(group, index, pieces, func(bytes int) {
		if group.Kind() == fsm.KindTorrent {
			bytes = s.bytes
		}
		done(bytes)
	})
}

func TestANodeSavesAtItsPaceUntilALogGrowsLong(t *testing.T) {
	const shards, length = 6, 13 * time.Minute
	const large, small = 20 * savedBytesPerSec, savedBytesPerSec
	for name, test := range map[string]struct {
		snapshotBytes int
		// loggedIn is the time in which each shard logs as much as its snapshot holds.
		loggedIn, soonest, latest time.Duration
	}{
		"small shards":       {small, time.Minute, snapshotHaste, snapshotHaste + 6*time.Second},
		"large, quiet ones":  {large, 30 * time.Minute, 165 * time.Second, 4 * time.Minute},
		"large ones at peak": {large, 6 * time.Minute, 119 * time.Second, 126 * time.Second},
		"beyond the peak":    {large, 3 * time.Minute, 67 * time.Second, 92 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, shards)
			n, torrents := c.nodes[0], c.nodes[0].layout.TorrentGroups()
			saves := &sizedSnapshots{testSnapshots{n}, test.snapshotBytes, 0, map[fsm.Group][]time.Duration{}}
			n.env.Snapshots = saves
			for _, group := range torrents {
				n.groupByName[group].replica.rescheduleSnapshot(test.snapshotBytes)
			}
			members := fsm.NewGroup(fsm.KindMember, 0)
			for ; saves.now < length; saves.now += time.Second {
				for _, group := range append(torrents[:shards:shards], members) {
					n.Submit(group, Command, []byte{1}, func([]byte, error) {})
					loggedBytes := test.snapshotBytes / int(test.loggedIn/time.Second)
					if group == members {
						loggedBytes = defaultSnapshotAfterBytes / 30
					}
					schedule := &n.groupByName[group].replica.snapshots
					schedule.loggedBytes += loggedBytes
					schedule.takenAt -= time.Second - tickInterval // so that a tick stands for a second
					schedule.begunAt -= time.Second - tickInterval
				}
				c.run(tickInterval, tickInterval)
			}
			expectEvery := func(group fsm.Group, soonest, latest time.Duration) {
				at := saves.savedAt[group]
				if len(at) < 3 {
					t.Fatalf("%v was saved at %v", group, at)
				}
				if between := at[len(at)-1] - at[len(at)-2]; between < soonest || between > latest {
					t.Errorf("%v was saved at %v, and should be every %v to %v", group, at, soonest, latest)
				}
			}
			for _, group := range torrents {
				expectEvery(group, test.soonest, test.latest)
			}
			expectEvery(members, snapshotHaste, snapshotHaste+7*time.Second)
		})
	}
}

func TestAnOldSnapshotIsReplacedOnANodeThatCannotKeepUp(t *testing.T) {
	c := newTestCluster(t, 2)
	n, quiet := c.nodes[0], fsm.NewGroup(fsm.KindTorrent, 1)
	n.Submit(quiet, Command, []byte{1}, func([]byte, error) {})
	for tick := range 3 * snapshotGap / tickInterval {
		if tick == snapshotGap/tickInterval {
			n.groupByName[quiet].replica.snapshots.takenAt -= snapshotAgeMax
		}
		n.Submit(shard, Command, []byte{1}, func([]byte, error) {})
		n.replica().snapshots.loggedBytes = 100 * defaultSnapshotAfterBytes
		c.run(tickInterval, tickInterval)
	}
	if r := n.groupByName[quiet].replica; r.state.Snapshot.Index != r.handed.Index || n.counters[snapshotsTaken] < 4 {
		t.Errorf("after %d saves its snapshot ends at %d of %d", n.counters[snapshotsTaken], r.state.Snapshot.Index, r.handed.Index)
	}
}

func TestOnlyAnOrdinarySnapshotWaitsForThePace(t *testing.T) {
	const awake, due = 2 * snapshotAgeMax, 100 * savedBytesPerSec
	last := &snapshotSchedule{begunAt: awake - 30*time.Second, takenAt: awake, lastBytes: due}
	for name, test := range map[string]struct {
		next snapshotSchedule
		wait time.Duration
	}{
		"an ordinary one":        {snapshotSchedule{loggedBytes: due / 4, takenAt: awake}, 70 * time.Second},
		"one with a long log":    {snapshotSchedule{loggedBytes: due / 2, takenAt: awake}, snapshotGap},
		"one with old entries":   {snapshotSchedule{loggedBytes: 1}, 0},
		"one for a follower":     {snapshotSchedule{loggedBytes: 1, takenAt: awake, wanted: true}, 0},
		"one that is far behind": {snapshotSchedule{loggedBytes: 3 * due, takenAt: awake}, 0},
	} {
		test.next.dueBytes = due
		if wait := max(0, test.next.waitsUntil(last, awake)-awake); wait != test.wait {
			t.Errorf("%s waits %v, not %v", name, wait, test.wait)
		}
	}
}

func TestSavesAreHurriedOnlyWhileSomethingWaitsForOne(t *testing.T) {
	c := newTestCluster(t, 1)
	n, _ := c.roles()
	n.snapshotting = true // as if another group's were under way
	n.Submit(shard, Command, []byte{1}, func([]byte, error) {})
	expect := func(when string, hurried bool) {
		t.Helper()
		if c.run(2*tickInterval, tickInterval); n.hurried != hurried {
			t.Errorf("%s, hurried is %v", when, n.hurried)
		}
	}
	expect("at first", false)
	r := n.replica()
	r.group.starting = true
	expect("beside an unsaved child", true)
	r.group.starting, r.snapshots.loggedBytes = false, r.snapshots.dueBytes
	expect("when one is merely due", false)
	r.snapshots.loggedBytes *= 3
	expect("when one is far behind", true)
	r.snapshots.loggedBytes = 0
	n.SnapshotSoon(shard)
	expect("when one is asked for", true)
	n.snapshotting = false
	expect("once that is saved", false)
}

// lazyTally counts its snapshots that are neither read nor closed.
type lazyTally struct {
	tally
	open int
}

func (m *lazyTally) LazySnapshot() iter.Seq[[]byte] {
	pieces := fsm.Whole(m.Snapshot(nil))
	m.open++
	return func(yield func([]byte) bool) {
		pieces(yield)
		m.open--
	}
}

func TestASnapshotThatASplitOvertakesIsClosed(t *testing.T) {
	c := newTestCluster(t, 1)
	leader, _ := c.roles()
	r, m := leader.replica(), new(lazyTally)
	r.worker.stateMachine = m
	r.takeSnapshot()
	r.children = []*group{{starting: true}} // as a split does that was queued before it
	if c.run(tickInterval, tickInterval); m.open != 0 || leader.counters[snapshotsTaken] > 0 {
		t.Errorf("%d snapshots are open, and %d were saved", m.open, leader.counters[snapshotsTaken])
	}
}
