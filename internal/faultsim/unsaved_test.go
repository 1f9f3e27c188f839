package faultsim

import (
	"io"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/replica"
)

// splitUnsaved returns once the child has acknowledged announces for a second, and no node has saved it.
func (t *task) splitUnsaved() {
	t.splitsUpTo = slowSavesFrom
	t.spawn(func(operator *task) { operator.wantShards(2) })
	for t.layout.Splits == 0 {
		t.sleep(time.Millisecond)
	}
	stream := t.offer(time.Second, t.nodes...)
	t.expect(stream.refused == 0 && stream.percentile(100) < 200*time.Millisecond,
		"%d announces were refused, and one took %v", stream.refused, stream.percentile(100))
	for _, n := range t.nodes {
		err := n.process.store.UseSnapshot(t.layout.TorrentGroups()[1], replica.ChildStart().Index, func(io.Reader, int) error { return nil })
		t.expect(err != nil, "node %d has saved the child already", n.id)
	}
}

func TestAnUnsavedChildLosesNothing(t *testing.T) {
	t.Parallel()
	restartAll := func(s *task) {
		for _, n := range s.members() {
			n.kill()
			n.start()
		}
	}
	// leaveBehind keeps a node away while the others compact their logs, and then needs it for a majority.
	leaveBehind := func(stop func(*node), away time.Duration) func(*task) {
		return func(s *task) {
			stop(s.nodes[2])
			s.sleep(away)
			s.nodes[2].start()
			s.sleep(time.Second) // It is still unsaved, and a snapshot of the parent is on its way.
			s.nodes[2].kill()
			s.nodes[2].start()
			s.require("the cluster is whole", s.whole)
			bury(s.nodes[0])
		}
	}
	for name, fail := range map[string]func(*task){
		"crashes": restartAll,
		"crashes_twice": func(s *task) {
			restartAll(s)
			s.sleep(1500 * time.Millisecond)
			restartAll(s)
		},
		"power_cut": (*task).rebootAll,
		"one_dead": func(s *task) {
			bury(s.nodes[0])
			restartAll(s)
		},
		"left_behind":     leaveBehind((*node).kill, 15*time.Second),
		"rebooted_behind": leaveBehind((*node).cutPower, 15*time.Second),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			playSplitting(t, func(s *task) {
				s.splitUnsaved()
				fail(s)
				s.sleep(3 * time.Second)
				s.expect(s.total("splits_applied") > 3, "no node has made the child again")
				s.expect(s.total("damaged_replicas") == 0, "a replica was given up")
			})
		})
	}
}
