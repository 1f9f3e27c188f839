package api

import (
	"cmp"
	"fmt"
	"net"
	"slices"
	"strconv"

	"github.com/lanternhold/lanternhold/internal/cluster/overview"
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// NodeRef names a node.
type NodeRef struct {
	ID roster.NodeID `path:"id" arg:"" help:"The node's id."`
}

// NodeAddress is a node and where the others reach it.
type NodeAddress struct {
	NodeRef
	PeerAddr string `json:"peer_addr" required:"" arg:"" help:"HOST:PORT of its peer port."`
	Zone     string `json:"zone,omitempty" placeholder:"NAME" help:"The provider or site with which it can fail. A known node keeps its zone if none is given."`
}

// NodeList is the cluster's nodes.
type NodeList struct {
	Nodes []roster.Node `json:"nodes"`
}

// The operations on nodes.
var (
	AddNode = operation("cluster.add", "PUT /v1/cluster/nodes/{id}", ScopeAdmin, "Admit a node, change its address or zone, or end its drain.",
		func(c call, r *NodeAddress) (NodeList, error) {
			if err := c.checkKnowsZones("zone"); err != nil && r.Zone != "" {
				return NodeList{}, err
			}
			if err := c.checkPeerAddr(r); err != nil && !c.repeated() {
				return NodeList{}, err
			}
			return c.changeRoster(roster.AddOnce, roster.Add, roster.Node{ID: r.ID, Addr: r.PeerAddr, Zone: r.Zone})
		}, ofRoster)
	DrainNode = operation("cluster.drain", "POST /v1/cluster/nodes/{id}/drain", ScopeAdmin, "Move a node's replicas to the other nodes.",
		func(c call, r *NodeRef) (NodeList, error) {
			if c.canGoBackToOneNode(r.ID) {
				return c.changeRoster(roster.DrainAdded, roster.Drain, roster.Node{ID: r.ID})
			}
			return c.changeRoster(roster.DrainOnce, roster.Drain, roster.Node{ID: r.ID})
		}, ofRoster)
	RemoveNode = operation("cluster.remove", "DELETE /v1/cluster/nodes/{id}", ScopeAdmin, "Forget a drained or dead node, once it holds no replicas.",
		func(c call, r *NodeRef) (NodeList, error) {
			if err := c.checkRemovable(r.ID); err != nil && !c.repeated() {
				return NodeList{}, err
			}
			if c.canGoBackToOneNode(r.ID) {
				return c.changeRoster(roster.RemoveAdded, roster.Remove, roster.Node{ID: r.ID})
			}
			return c.changeRoster(roster.RemoveOnce, roster.Remove, roster.Node{ID: r.ID})
		}, ofRoster)
)

// currentStatus is the status once this node has the roster. One that has just started lists only itself.
// With an error it may be out of date, which is still enough to refuse.
func (s *Service) currentStatus() (overview.Status, error) {
	behind := s.Cluster.Barrier(fsm.Roster)
	status, err := s.Cluster.Status()
	return status, cmp.Or(err, behind)
}

// canGoBackToOneNode reports whether the cluster is still growing from one node, and that is another than the given one.
func (s *Service) canGoBackToOneNode(id roster.NodeID) bool {
	status, err := s.currentStatus()
	needs := func(group overview.GroupStatus) bool {
		voters, others := votersOf(&group, func(r overview.MemberStatus) bool { return r.Node != id })
		return voters >= roster.VotersMin || others == 0
	}
	return err == nil && new(s.Directory.Policy()).Follows(model.GrowthCanBeUndone) && !slices.ContainsFunc(status.Groups, needs)
}

// checkRemovable refuses a node that has replicas or might have, and this one.
func (s *Service) checkRemovable(id roster.NodeID) error {
	status, err := s.currentStatus()
	if err != nil {
		return err
	}
	for _, node := range status.Nodes {
		if node.ID == id && node.Replicas > 0 {
			return fsm.Refuse(fsm.Conflict, "node %d still holds %d replicas; drain it, and wait until it has none", node.ID, node.Replicas)
		}
	}
	for i := range status.Groups {
		if group := &status.Groups[i]; group.Unheard() {
			return fmt.Errorf("%w: no replica of %s has answered, so node %d may hold one", fsm.ErrUnavailable, group.Name, id)
		}
	}
	if id == status.Self {
		return fsm.Refuse(fsm.Conflict, "node %d cannot remove itself, since the others would drop it before it had their answer; ask another node", id)
	}
	return nil
}

// checkPeerAddr refuses an address at which the node cannot be, since shards would be planned onto it.
func (c call) checkPeerAddr(r *NodeAddress) error {
	host, port, _ := net.SplitHostPort(r.PeerAddr)
	if number, err := strconv.ParseUint(port, 10, 16); !roster.IsHost(host) || number == 0 || err != nil {
		return invalid("peer_addr", "must be HOST:PORT")
	}
	status, err := c.currentStatus()
	for _, node := range status.Nodes {
		if node.ID != r.ID && node.Addr == r.PeerAddr && node.Reachable && len(node.UndialledBy) == 0 {
			return fsm.Refuse(fsm.Conflict, "peer_addr: node %d answers there", node.ID)
		}
	}
	return err
}

// changeRoster logs the call once the roster has made the change. The second command is for a cluster that takes no other
// writes, since it cannot switch its level until a lost node is removed.
func (c call) changeRoster(
	once *fsm.Op[*roster.StateMachine, roster.Change, roster.Plan], unfenced *fsm.Op[*roster.StateMachine, roster.Node, roster.Plan], node roster.Node,
) (list NodeList, err error) {
	var plan roster.Plan
	switch {
	case c.takesWrites():
		err = c.delegate(fsm.Roster, func(ticket fsm.Ticket) (err error) {
			if ticket != 0 { // or it was logged after it had been made
				plan, err = once.Call(c.Cluster, fsm.Roster, &roster.Change{Ticket: ticket, Request: node})
			}
			return err
		})
	case !c.repeated():
		if plan, err = unfenced.Call(c.Cluster, fsm.Roster, &node); err == nil {
			err = c.note()
		}
	}
	if err != nil || len(plan.Nodes) > 0 {
		return NodeList{plan.Nodes}, err
	}
	status, err := c.Cluster.Status()
	for i := range status.Nodes {
		list.Nodes = append(list.Nodes, status.Nodes[i].Node)
	}
	return list, err
}
