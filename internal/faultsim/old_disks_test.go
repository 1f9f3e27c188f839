package faultsim

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A and B return rebooted while C is down, with copies of their disks. If nothing was acknowledged after the copies, that is a power cut,
// after which they must serve. They cannot tell that from the other case, whose writes only a continuous backup still has.
func TestTwoOldDisksPassForAPowerCut(t *testing.T) {
	t.Parallel()
	if err := returnWithTwoCopies(t, func(*task) {}); err != nil {
		t.Errorf("after a power cut: %v", err)
	}
	if err := returnWithTwoCopies(t, func(s *task) { s.livePeer() }); err == nil || !strings.Contains(err.Error(), durability) {
		t.Errorf("with writes that the copies lack, the checks find %v", err)
	}
}

func returnWithTwoCopies(t *testing.T, afterCopies func(*task)) error {
	w := newWorld(rand.New(rand.NewPCG(0, 1)), shape{
		nodes: 3, layout: fsm.Layout{TorrentShards: 1, MemberShards: 1}, snapshotAfterBytes: 32 << 10, deadAfter: 30 * time.Second,
	}, Options{Promise: 1})
	rolledBack := false
	err := w.direct(func(s *task) {
		s.require("the cluster has started", s.whole)
		a, b, c := s.nodes[0], s.nodes[1], s.nodes[2]
		c.kill()
		copyOfA, copyOfB := a.disk.synced(), b.disk.synced()
		afterCopies(s)
		a.restoreCopy(copyOfA, true)
		b.restoreCopy(copyOfB, true)
		rolledBack = true
		for _, n := range s.nodes {
			n.start()
		}
		s.offer(5*time.Second, s.nodes...)
	})
	if !rolledBack {
		t.Fatal(err)
	}
	return err
}

func TestAnOldDiskIsNotClearedByALeaderThatNeverSynced(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		levels levelSwitch
		full   bool
	}{
		"room": {}, "full": {full: true}, "full_at_level_4": {levelSwitch{model.Level4, model.Level4}, true},
		"level_3": {levels: levelSwitch{model.Level3, model.Level3}},
	} {
		t.Run(name, func(t *testing.T) {
			playSmall(t, c.levels, 3, func(s *task) {
				s.startLoad()
				s.sleep(time.Second)
				s.forgetUnsyncedCommit(c.full)
				s.expect(s.counts["unsynced_commits_forgotten"] == 1, "nothing was forgotten")
				s.heal()
				s.conclude()
			})
		})
	}
}

// forgetInPairs has the leader, A and B commit while the other two are down. A and B return without that while the leader is cut off.
func (t *task) forgetInPairs(end func(*node)) (voters []*node) {
	voters, _ = t.cast()
	copies := []*disk{voters[1].disk.synced(), voters[2].disk.synced()}
	end(voters[3])
	end(voters[4])
	t.sleep(2 * time.Second)
	t.cutOff(voters[0], true, true)
	for i, copied := range copies {
		voters[1+i].restoreCopy(copied, true)
	}
	for _, n := range voters {
		n.start()
	}
	return voters
}

func TestTwoOldDisksOfFiveWaitForAVoterThatIsSilent(t *testing.T) {
	t.Parallel()
	for _, end := range []func(*node){(*node).kill, (*node).cutPower} {
		playZoned(t, 5, roster.VotersMax, 3, func(s *task) {
			voters := s.forgetInPairs(end)
			stream := s.offer(8*time.Second, voters[1:]...)
			s.expect(stream.refused == len(stream.latencies), "announces were acknowledged without the last sound copy")
			s.expect(voters[1].status().NeedsVouch, "the status does not say what the shards wait for")
			s.healBesideTwoOldDisks(voters)
		})
	}
}

// The leader may show both old disks up. If the other two have rebooted too, that was beside two lost replicas, and they need a vouch.
func (t *task) healBesideTwoOldDisks(voters []*node) {
	t.healNetwork()
	t.sleep(newsDelay)
	t.vouchWhereAsked(anyGroup, voters[1:3]...)
	t.require("the cluster is whole", t.whole)
}

func TestAPowerCutWithTwoOldDisksWaitsForAVoterThatIsSlow(t *testing.T) {
	t.Parallel()
	for _, levels := range []levelSwitch{{model.Level4, model.Level4}, {}} {
		playZonedAt(t, levels, 5, roster.VotersMax, max(1, *seedCount/20), func(s *task) {
			voters := s.forgetInPairs((*node).cutPower)
			s.sleep(1500 * time.Millisecond)
			s.healBesideTwoOldDisks(voters)
		})
	}
}
