package faultsim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

// playSharedPauses lets trouble take the first node out of service, and then expects it back although all keep pausing.
func playSharedPauses(t *testing.T, trouble func(*task, *node)) {
	for name, shared := range map[string]ailment{
		"short":               {pause: 300 * time.Millisecond, pauseEvery: 2 * time.Second},
		"long":                {pause: 2 * time.Second, pauseEvery: 5 * time.Second},
		"with little between": {pause: 250 * time.Millisecond, pauseEvery: 260 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			play(t, 3, *sickSeeds, func(s *task) {
				n := s.nodes[0]
				trouble(s, n)
				s.expect(!n.process.host.InService(), "the node has not withdrawn")
				afflictAll(shared)(s)
				s.sleep(45 * time.Second)
				s.expect(n.process.host.InService(), "a node that is no worse than the others is %+v", n.status())
			})
		})
	}
}

// fallBehindUnnoticed gives a node one backlog. The link between the others has just been late too, so they find nothing.
func fallBehindUnnoticed(s *task, n *node) {
	s.afflict(s.nodes[1], ailment{delay: 300 * time.Millisecond}, 500*time.Millisecond)
	s.afflict(n, ailment{delay: 600 * time.Millisecond}, 100*time.Millisecond)
	s.afflict(n, ailment{delay: 1300 * time.Millisecond}, 100*time.Millisecond)
	s.sleep(2 * time.Second)
	s.expect(s.total("nodes_found_sick") == 0, "a node was found sick")
}

func TestSharedPausesDoNotProlongAWithdrawal(t *testing.T) {
	t.Parallel()
	playSharedPauses(t, fallBehindUnnoticed)
}

func TestSharedPausesDoNotProlongASickness(t *testing.T) {
	t.Parallel()
	playSharedPauses(t, func(s *task, n *node) {
		s.afflict(n, ailment{delay: 200 * time.Millisecond}, diagnosisMax)
		s.expect(n.status().Sickness != nil, "the node was not found sick")
	})
}

func TestLinksThatKeepBreakingProlongAWithdrawal(t *testing.T) {
	t.Parallel()
	play(t, 3, *sickSeeds, func(s *task) {
		n := s.nodes[0]
		fallBehindUnnoticed(s, n)
		for range 4 {
			s.cutOff(n, true, true)
			s.breakConnections(n)
			s.sleep(2 * time.Second)
			s.healNetwork()
			s.sleep(4 * time.Second)
			s.expect(n.process.host.Ready() && !n.process.host.InService(), "between two breaks the node is %+v", n.status())
		}
		s.sleep(diagnosisMax)
		s.expect(n.process.host.InService(), "a node whose links hold is %+v", n.status())
	})
}

func TestAChokedNodeStaysOutOfService(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for _, nodes := range []int{3, 5} {
		for _, rate := range []int{300, 5_000} {
			t.Run(fmt.Sprint(nodes, " nodes at ", rate, " bytes a second"), func(t *testing.T) {
				t.Parallel()
				play(t, nodes, *sickSeeds, func(s *task) {
					n := s.nodes[0]
					n.sickness.bytesPerSec = rate
					s.spawn(func(t *task) { t.offer(time.Minute, n) })
					s.sleep(diagnosisMax)
					for range 400 {
						s.sleep(100 * time.Millisecond)
						s.expect(!n.process.host.InService(), "the choked node is in service")
					}
				})
			})
		}
	}
}

// The choked node's last word is that it is well, and a pause makes the one sound link late for a moment.
func TestPausesBesideAChokedNodeLeaveTheOthersInService(t *testing.T) {
	t.Parallel()
	for name, arrange := range map[string]func(*task){
		"all pause": afflictAll(ailment{pause: 300 * time.Millisecond, pauseEvery: 550 * time.Millisecond}),
		"one pauses": func(s *task) {
			s.spawn(func(t *task) {
				t.afflict(t.nodes[1], ailment{pause: 500 * time.Millisecond, pauseEvery: 700 * time.Millisecond}, 4*time.Second)
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			play(t, 3, 3**sickSeeds, func(s *task) {
				choked := s.nodes[0]
				arrange(s)
				s.sleep(s.between(time.Millisecond, time.Second))
				choked.sickness.bytesPerSec = 5_000
				s.spawn(func(t *task) { t.offer(diagnosisMax, choked) })
				for range 80 {
					s.sleep(100 * time.Millisecond)
					s.expect(s.nodes[2].process.host.InService(), "a sound node is %+v", s.nodes[2].status())
				}
				s.expect(!choked.process.host.InService(), "the choked node is in service")
			})
		})
	}
}

// Two of five nodes hold the majority of some torrent shards. Their loss must take no other node from a load balancer.
func TestNodesStayReadyWhileAShardIsDownEverywhere(t *testing.T) {
	t.Parallel()
	played := false
	play(t, 5, 3, func(s *task) {
		var lost, left []*node
		for _, n := range s.nodes {
			if votes(s.nodes[0].process.host.Status(), fsm.Directory, n) {
				left = append(left, n)
			} else {
				lost = append(lost, n)
			}
		}
		// One voter of the directory goes too, so that some shard is sure to lose two.
		lost, left = []*node{lost[0], left[0]}, append(left[1:], lost[1:]...)
		for _, n := range lost {
			n.kill()
		}
		for range 100 {
			s.sleep(100 * time.Millisecond)
			for _, n := range left {
				s.expect(n.process.host.InService(), "a node is %+v", n.status())
			}
		}
		stream := s.offer(time.Second, left...)
		s.expect(stream.refused < len(stream.latencies), "no announce is acknowledged")
		played = played || stream.refused > 0
	})
	if !played {
		t.Error("no shard went down")
	}
}

func votes(status replica.Status, group fsm.Group, n *node) bool {
	i := slices.IndexFunc(status.Groups, func(g replica.GroupStatus) bool { return g.Group == group })
	return slices.ContainsFunc(status.Groups[i].Replicas, func(r replica.MemberStatus) bool { return r.Node == n.id && r.Voter })
}

func TestANodeWithAnEmptyDiskNamesThoseThatNeedAVouch(t *testing.T) {
	t.Parallel()
	play(t, 3, 1, func(s *task) {
		for _, n := range s.nodes {
			n.cutPower()
		}
		s.nodes[0].disk = newDisk()
		for _, n := range s.nodes {
			n.start()
		}
		s.sleep(10 * time.Second)
		for _, other := range s.nodes[1:] {
			s.expect(s.nodes[0].statusOf(other).NeedsVouch, "it shows %+v", s.nodes[0].process.host.Status().Nodes)
		}
	})
}
