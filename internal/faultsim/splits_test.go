package faultsim

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

// playSplitting is play for one torrent shard, under load. In the end every total must be exact.
func playSplitting(t *testing.T, script func(*task)) {
	t.Helper()
	for seed := range uint64(3) {
		w := newWorld(rand.New(rand.NewPCG(seed, 5)), shape{
			nodes: 3, layout: fsm.Layout{TorrentShards: 1, MemberShards: 1}, snapshotAfterBytes: 1 << 10, deadAfter: time.Hour,
		}, flagOptions())
		err := w.direct(func(s *task) {
			s.require("the cluster has started", s.whole)
			s.startLoad()
			s.sleep(s.between(3*time.Second, 4*time.Second))
			script(s)
			s.conclude()
		})
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func TestNoAnnounceWaitsLongForASplit(t *testing.T) {
	t.Parallel()
	play(t, 4, 2, func(s *task) {
		s.spawn(func(operator *task) { operator.wantShards(12) })
		s.onTurn = func(p *process) { s.expect(p.host.InService(), "node %d is out of service", p.id) }
		stream := s.offer(4*time.Second, s.nodes...)
		s.expect(s.layout.TorrentShards == 12, "there are %d shards", s.layout.TorrentShards)
		s.expect(stream.refused == 0 && stream.percentile(100) < 400*time.Millisecond,
			"%d announces were refused, and one took %v", stream.refused, stream.percentile(100))
	})
}

func TestANodeThatMissedSplitsStillMakesAMajority(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	playSplitting(t, func(s *task) {
		away := s.nodes[2]
		away.kill()
		s.wantShards(4)
		s.sleep(40 * time.Second)
		bury(s.nodes[0])
		away.start()
		s.require("the node has joined each child", func() bool { return s.total("splits_missed") == 3 })
	})
}

func TestEveryProcessMayDieBeforeAChildIsSaved(t *testing.T) {
	t.Parallel()
	playSplitting(t, func(s *task) {
		s.spawn(func(operator *task) { operator.wantShards(2) })
		for s.layout.Splits == 0 {
			s.sleep(100 * time.Microsecond)
		}
		bury(s.nodes[0])
		for _, n := range s.members() {
			n.kill()
			n.start()
		}
	})
}

// The longer delay outlasts the wait for the slowest shard, which would hold the child's findings back anyway.
func TestAChildWaitsForItsParentsDeliveries(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{20 * time.Second, time.Minute} {
		playSmall(t, levelSwitch{}, 3, func(s *task) {
			s.lateCourier = s.layout.TorrentGroups()[0]
			s.startLoad()
			s.sleep(5 * time.Second)
			s.load.stopping = true
			s.wantShards(2)
			s.sleep(delay)
			s.lateCourier = 0
			s.conclude()
		})
	}
}

// No machine reboots, so the two that are left must serve the child without a vouch.
func TestASplitPutsNoNodeInDoubtThatKeptItsDisk(t *testing.T) {
	t.Parallel()
	for name, sideline := range map[string]func(s *task, away *node){
		"full_disk": func(_ *task, away *node) {
			away.diskFull = true
			away.start()
		},
		"restarted_leader": func(s *task, away *node) {
			for _, n := range s.except(away) {
				n.kill()
				n.start()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			playSplitting(t, func(s *task) {
				away := s.nodes[2]
				away.kill()
				sideline(s, away)
				s.sleep(2 * time.Second)
				s.wantShards(2)
				s.require("the shard has split", func() bool { return s.layout.Splits == 1 })
				s.sleep(2 * time.Second)
				bury(s.nodes[0])
				away.kill()
				away.diskFull = false
				away.start()
				s.expectService(4 * time.Second)
			})
		})
	}
}

// A and B acknowledge in the child while C is down. A returns from before the split, makes the child again, and then B is away.
func TestAnOldDiskDoesNotVoteInAChildThatItMakesAgain(t *testing.T) {
	t.Parallel()
	playSplitting(t, func(s *task) {
		a, b, c := s.nodes[0], s.nodes[1], s.nodes[2]
		copied := a.disk.synced()
		s.wantShards(2)
		s.require("the child is whole", func() bool { return s.layout.Splits == 1 && s.whole() })
		c.kill()
		s.sleep(4 * time.Second)
		b.kill() // so that no leader remembers what A acknowledged
		a.restoreCopy(copied, true)
		children := func() uint64 { return s.total("splits_applied") + s.total("splits_missed") }
		before := children()
		s.onTurn = func(*process) {
			if children() > before {
				s.onTurn = nil
				s.after(0, b.kill)
			}
		}
		s.network.cut[link{b.id, c.id}], s.network.cut[link{c.id, b.id}] = true, true
		s.checks.refusal.noteCuts()
		for _, n := range s.nodes {
			n.start()
		}
		s.require("A has made the child again", func() bool { return b.process == nil })
		s.sleep(5 * time.Second)
		s.heal()
	})
}

func TestANodeThatItsParentHasDroppedStillVotesInTheChild(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	playSplitting(t, func(s *task) {
		away := s.nodes[2]
		away.cutPower()
		s.wantShards(2)
		s.sleep(5 * time.Second)
		added := s.addNode("")
		s.checks.refusal.noteCuts()
		added.start()
		added.process.receiving[s.layout.TorrentGroups()[1]] = true // so that only the parent can move
		s.administer(roster.Add, added)
		s.administer(roster.Drain, away)
		s.sleep(15 * time.Second)
		away.start()
		s.require("it has left the parent and joined the child", func() bool {
			counters := away.process.host.Counters()
			return counters["removed_replicas"] > 0 && counters["splits_missed"] == 1 && !away.holds(s.layout.TorrentGroups()[0])
		})
	})
}
