package faultsim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

// remedy is what an operator does who has read some words about a node, and nothing else. It reports whether they were true.
type remedy struct {
	words string
	make  func(t *task, n *node, rest string) bool
}

var remedies = []remedy{
	{"and keep its disk", func(_ *task, n *node, _ string) bool {
		defer n.start()
		return n.process == nil
	}},
	{"if its disk is lost, it recovers", func(_ *task, n *node, _ string) bool {
		defer n.start()
		down := n.process == nil
		n.kill()
		n.disk, n.diskFull, n.syncDelay = newDisk(), false, 0
		return down
	}},
	{"vouch for it", func(t *task, n *node, _ string) bool {
		vouch(t, n)
		return true
	}},
	{"has a full disk", func(_ *task, n *node, _ string) bool { return restartWithout(n, &n.diskFull) }},
	{"has a disk that has stopped answering", func(_ *task, n *node, _ string) bool { return restartWithout(n, &n.syncDelay) }},
	{"has a slow disk", func(_ *task, n *node, _ string) bool { return end(&n.syncDelay) }},
	{"Set it on that machine", func(_ *task, n *node, _ string) bool { return end(&n.clockOffsetMs) }},
	{"its link with node ", func(t *task, n *node, rest string) bool {
		other := t.nodes[rest[0]-'1']
		defer t.sever(false, n, other)
		return t.network.cut[link{n.id, other.id}]
	}},
}

func end[T comparable](fault *T) (was bool) {
	var none T
	was, *fault = *fault != none, none
	return was
}

func restartWithout[T comparable](n *node, fault *T) (was bool) {
	was = end(fault)
	n.kill()
	n.start()
	return was
}

// breakForGood causes a fault that only a repair ends.
func (t *task) breakForGood(n *node) {
	pick(t.world, []func(){
		n.kill, n.cutPower, n.hangDisk,
		func() { n.cutPower(); n.start() },
		func() { n.syncDelay = time.Second },
		func() { t.nodes[0].clockOffsetMs = 10_000 },
		func() {
			if len(t.network.cut) == 0 { // so that no node is cut off, which looks like its death
				t.sever(true, n, pick(t.world, t.except(n)))
			}
		},
		func() {
			if n.diskFull = true; n.process != nil {
				n.process.enqueue(n.process.host.DiskFull)
			}
		},
	})()
}

// repair makes the first repair that any node's status names, and returns its words.
func (t *task) repair() (words string) {
	var named []api.Repair
	for _, n := range t.running() {
		named = append(named, new(api.Service).RepairsFor(new(n.process.host.Status()))...)
	}
	if len(named) == 0 {
		return ""
	}
	problem, id := named[0].Problem, 0
	_, err := fmt.Sscanf(problem, "Node %d", &id)
	for _, r := range remedies {
		if _, rest, said := strings.Cut(problem, r.words); said && err == nil {
			t.expect(r.make(t, t.nodes[id-1], rest), "the status wrongly says: %s", problem)
			return r.words
		}
	}
	t.fail(scenario, "no fault calls for this: %s\n%s", problem, t.describe())
	return ""
}

func (t *task) startPeer() {
	t.load.running++
	t.spawn(func(client *task) {
		client.livePeer()
		client.load.running--
	})
}

// Each seed causes lasting faults, and then does only what the status says. It even loses each disk that the status can do without.
func TestTheRepairsThatTheStatusNamesMakeTheClusterWhole(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	made := map[string]int{}
	for _, nodes := range []int{roster.VotersMin, roster.VotersMax} {
		playZoned(t, nodes, roster.Replicas(nodes), max(1, *seedCount/4), func(s *task) {
			for range 1 + s.random.IntN(nodes) {
				s.startPeer()
				s.sleep(s.between(0, 3*time.Second))
				s.breakForGood(pick(s.world, s.nodes))
			}
			if len(s.running()) == 0 {
				s.nodes[0].start()
			}
			for round, words := 0, "none yet"; words != ""; round++ {
				s.expect(round <= 2*nodes, "the status still says %q\n%s", words, s.describe())
				s.startPeer()
				s.sleep(12 * time.Second)
				words = s.repair()
				made[words]++
			}
			s.require("the cluster is whole", s.whole)
			s.conclude()
		})
	}
	for _, r := range remedies {
		if made[r.words] == 0 && *seedCount >= coverageSeedsMin {
			t.Errorf("no status said %q", r.words)
		}
	}
	t.Log(made)
}
