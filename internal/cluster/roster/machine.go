package roster

import (
	"cmp"
	"net"
	"slices"
	"strings"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// The operations of the group fsm.Roster. Each command answers with the new
// plan, and reads only the fields of its Node that are named here.
var (
	// Add admits a node by ID, Addr and Zone. For a known ID it changes the address, changes the
	// zone if one is given, and ends a drain. A zone is sent from feature level 4 on.
	Add = fsm.Command(1, change((*Plan).add))
	// Drain moves the replicas of node ID elsewhere while it keeps serving.
	Drain = fsm.Command(2, change((*Plan).drain))
	// Remove takes node ID, which must be draining or dead, out for good.
	Remove = fsm.Command(3, change((*Plan).remove))
	// SetDead records Dead for node ID. The roster's leader sends it.
	SetDead = fsm.Command(4, change((*Plan).setDead))

	operations = fsm.NewTable[*StateMachine](Add, Drain, Remove, SetDead, PinStore, NameRestore, AddOnce, DrainOnce, RemoveOnce, ReadEndings, SetReplicas, SetDistances, setMarks,
		WantShards, PlaceChild, DrainAdded, RemoveAdded)
)

// StateMachine is the roster's state machine.
type StateMachine struct {
	plan  *Plan
	fence fsm.Fence
}

// New returns an empty roster. A cluster's first one comes from NewPlan, by Restore.
func New() *StateMachine { return &StateMachine{plan: &Plan{}} }

// Plan returns the current version, which later commands leave as it is.
func (m *StateMachine) Plan() *Plan { return m.plan }

// Apply implements fsm.StateMachine.
func (m *StateMachine) Apply(at fsm.Stamp, command []byte, wantReply bool) []byte {
	return operations.Apply(m, at, command, wantReply)
}

// Query implements fsm.StateMachine.
func (m *StateMachine) Query(query []byte) []byte { return operations.Query(m, query) }

// Snapshot implements fsm.StateMachine.
func (m *StateMachine) Snapshot(dst []byte) []byte {
	return codec.Append(dst, &snapshot{m.plan.clone(), &m.fence})
}

// Restore implements fsm.StateMachine.
func (m *StateMachine) Restore(encoded []byte) error {
	restored := snapshot{new(Plan), new(fsm.Fence)}
	if err := codec.Decode(encoded, &restored); err != nil {
		return err
	}
	m.plan, m.fence = restored.plan, *restored.fence
	return nil
}

// change makes a command of an edit to one node.
func change(edit func(*Plan, Node) error) func(*StateMachine, fsm.Stamp, *Node) (Plan, error) {
	return func(m *StateMachine, _ fsm.Stamp, node *Node) (Plan, error) {
		err := m.edit(func(p *Plan) error { return edit(p, *node) })
		return *m.plan, err
	}
}

// edit changes a copy of the plan, and rebalances that.
func (m *StateMachine) edit(edit func(*Plan) error) error {
	next := m.plan.clone()
	if err := edit(next); err != nil {
		return err
	}
	if !next.placesAlike(m.plan) {
		next.Placement = place(next)
		m.plan = next
	}
	return nil
}

func (p *Plan) add(node Node) error {
	if node.ID == 0 {
		return fsm.Refuse(fsm.Invalid, "id: must be 1 or more")
	}
	if _, _, err := net.SplitHostPort(node.Addr); err != nil || len(node.Addr) > AddrBytesMax {
		return fsm.Refuse(fsm.Invalid, "peer_addr: must be HOST:PORT")
	}
	if slices.Contains(p.Removed, node.ID) {
		return fsm.Refuse(fsm.Conflict, "id: node %d was removed, and ids are not used twice", node.ID)
	}
	if err := p.checkZoneOf(node); err != nil {
		return err
	}
	i, known := p.find(node.ID)
	switch {
	case known:
		p.Nodes[i].Addr, p.Nodes[i].Zone, p.Nodes[i].Draining = node.Addr, cmp.Or(node.Zone, p.Nodes[i].Zone), false
	case node.Zone == "" && len(p.Zones()) > 0:
		return fsm.Refuse(fsm.Invalid, "zone: a new node needs one, since the cluster has the zones %s", strings.Join(p.Zones(), ", "))
	case len(p.Nodes) == NodesMax:
		return fsm.Refuse(fsm.Conflict, "a cluster has at most %d nodes", NodesMax)
	default:
		p.Nodes = slices.Insert(p.Nodes, i, Node{ID: node.ID, Addr: node.Addr, Zone: node.Zone})
	}
	return nil
}

func (p *Plan) drain(node Node) error { return p.drainFound(p.findSpare(node.ID)) }

func (p *Plan) drainAdded(node Node) error { return p.drainFound(p.findAdded(node.ID)) }

func (p *Plan) drainFound(i int, err error) error {
	if err == nil {
		p.Nodes[i].Draining = true
	}
	return err
}

func (p *Plan) remove(node Node) error { return p.removeFound(node, p.findSpare) }

func (p *Plan) removeAdded(node Node) error { return p.removeFound(node, p.findAdded) }

func (p *Plan) removeFound(node Node, find func(NodeID) (int, error)) error {
	if slices.Contains(p.Removed, node.ID) {
		return nil
	}
	i, err := find(node.ID)
	if err != nil {
		return err
	}
	if !p.Nodes[i].Draining && !p.Nodes[i].Dead {
		return fsm.Refuse(fsm.Conflict, "node %d is in service: drain it first", node.ID)
	}
	p.Nodes = slices.Delete(p.Nodes, i, i+1)
	delete(p.Stores, node.ID)
	p.Removed = append(p.Removed, node.ID)
	return nil
}

func (p *Plan) setDead(node Node) error {
	if i, known := p.find(node.ID); known {
		p.Nodes[i].Dead = node.Dead
	}
	return nil
}

// findAdded is findSpare for a cluster that began with one node, and can go back to that.
func (p *Plan) findAdded(id NodeID) (int, error) {
	if i, known := p.find(id); known && i > 0 && !p.Nodes[0].Draining {
		return i, nil
	}
	return p.findSpare(id)
}

// findSpare finds a node that the cluster can do without.
func (p *Plan) findSpare(id NodeID) (int, error) {
	i, known := p.find(id)
	if !known {
		return 0, fsm.Refuse(fsm.NotFound, "id: there is no node %d", id)
	}
	rest := &Plan{Nodes: slices.Delete(slices.Clone(p.Nodes), i, i+1), replicas: p.replicas}
	if others := len(rest.staying()); others < p.Voters() {
		return 0, fsm.Refuse(fsm.Conflict,
			"without node %d only %d nodes would hold replicas, and %d are needed: add a node first", id, others, p.Voters())
	}
	if p.givesUpZones(rest) {
		return 0, fsm.Refuse(fsm.Conflict,
			"without node %d one zone would hold a majority of the replicas: add a node in its zone or in a new one first", id)
	}
	return i, nil
}
