package faultsim

import (
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/health"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

// reportCPU has a node's kernel give the same account every second, for a while.
func (t *task) reportCPU(n *node, length time.Duration, cpu health.CPUTime) {
	t.keepDoing(1, length, func(t *task) {
		p := n.process
		p.enqueue(func() { p.host.SetCPUTime(cpu) })
		t.sleep(time.Second)
	})
}

func TestANodesOwnWorkIsNoSickness(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const length = 12 * time.Second
	for name, arrange := range map[string]func(*task){
		"an import that fills the leader's link": func(s *task) {
			leader := s.leaderOf(fsm.Directory)
			leader.sickness.bytesPerSec = 4 << 20
			s.keepDoing(2, length/2, func(t *task) {
				filler := make([]byte, 400<<10)
				filler[0] = 1 // It is logged and refused.
				_, _ = t.via(leader).Propose(fsm.Directory, filler)
			})
		},
		"a preload that fills its cores": func(s *task) {
			s.reportCPU(s.nodes[0], length, health.CPUTime{Ran: 3 * time.Second, Waited: 4 * time.Second, Cores: 4})
			s.spawn(func(t *task) { t.afflict(t.nodes[0], starved, length) })
		},
		"an overload that leaves one node fewer cores": func(s *task) {
			s.reportCPU(s.nodes[0], length, health.CPUTime{Ran: time.Second, Waited: 2 * time.Second, Cores: 4})
			for _, n := range s.nodes[1:] {
				s.reportCPU(n, length, health.CPUTime{Ran: 3 * time.Second, Waited: 6 * time.Second, Cores: 4})
			}
		},
		"catching up after a restart": func(s *task) {
			n := s.nodes[0]
			n.kill()
			s.offer(time.Second, s.nodes[1:]...)
			n.start()
			n.process.busyUntil[s.layout.TorrentGroups()[0]] = s.now + length
			s.reportCPU(n, length, health.CPUTime{Ran: time.Second, Waited: 2 * time.Second, Cores: 4})
			s.spawn(func(t *task) { t.afflict(n, starved, length) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			play(t, 3, *sickSeeds, func(s *task) {
				arrange(s)
				s.offer(length+3*time.Second, s.nodes[1:]...)
				s.expect(s.total("nodes_found_sick") == 0, "a node was found sick")
			})
		})
	}
}

func TestABusyNodeThatIsPausedIsSick(t *testing.T) {
	t.Parallel()
	play(t, 3, *sickSeeds, func(s *task) {
		sick := s.nodes[0]
		s.reportCPU(sick, diagnosisMax, health.CPUTime{Ran: 3 * time.Second, Cores: 4, Paused: true})
		s.spawn(func(t *task) {
			t.afflict(sick, ailment{pause: 300 * time.Millisecond, pauseEvery: 2 * time.Second}, diagnosisMax)
		})
		s.offer(diagnosisMax, s.nodes...)
		s.expect(sick.status().Leads == 0, "the paused node is %+v", sick.status())
	})
}

// Its frames keep coming, so no election timer runs out, and it never hears what the others find.
func TestAChokedLeaderCostsLittleMoreThanADeadOne(t *testing.T) {
	t.Parallel()
	play(t, 3, 3**sickSeeds, func(s *task) {
		sick, healthy := s.nodes[0], s.nodes[1:]
		led, elections := sick.status().Leads, s.total("elections_won")
		sick.sickness.bytesPerSec = 5_000
		s.spawn(func(t *task) { t.offer(diagnosisMax, sick) })
		stream := s.offer(4*time.Second, healthy...)
		t.Logf("the slowest announce took %v of simulated time", stream.percentile(100))
		s.expect(stream.refused == 0 && stream.percentile(100) < 2500*time.Millisecond, "%d refused, and the slowest took %v", stream.refused, stream.percentile(100))
		for range 60 {
			s.sleep(100 * time.Millisecond)
			s.expect(!sick.process.host.InService() && healthy[0].statusOf(sick).Sickness != nil, "the choked node is in service, or is not named")
			s.expect(sick.status().Sickness != nil, "the choked node blames the others")
		}
		s.expect(s.total("elections_won")-elections == uint64(led), "%d elections for %d groups", s.total("elections_won")-elections, led)
	})
}

// All three fall behind, and two recover a moment before the third.
func TestBacklogsThatAllShareAreNoSickness(t *testing.T) {
	t.Parallel()
	play(t, 3, *sickSeeds, func(s *task) {
		for _, n := range s.nodes {
			n.sickness.delay = 300 * time.Millisecond
		}
		s.sleep(time.Second)
		s.nodes[0].sickness.delay = 900 * time.Millisecond
		s.nodes[1].sickness.delay, s.nodes[2].sickness.delay = 400*time.Millisecond, 400*time.Millisecond
		s.sleep(time.Second)
		s.nodes[1].sickness.delay, s.nodes[2].sickness.delay = 0, 0
		s.sleep(600 * time.Millisecond)
		s.nodes[0].sickness.delay = 0
		s.sleep(5 * time.Second)
		s.expect(s.total("nodes_found_sick") == 0, "a node was found sick")
	})
}

// Each node's seconds begin at another moment, so they do not all see the same three.
func TestAShortageOfProcessorsThatAllShareIsNoSickness(t *testing.T) {
	t.Parallel()
	for name, waits := range map[string][3][]int{
		"its beginning": {{2, 2, 2, 2, 2, 2}, {0, 2, 2, 2, 2, 2}, {0, 2, 2, 2, 2, 2}},
		"its end":       {{2, 2, 2, 2, 2, 0}, {2, 2, 2, 2, 0, 0}, {2, 2, 2, 2, 0, 0}},
		"a lull":        {{3, 3, 3, 2, 2, 3}, {3, 3, 3, 0, 3, 3}, {3, 3, 3, 3, 0, 3}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			play(t, 3, *sickSeeds, func(s *task) {
				for second := range waits[0] {
					for i, n := range s.nodes {
						n.reportCPUWait(time.Duration(waits[i][second]) * time.Second)
					}
					s.sleep(time.Second)
				}
				s.sleep(time.Second)
				s.expect(s.total("nodes_found_sick") == 0, "a node was found sick")
			})
		})
	}
}
