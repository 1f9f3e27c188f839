package api

import (
	"errors"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/cluster/health"
	"github.com/lanternhold/lanternhold/internal/cluster/overview"
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// fixedStatus is a cluster that can only describe itself.
type fixedStatus struct {
	Cluster
	status overview.Status
}

func (f fixedStatus) Status() (overview.Status, error) { return f.status, nil }

// leaderless describes one shard whose replicas stand as given, on nodes that all answer.
func leaderless(standings ...overview.Trust) overview.Status {
	status := overview.Status{Self: 1, Groups: []overview.GroupStatus{{Name: "torrent-0"}}}
	for i, standing := range standings {
		id := roster.NodeID(i + 1)
		status.Nodes = append(status.Nodes, overview.NodeStatus{Node: roster.Node{ID: id}, Reachable: true, Replicas: 1})
		status.Groups[0].Replicas = append(status.Groups[0].Replicas, overview.MemberStatus{Node: id, Voter: true, Trust: standing})
	}
	return status
}

func TestOnlyALostMajorityIsToldToRestore(t *testing.T) {
	oneAway := leaderless(overview.Current, overview.Missing, overview.Missing)
	oneAway.Nodes[2].Reachable = false
	onlyOne := leaderless(overview.Missing)
	onlyOne.Groups[0].Replicas = nil
	for name, c := range map[string]struct {
		status overview.Status
		want   bool
	}{
		"two wiped":             {leaderless(overview.Current, overview.Missing, overview.Empty), true},
		"one wiped":             {leaderless(overview.Current, overview.Recovering, overview.Missing), false},
		"one wiped, one away":   {oneAway, false},
		"the only one wiped":    {onlyOne, true},
		"the only one old":      {leaderless(overview.BelowFloor), true},
		"the only one in doubt": {leaderless(overview.Recovering), false},
	} {
		repairs := new(Service).RepairsFor(&c.status)
		if got := len(repairs) > 0 && strings.Contains(repairs[0].Problem, "restore a backup"); got != c.want {
			t.Errorf("%s: %+v", name, repairs)
		}
	}
}

func TestADiskIsCalledSpareOnlyIfTheOthersCanRebuildIt(t *testing.T) {
	unknown := leaderless(overview.Current, overview.Current, overview.Missing)
	unknown.Groups = append(unknown.Groups, overview.GroupStatus{Name: "torrent-1"})
	for name, c := range map[string]struct {
		status overview.Status
		want   string
	}{
		"one away":                  {leaderless(overview.Current, overview.Current, overview.Missing), "it recovers from the others"},
		"two away":                  {leaderless(overview.Current, overview.Missing, overview.Missing), "keep its disk"},
		"a shard's members unknown": {unknown, "keep its disk"},
		"one away during a rebuild": {leaderless(overview.Current, overview.Empty, overview.Missing), "keep its disk"},
	} {
		c.status.Nodes[2].Reachable = false
		repairs := (&Service{Config: Config{ConfigFile: "/tmp/trial/node-1/node.toml"}}).RepairsFor(&c.status)
		last := repairs[len(repairs)-1]
		if !strings.Contains(last.Problem, c.want) || last.Command != "lanternhold node --config '/tmp/trial/node-3/node.toml'" {
			t.Errorf("%s: %+v", name, repairs)
		}
	}
}

func TestRepairsNameWhatIsWrong(t *testing.T) {
	for want, spoil := range map[string]func(*overview.Status){
		"torrent-0 has stopped on node 2 (panic: boom)": func(s *overview.Status) {
			s.Groups[0].Replicas[1].Trust, s.Groups[0].Replicas[1].StopReason = overview.Stopped, "panic: boom"
		},
		"has found damaged data": func(s *overview.Status) { s.Groups[0].Replicas[2].Damaged = true },
		"Node 1 has a slow disk, so it leads only where no other node is better off": func(s *overview.Status) {
			s.Nodes[0].SlowDisk, s.Nodes[0].Leads = true, 6
		},
		"Node 3 is slow, so it leads only where no other node is better off: its links lose 4.5%": func(s *overview.Status) {
			s.Nodes[2].Sickness = &health.Sickness{Symptom: health.Loss, LossPercent: 4.5}
		},
		"Node 2 runs, but its link with node 1 is down": func(s *overview.Status) { s.Nodes[1].Reachable, s.Nodes[1].HeardByOthers = false, true },
		"Node 1 has a full disk":                        func(s *overview.Status) { s.Nodes[0].DiskFull = true },
		"torrent-0 differs on node 3":                   func(s *overview.Status) { s.Groups[0].Replicas[2].Differs = true },
		"Node 2 has a duplicate":                        func(s *overview.Status) { s.Nodes[1].Refused = &overview.Refused{Addr: "192.0.2.7"} },
		"Node 2 is refused at":                          func(s *overview.Status) { s.Nodes[1].Refused = &overview.Refused{Outdated: true} },
		"Node 2 runs, and is refused": func(s *overview.Status) {
			s.Nodes[1].Reachable, s.Nodes[1].Refused = false, &overview.Refused{Foreign: true}
		},
		"Node 3 runs an earlier re": func(s *overview.Status) { s.Nodes[0].Level, s.Nodes[1].Level, s.Nodes[2].Level = 2, 2, 1 },
	} {
		status := leaderless(overview.Current, overview.Current, overview.Current)
		spoil(&status)
		if repairs := new(Service).RepairsFor(&status); len(repairs) != 1 || !strings.Contains(repairs[0].Problem, want) {
			t.Errorf("want %q, got %+v", want, repairs)
		}
	}
}

func TestANodeWithReplicasIsNotRemovedEvenIfSilent(t *testing.T) {
	status := leaderless(overview.Current, overview.Current, overview.Missing)
	status.Nodes[2].Draining, status.Nodes[2].Reachable = true, false
	service := New(Config{Layout: fsm.Layout{}.Fixed(), Cluster: fixedStatus{status: status}})
	_, err := RemoveNode.Run(service, &Principal{scopes: roles[roleAdmin]}, &NodeRef{ID: 3})
	if refusal, ok := errors.AsType[*fsm.Refusal](err); !ok || refusal.Kind != fsm.Conflict {
		t.Errorf("got %v", err)
	}
}

func (fixedStatus) Barrier(fsm.Group) error { return nil }

func TestANodeCanBeLostOnlyOnceTheOthersHaveCaughtUp(t *testing.T) {
	status := leaderless(overview.Current, overview.Current, overview.Current)
	status.Groups[0].Leader = 1
	for i := range status.Groups[0].Replicas {
		if status.Tolerance().CanLoseANode {
			t.Errorf("a node can be lost while %d of 3 replicas keep up", i)
		}
		status.Groups[0].Replicas[i].KeepsUp = true
	}
	if !status.Tolerance().CanLoseANode {
		t.Error("no node can be lost although all keep up")
	}
}
