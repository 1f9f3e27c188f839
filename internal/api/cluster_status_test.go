package api

import (
	"errors"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/machine"
)

// fixedStatus is a cluster that can only describe itself.
type fixedStatus struct {
	Cluster
	status replica.Status
}

func (f fixedStatus) Status() (replica.Status, error) { return f.status, nil }

// leaderless describes one shard whose replicas stand as given, on nodes that all answer.
func leaderless(standings ...replica.Trust) replica.Status {
	status := replica.Status{Self: 1, Groups: []replica.GroupStatus{{Name: "torrent-0"}}}
	for i, standing := range standings {
		id := roster.NodeID(i + 1)
		status.Nodes = append(status.Nodes, replica.NodeStatus{Node: roster.Node{ID: id}, Reachable: true, Replicas: 1})
		status.Groups[0].Replicas = append(status.Groups[0].Replicas, replica.MemberStatus{Node: id, Voter: true, Trust: standing})
	}
	return status
}

func TestOnlyALostMajorityIsToldToRestore(t *testing.T) {
	oneAway := leaderless(replica.Current, replica.Missing, replica.Missing)
	oneAway.Nodes[2].Reachable = false
	for name, c := range map[string]struct {
		status replica.Status
		want   bool
	}{
		"two wiped":           {leaderless(replica.Current, replica.Missing, replica.Empty), true},
		"one wiped":           {leaderless(replica.Current, replica.InDoubt, replica.Missing), false},
		"one wiped, one away": {oneAway, false},
	} {
		repairs := new(Service).repairsFor(&c.status)
		if got := len(repairs) > 0 && strings.Contains(repairs[0].Problem, "restore a backup"); got != c.want {
			t.Errorf("%s: %+v", name, repairs)
		}
	}
}

func TestANodeWithReplicasIsNotRemovedEvenIfSilent(t *testing.T) {
	status := leaderless(replica.Current, replica.Current, replica.Missing)
	status.Nodes[2].Draining, status.Nodes[2].Reachable = true, false
	service := New(Config{Cluster: fixedStatus{status: status}})
	_, err := RemoveNode.Run(service, &Principal{scopes: roles[roleAdmin]}, &NodeRef{ID: 3})
	if refusal, ok := errors.AsType[*machine.Refusal](err); !ok || refusal.Kind != machine.Conflict {
		t.Errorf("got %v", err)
	}
}
