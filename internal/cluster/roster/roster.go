package roster

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

const (
	// NodesMax bounds a cluster. Every node reports to every other one.
	NodesMax = 64
	// AddrBytesMax bounds a node's address: a full host name and a port.
	AddrBytesMax = 260
)

// NodeID names a node. Zero is no node.
type NodeID uint16

// Node is one server process.
type Node struct {
	ID NodeID `json:"id"`
	// Addr is where the other nodes reach it.
	Addr string `json:"peer_addr"`
	// Zone names the nodes that can fail together, such as one provider's. It may be empty.
	Zone string `json:"zone"`
	// Draining is set by the operator. The node's replicas move elsewhere.
	Draining bool `json:"draining"`
	// Dead is set once the node has been silent for long, and cleared when it
	// is heard again. Its replicas are rebuilt elsewhere if there is room.
	Dead bool `json:"dead"`
}

// Code implements codec.Value for a node that ends its message.
func (n *Node) Code(c *codec.Coder) {
	if codeWithoutZone(c, n); codec.Tail(c, n.Zone != "") {
		codec.String(c, &n.Zone)
	}
}

func codeWithoutZone(c *codec.Coder, n *Node) {
	codec.Uint(c, &n.ID)
	codec.String(c, &n.Addr)
	codec.Bool(c, &n.Draining)
	codec.Bool(c, &n.Dead)
}

// Plan is one version of the roster. It is never changed once it is shared.
type Plan struct {
	// Nodes is ordered by id.
	Nodes []Node
	// Removed lists the ids that may never be used again.
	Removed []NodeID
	// Placement gives each group's voters, in their order of preference as leader.
	Placement map[fsm.Group][]NodeID
	// Stores is empty below feature level 2.
	Stores map[NodeID]Stores
	// Restore names the restore that began this cluster. It is zero in one that was founded, and until NameRestore.
	Restore uint32
	// WantedShards is the number up to which the torrent shards are to split, or zero.
	WantedShards ShardCount

	replicas  Replicas
	distances Distances // replaced, never changed
}

// Code implements codec.Value.
func (p *Plan) Code(c *codec.Coder) {
	needed := uint8(1 + min(len(p.Stores), 1))
	if p.Restore != 0 {
		needed = 3
	}
	sections := p.sections()
	if slices.ContainsFunc(sections, func(s codec.Section) bool { return !s.Empty }) {
		needed = 4
	}
	version := codec.VersionUpTo(c, "roster", needed, 4)
	codec.SliceOf(c, &p.Nodes, codeWithoutZone)
	codeIDs(c, &p.Removed)
	codec.Map(c, &p.Placement, codec.Uint[fsm.Group], codeIDs)
	if version >= 2 {
		codec.Map(c, &p.Stores, codec.Uint[NodeID], func(c *codec.Coder, s *Stores) { s.Code(c) })
	}
	if version >= 3 {
		codec.Uint(c, &p.Restore)
	}
	if version >= 4 {
		codec.Sections(c, sections...)
	}
}

func codeIDs(c *codec.Coder, ids *[]NodeID) { codec.SliceOf(c, ids, codec.Uint[NodeID]) }

// NewPlan returns the plan of a new cluster.
func NewPlan(nodes []Node, replicas Replicas, layout fsm.Layout) (*Plan, error) {
	if len(nodes) == 0 {
		return nil, fsm.Refuse(fsm.Invalid, "nodes: a cluster needs at least one")
	}
	plan := &Plan{Placement: map[fsm.Group][]NodeID{}}
	for _, node := range nodes {
		if _, known := plan.Node(node.ID); known {
			return nil, fsm.Refuse(fsm.Invalid, "id: node %d is listed twice", node.ID)
		}
		if err := plan.add(node); err != nil {
			return nil, err
		}
	}
	if err := plan.setReplicas(cmp.Or(replicas, VotersMin)); err != nil {
		return nil, err
	}
	for _, group := range layout.Groups() {
		plan.Placement[group] = nil
	}
	plan.Placement = place(plan)
	return plan, nil
}

// Node looks a node up.
func (p *Plan) Node(id NodeID) (Node, bool) {
	if i, found := p.find(id); found {
		return p.Nodes[i], true
	}
	return Node{}, false
}

// Holds reports whether a node should keep a replica of a group, voting or not.
func (p *Plan) Holds(id NodeID, group fsm.Group) bool {
	if KeptEverywhere(group) {
		_, found := p.find(id)
		return found
	}
	return slices.Contains(p.Placement[group], id)
}

// KeptEverywhere reports whether every node keeps a copy of a group.
func KeptEverywhere(group fsm.Group) bool {
	return group == fsm.Roster || group == fsm.Directory
}

// staying lists the nodes that are not draining.
func (p *Plan) staying() (ids []NodeID) {
	for _, node := range p.Nodes {
		if !node.Draining {
			ids = append(ids, node.ID)
		}
	}
	return ids
}

func (p *Plan) find(id NodeID) (int, bool) {
	return slices.BinarySearchFunc(p.Nodes, id, func(n Node, id NodeID) int { return int(n.ID) - int(id) })
}

func (p *Plan) clone() *Plan {
	next := &Plan{
		Nodes: slices.Clone(p.Nodes), Removed: slices.Clone(p.Removed), Stores: maps.Clone(p.Stores), Restore: p.Restore,
		Placement: make(map[fsm.Group][]NodeID, len(p.Placement)), replicas: p.replicas, distances: p.distances, WantedShards: p.WantedShards,
	}
	for group, voters := range p.Placement {
		next.Placement[group] = slices.Clone(voters)
	}
	return next
}
