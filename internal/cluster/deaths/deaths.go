// Package deaths decides when the roster should mark a node dead, and when alive again.
//
// That mark is the cluster's one notion of a dead node: the plan moves its replicas, and the leaders of its groups suspend
// its votes. Every node keeps a Watch, since any may come to lead the roster. Like a replica.Host it has no clock of its own.
package deaths

import (
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
)

// linkTime is ample for a node that has started to be linked with all that run.
const linkTime = 2 * time.Second

// Signs are what this node sees of another, or of itself.
type Signs struct {
	// Silent is the time since it was last heard. If Unheard is set, it has not been since this node started.
	Silent  time.Duration
	Unheard bool
	// Reachable says that frames pass both ways, and HeardByOthers that a reachable node hears it.
	Reachable, HeardByOthers bool
	DiskFull                 bool
	// DiskStall is how long a write has hung, or zero.
	DiskStall time.Duration
}

func (s Signs) back() bool { return s.Reachable && !s.DiskFull && s.DiskStall == 0 }

// Silences says for how long some nodes have been silent.
type Silences map[roster.NodeID]time.Duration

// Watch is one node's account of the others' absences.
type Watch struct {
	deadAfter time.Duration
	signsOf   func(roster.NodeID) Signs
	// goneAt holds, for each dead node, when it was last not back.
	goneAt map[roster.NodeID]time.Duration
	// earlier holds how long each Unheard node had been silent when this one started, by the word of others.
	earlier Silences
}

// NewWatch returns a Watch for which a node is dead once it has been gone for a time.
func NewWatch(deadAfter time.Duration, signsOf func(roster.NodeID) Signs) *Watch {
	return &Watch{deadAfter: deadAfter, signsOf: signsOf, goneAt: map[roster.NodeID]time.Duration{}, earlier: Silences{}}
}

// Tell returns what other nodes should Hear. So a silence outlasts the restarts of those who have noticed it, one after the other.
func (w *Watch) Tell(plan *roster.Plan) (told Silences) {
	for _, node := range plan.Nodes {
		if silent := w.silence(node.ID, true); silent >= linkTime {
			if told == nil {
				told = Silences{}
			}
			told[node.ID] = silent
		}
	}
	return told
}

// Hear takes another node's word.
func (w *Watch) Hear(plan *roster.Plan, told Silences) {
	for _, node := range plan.Nodes {
		if silent, named := told[node.ID]; named {
			w.earlier[node.ID] = max(w.earlier[node.ID], silent-w.signsOf(node.ID).Silent)
		}
	}
}

func (w *Watch) silence(id roster.NodeID, atOnce bool) time.Duration {
	s := w.signsOf(id)
	if s.Unheard && !s.HeardByOthers && (atOnce || s.Silent >= linkTime) {
		return s.Silent + w.earlier[id]
	}
	return s.Silent
}

// Tick must be called on every node, often.
func (w *Watch) Tick(plan *roster.Plan, now time.Duration) {
	for _, node := range plan.Nodes {
		if node.Dead && !w.isBack(node.ID) {
			w.goneAt[node.ID] = now
		}
	}
}

// Due returns the next marks that the roster lacks, if any.
//
// A zone's nodes are marked together. One at a time, each would be planned the replicas of the
// other, and a zone that was only cut off for a minute would copy half its shards again.
func (w *Watch) Due(plan *roster.Plan, now time.Duration) (_ roster.Marks, due bool) {
	for _, node := range plan.Nodes {
		switch {
		case !node.Dead && w.goneFor(node.ID, w.deadAfter):
			return roster.Marks{Dead: true, Nodes: alikeInZone(plan, node, func(id roster.NodeID) bool { return w.goneFor(id, w.deadAfter/2) })}, true
		case node.Dead && w.isBack(node.ID) && !w.awaitsZone(plan, node, now):
			return roster.Marks{Nodes: alikeInZone(plan, node, w.isBack)}, true
		}
	}
	return roster.Marks{}, false
}

func (w *Watch) goneFor(id roster.NodeID, length time.Duration) bool {
	s := w.signsOf(id)
	return s.DiskFull || s.DiskStall > length || w.silence(id, false) > length
}

func (w *Watch) isBack(id roster.NodeID) bool { return w.signsOf(id).back() }

// awaitsZone reports whether a node is only just back, and others of its zone may follow. It votes and answers meanwhile.
func (w *Watch) awaitsZone(plan *roster.Plan, node roster.Node, now time.Duration) bool {
	missing := alikeInZone(plan, node, func(id roster.NodeID) bool { return !w.signsOf(id).Reachable })
	return len(missing) > 0 && now-w.goneAt[node.ID] < w.deadAfter
}

// alikeInZone lists the nodes that share a node's zone and its mark, and pass a test.
func alikeInZone(plan *roster.Plan, node roster.Node, passes func(roster.NodeID) bool) (ids []roster.NodeID) {
	for _, other := range plan.Nodes {
		if plan.SameZone(node.ID, other.ID) && other.Dead == node.Dead && passes(other.ID) {
			ids = append(ids, other.ID)
		}
	}
	return ids
}

// Silenced reports whether the roster has a node for dead or has removed it, and it is not heard. One that
// is dead for its full disk links anew whenever it tries that disk, which is no silence.
func (w *Watch) Silenced(plan *roster.Plan, id roster.NodeID) bool {
	node, _ := plan.Node(id)
	return (node.Dead || slices.Contains(plan.Removed, id)) && w.signsOf(id).Silent >= linkTime
}
