package faultsim

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/health"
	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

var sickSeeds = flag.Uint64("sick-seeds", 1, "how many seeds to play each sickness with")

const (
	// diagnosisMax is the time in which a sick node must be found and relieved.
	diagnosisMax = 10 * time.Second
	tailMax      = 50 * time.Millisecond
)

var starved = ailment{pause: 120 * time.Millisecond, pauseEvery: 400 * time.Millisecond, irregular: true}

var ailments = []struct {
	name string
	ailment
	symptoms []health.Symptom
	// withdraws is set if announces through the sick node have a p99 over 200 ms.
	withdraws bool
}{
	{"200 ms of delay", ailment{delay: 200 * time.Millisecond}, []health.Symptom{health.Delay}, true},
	{"a choked link", ailment{bytesPerSec: 20_000}, []health.Symptom{health.Delay, health.Stalls}, true},
	{"10% loss", ailment{lossPercent: 10}, []health.Symptom{health.Loss}, true},
	{"5% loss", ailment{lossPercent: 5}, []health.Symptom{health.Loss}, true},
	{"2% loss", ailment{lossPercent: 2}, []health.Symptom{health.Loss}, true},
	{"pauses", ailment{pause: 300 * time.Millisecond, pauseEvery: 2 * time.Second}, []health.Symptom{health.Stalls}, true},
	{"busy", ailment{busy: 80 * time.Millisecond}, []health.Symptom{health.Starvation}, false},
	{"starved", starved, []health.Symptom{health.Stalls}, false},
}

// readThrough times member reads through some nodes, for a while.
func (t *task) readThrough(length time.Duration, through []*node) *traffic {
	stream, member := new(traffic), t.anyMember()
	t.keepDoing(2, length, func(t *task) {
		began := t.now
		if _, err := ledger.GetMember.Call(t.via(pick(t.world, through)), t.layout.MemberGroup(member), &member); errors.Is(err, fsm.ErrUnavailable) {
			stream.refused++
		}
		stream.latencies = append(stream.latencies, t.now-began)
		t.sleep(100 * time.Millisecond)
	})
	return stream
}

func (n *node) statusOf(other *node) replica.NodeStatus {
	nodes := n.process.host.Status().Nodes
	return nodes[slices.IndexFunc(nodes, func(s replica.NodeStatus) bool { return s.ID == other.id })]
}

func TestASickNodeCostsTheOthersNothing(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const episode = 30 * time.Second
	for _, c := range ailments {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			play(t, 3, *sickSeeds, func(s *task) {
				sick := pick(s.world, s.nodes)
				healthy := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return n == sick })
				led, elections := sick.status().Leads, s.total("elections_won")
				s.spawn(func(t *task) { t.afflict(sick, c.ailment, episode) })
				s.spawn(func(t *task) { t.offer(episode, sick) })
				s.spawn(func(t *task) { t.offer(diagnosisMax, healthy...) })
				for end := s.now + diagnosisMax; s.now < end; s.sleep(50 * time.Millisecond) {
					s.expect(healthy[0].process.host.InService() && healthy[1].process.host.InService(), "a healthy node is out of service")
				}
				found, inService := healthy[0].statusOf(sick), sick.process.host.InService()
				reads := s.readThrough(episode-diagnosisMax-time.Second, healthy)
				announces := s.offer(episode-diagnosisMax, healthy...)
				slices.Sort(reads.latencies)
				away := s.total("elections_won") - elections
				s.sleep(90 * time.Second)
				changes := s.total("elections_won") - elections
				t.Logf("p99 %v, reads %v, %d refused, %d changes in the episode and %d in all for %d groups, in service: %t, %+v",
					announces.percentile(99), reads.percentile(99), announces.refused, away, changes, led, inService, found.Sickness)

				s.expect(announces.refused+reads.refused == 0 && max(announces.percentile(99), reads.percentile(99)) <= tailMax, "the healthy nodes are slow")
				s.expect(found.Sickness != nil && slices.Contains(c.symptoms, found.Sickness.Symptom), "the status says %+v", found)
				s.expect(!c.withdraws || !inService, "the sick node is in service")
				s.expect(changes == uint64(2*led) && sick.status().Leads == led && sick.process.host.InService(), "its %d leaders did not leave and return once", led)
			})
		})
	}
}

func (w *world) setDistances(roundTripsMs [3]int) {
	for i, pair := range [3][2]roster.NodeID{{1, 2}, {1, 3}, {2, 3}} {
		oneWay := time.Duration(roundTripsMs[i]) * time.Millisecond / 2
		w.network.distance[link{pair[0], pair[1]}], w.network.distance[link{pair[1], pair[0]}] = oneWay, oneWay
	}
}

func TestASickNodeIsFoundOnThreeSites(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for _, c := range ailments {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			if missed := missedOnThreeSites(t, c.ailment); len(missed) > 0 {
				t.Errorf("these still lead: %q", missed)
			}
		})
	}
}

// missedOnThreeSites gives each node an ailment in turn, and lists those that are not relieved in time.
func missedOnThreeSites(t *testing.T, a ailment) (missed []string) {
	for _, sites := range [][3]int{{30, 50, 80}, {10, 90, 100}} {
		for i := range 3 {
			play(t, 3, *sickSeeds, func(s *task) {
				s.setDistances(sites)
				s.sleep(diagnosisMax)
				sick := s.nodes[i]
				s.spawn(func(t *task) { t.afflict(sick, a, time.Minute) })
				s.spawn(func(t *task) { t.offer(time.Minute, t.nodes...) })
				s.sleep(diagnosisMax)
				if s.nodes[(i+1)%3].statusOf(sick).Leads > 0 {
					missed = append(missed, fmt.Sprintf("node %d on sites %v ms apart", sick.id, sites))
				}
			})
		}
	}
	return missed
}

func TestWhatAllShareIsNoSickness(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for name, arrange := range map[string]func(*task){
		"three sites":      func(s *task) { s.setDistances([3]int{20, 50, 80}) },
		"two sites near":   func(s *task) { s.setDistances([3]int{10, 90, 100}) },
		"all short of CPU": afflictAll(starved),
		"three sites, all short of CPU": func(s *task) {
			s.setDistances([3]int{20, 50, 80})
			afflictAll(starved)(s)
		},
		"all busy": afflictAll(ailment{busy: 20 * time.Millisecond}),
		"one busy with its own work": func(s *task) {
			for range 5 {
				s.nodes[0].process.host.SetCPUTime(health.CPUTime{Ran: 3 * time.Second, Waited: 4 * time.Second, Cores: 4})
			}
		},
		"one busy spell":       func(s *task) { s.spawn(func(t *task) { t.afflict(t.nodes[0], starved, 5*time.Second) }) },
		"all on a lossy trunk": afflictAll(ailment{lossPercent: 3}),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			play(t, 3, *sickSeeds, func(s *task) {
				elections := s.total("elections_won")
				arrange(s)
				stream := s.offer(30*time.Second, s.nodes...)
				found, changes := s.total("nodes_found_sick"), s.total("elections_won")-elections
				report := fmt.Sprintf("p99 %v, found sick %d times, %d changes of leader, node 1 leads %d", stream.percentile(99), found, changes, s.nodes[0].status().Leads)
				t.Log(report)
				s.expect(found == 0 && changes == 0, "%s", report)
			})
		})
	}
}

func afflictAll(a ailment) func(*task) {
	return func(s *task) {
		for _, n := range s.nodes {
			s.spawn(func(t *task) { t.afflict(n, a, time.Minute) })
		}
	}
}

func TestTheLastNodesThatCanServeStayInService(t *testing.T) {
	t.Parallel()
	play(t, 3, 1, func(s *task) {
		sick := s.nodes[0]
		sick.sickness.delay = 200 * time.Millisecond
		s.sleep(diagnosisMax)
		s.expect(!sick.process.host.InService(), "the sick node is in service")
		s.nodes[1].cutPower()
		s.sleep(20 * time.Second)
		s.expect(sick.process.host.InService() && s.nodes[2].process.host.InService(), "a node is out of service although there is no better one")
		s.expect(s.offer(time.Second, s.nodes[2]).refused == 0, "announces are refused")
	})
}

func TestAQueueIsNotTakenForAWrongClock(t *testing.T) {
	t.Parallel()
	play(t, 3, 1, func(s *task) {
		s.nodes[1].sickness.delay, s.nodes[2].sickness.delay = 4*time.Second, 4*time.Second
		for range 20 {
			s.sleep(500 * time.Millisecond)
			s.expect(!s.nodes[0].status().BadClock, "a right clock is said to be wrong")
		}
	})
}

func TestAReturningNodeTakesNoWorkUntilItHasCaughtUp(t *testing.T) {
	t.Parallel()
	play(t, 3, 3, func(s *task) {
		n, shard := s.nodes[0], s.layout.TorrentGroups()[0]
		n.kill()
		s.offer(2*time.Second, s.nodes[1:]...)
		n.start()
		n.process.busyUntil[shard] = s.now + 6*time.Second // as if that shard had much to apply
		for range 10 {
			s.offer(500*time.Millisecond, s.nodes[1:]...)
			s.expect(!n.process.host.InService() && n.status().Leads == 0, "a node that is behind is %+v", n.status())
		}
		s.expect(n.process.host.Ready(), "it cannot serve those who come all the same")
		s.offer(5*time.Second, s.nodes[1:]...)
		s.expect(n.process.host.InService() && n.status().Leads > 0, "a node that has caught up is %+v", n.status())
	})
}
