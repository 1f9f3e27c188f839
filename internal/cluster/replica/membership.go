package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// ID names one life of one replica, and is its Raft id. The low 16 bits are its
// node. The rest are drawn at random by a node that has no state for the group,
// and are stored only with that state. So a node that lost its disk cannot
// answer to the id under which it voted.
type ID uint64

const (
	nodeBits = 16
	// lifeLimit keeps ids clear of the highest ones, which Raft reserves.
	lifeLimit = 1 << 47
	// randomLifeMin leaves room below for the lives of a cluster's first replicas.
	randomLifeMin = 1 << 32
)

func newID(node roster.NodeID, life uint64) ID { return ID(life<<nodeBits | uint64(node)) }

// foundingID differs from group to group, since the Proof names replicas by id alone.
func foundingID(node roster.NodeID, group fsm.Group) ID { return newID(node, uint64(group)) }

// Node returns the node that holds the replica.
func (id ID) Node() roster.NodeID { return roster.NodeID(id) }

func (id ID) valid() bool { return id.Node() != 0 && id>>nodeBits < lifeLimit }

// membership is a group's configuration. Its slices are never changed in place.
type membership struct {
	// position is that of the entry that made it, so the higher index is the newer.
	position
	Voters, Learners []ID
	// Outgoing is empty unless the configuration is joint. It then holds the voters from
	// before a swap, and a decision needs a majority of these as well as of Voters.
	// One that is in Learners too becomes a learner when the swap ends.
	Outgoing []ID
	// Suspension is zero unless one of three voters has lost its vote, which takes feature level 6.
	Suspension suspension
}

const (
	// suspensionNumbers is how many end the encoding if there is a suspension: a zero, its voter and its position.
	suspensionNumbers = 4
	// keepsSuspension is the context of a swap through which the voter that it replaces stays suspended.
	keepsSuspension = "s"
)

// Code puts Outgoing behind the learners and a zero, which is no id. So a
// configuration that is not joint has the encoding of feature level 1. A suspension follows a second zero.
func (m *membership) Code(c *codec.Coder) {
	m.position.Code(c)
	codeIDs(c, &m.Voters)
	rest := m.Learners
	if m.joint() {
		rest = slices.Concat(m.Learners, []ID{0}, m.Outgoing)
	}
	if s := m.Suspension; s.Voter != 0 {
		rest = slices.Concat(m.Learners, []ID{0}, m.Outgoing, []ID{0, s.Voter, ID(s.Term), ID(s.Index)})
	}
	codeIDs(c, &rest)
	if !c.Decoding() {
		return
	}
	m.Learners, m.Outgoing, m.Suspension = rest, nil, suspension{}
	if i := slices.Index(rest, 0); i >= 0 {
		m.Learners, m.Outgoing = rest[:i:i], rest[i+1:]
	}
	if i := len(m.Outgoing) - suspensionNumbers; i >= 0 && m.Outgoing[i] == 0 {
		tail := m.Outgoing[i:]
		m.Outgoing, m.Suspension = append([]ID(nil), m.Outgoing[:i]...), suspension{position{uint64(tail[2]), uint64(tail[3])}, tail[1]}
		if !m.votes(m.Suspension.Voter) {
			c.Fail("membership suspends a replica that has no vote")
		}
	}
	if !distinct(slices.Concat(m.Voters, m.Learners)) || !distinct(m.Outgoing) {
		c.Fail("membership names a replica twice, or an impossible one")
	}
}

func codeIDs(c *codec.Coder, ids *[]ID) { codec.SliceOf(c, ids, codec.Uint[ID]) }

// distinct reports whether the ids are valid, and no two the same.
func distinct(ids []ID) bool {
	return len(slices.Compact(slices.Sorted(slices.Values(ids)))) == len(ids) &&
		!slices.ContainsFunc(ids, func(id ID) bool { return !id.valid() })
}

func (m *membership) joint() bool { return len(m.Outgoing) > 0 }

// voting lists the voters, the outgoing ones included.
func (m *membership) voting() []ID { return slices.Concat(m.Voters, without(m.Outgoing, m.Voters...)) }

func (m *membership) all() []ID { return append(m.voting(), without(m.Learners, m.Outgoing...)...) }

func (m *membership) votes(id ID) bool {
	return slices.Contains(m.Voters, id) || slices.Contains(m.Outgoing, id)
}

// majority reports whether the voters that pass a test could decide by themselves.
func (m *membership) majority(test func(ID) bool) bool {
	most := func(ids []ID) bool {
		passed := 0
		for _, id := range ids {
			if test(id) {
				passed++
			}
		}
		return passed > len(ids)/2
	}
	return most(m.Voters) && (!m.joint() || most(m.Outgoing))
}

func (m *membership) has(id ID) bool { return m.votes(id) || slices.Contains(m.Learners, id) }

func (m *membership) confState() *raftpb.ConfState {
	learners := without(m.Learners, m.Outgoing...)
	return raftpb.EnsureConfState(&raftpb.ConfState{
		Voters: convert[uint64](m.Voters), VotersOutgoing: convert[uint64](m.Outgoing),
		Learners: convert[uint64](learners), LearnersNext: convert[uint64](without(m.Learners, learners...)),
	})
}

func convert[To, From ~uint64](ids []From) []To {
	converted := make([]To, len(ids))
	for i, id := range ids {
		converted[i] = To(id)
	}
	return converted
}

// after returns the membership that follows an entry, and the change for Raft.
// That is nil for an ordinary entry, and for a change that Raft would panic on.
func (m *membership) after(entry *raftpb.Entry) (membership, *raftpb.ConfChangeV2) {
	change := changeIn(entry)
	if change == nil || change.LeaveJoint() != m.joint() {
		return *m, nil
	}
	next := membership{position: positionOf(entry), Voters: m.Voters, Learners: m.Learners}
	if steps := change.GetChanges(); entry.GetType() == raftpb.EntryConfChange && steps[0].GetType() == raftpb.ConfChangeUpdateNode {
		// Raft does nothing with such a step. It begins a suspension, or ends one if it names nobody.
		if next.Suspension = suspensionIn(entry); next.Suspension.Voter != 0 && !m.votes(next.Suspension.Voter) {
			return *m, nil
		}
		return next, change
	}
	if change.GetTransition() == raftpb.ConfChangeTransitionJointExplicit {
		next.Outgoing = m.Voters
	}
	for _, step := range change.GetChanges() {
		id := ID(step.GetNodeId())
		next.Voters, next.Learners = without(next.Voters, id), without(next.Learners, id)
		switch step.GetType() {
		case raftpb.ConfChangeAddNode:
			next.Voters = append(next.Voters, id)
		case raftpb.ConfChangeAddLearnerNode:
			next.Learners = append(next.Learners, id)
		case raftpb.ConfChangeRemoveNode:
		default:
			return *m, nil
		}
		if !id.valid() {
			return *m, nil
		}
	}
	if len(next.Voters) == 0 || len(m.Voters) == 0 {
		return *m, nil
	}
	replaces := string(change.GetContext()) == keepsSuspension && next.joint() && m.Suspension.replacedBy(next.Voters, m)
	if replaces || !m.joint() && !next.joint() && slices.Equal(next.Voters, m.Voters) {
		next.Suspension = m.Suspension
	}
	return next, change
}

// changeIn returns an entry's change of membership, if it is of a form that a leader
// proposes: a single step, the start of a swap, or its end.
func changeIn(entry *raftpb.Entry) *raftpb.ConfChangeV2 {
	switch entry.GetType() {
	case raftpb.EntryConfChange:
		if single := new(raftpb.ConfChange); proto.Unmarshal(entry.GetData(), single) == nil {
			return single.AsV2()
		}
	case raftpb.EntryConfChangeV2:
		swap := new(raftpb.ConfChangeV2)
		if proto.Unmarshal(entry.GetData(), swap) == nil && (swap.LeaveJoint() || swap.GetTransition() == raftpb.ConfChangeTransitionJointExplicit) {
			return swap
		}
	default:
	}
	return nil
}

func without(ids []ID, unwanted ...ID) []ID {
	return slices.DeleteFunc(slices.Clone(ids), func(id ID) bool { return slices.Contains(unwanted, id) })
}
