package faultsim

import (
	"testing"
	"time"
)

func TestAnUnsavedChildOutlastsOtherFaults(t *testing.T) {
	t.Parallel()
	fill := func(s *task, nodes ...*node) {
		for _, n := range nodes {
			n.diskFull = true
			n.process.enqueue(n.process.host.DiskFull)
		}
		s.sleep(4 * time.Second)
		for _, full := range []bool{true, false} {
			for _, n := range nodes {
				n.kill()
				n.diskFull = full
				n.start()
			}
			s.sleep(2 * time.Second)
		}
	}
	for name, fail := range map[string]func(*task){
		"one_full_disk":  func(s *task) { fill(s, s.nodes[0]) },
		"all_disks_full": func(s *task) { fill(s, s.nodes...) },
		"an_old_disk_in_a_power_cut": func(s *task) {
			copied := s.nodes[0].disk.synced()
			s.sleep(300 * time.Millisecond)
			s.nodes[0].restoreCopy(copied, true)
			s.rebootAll()
		},
		"a_wipe_and_crashes": func(s *task) {
			for _, n := range s.nodes {
				n.kill()
			}
			s.nodes[0].disk = newDisk()
			for _, n := range s.nodes {
				n.start()
			}
		},
		"the_next_split_and_a_power_cut": func(s *task) {
			s.spawn(func(operator *task) { operator.wantShards(4) })
			for s.layout.Splits < 3 {
				s.sleep(time.Millisecond)
			}
			s.sleep(300 * time.Millisecond)
			s.rebootAll()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			playSplitting(t, func(s *task) {
				s.splitUnsaved()
				fail(s)
				s.sleep(3 * time.Second)
				s.require("the cluster is whole", s.whole)
				s.expect(s.total("damaged_replicas") == 0, "a replica was given up")
			})
		})
	}
}
