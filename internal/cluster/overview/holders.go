package overview

import (
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// OtherHolders lists the other nodes that have a current replica of a group.
func (s *Status) OtherHolders(group fsm.Group) []roster.NodeID {
	return s.others(group, func(member MemberStatus) bool { return member.Trust == Current })
}

func (s *Status) others(group fsm.Group, fits func(MemberStatus) bool) (nodes []roster.NodeID) {
	for _, g := range s.Groups {
		for _, member := range g.Replicas {
			if g.Group == group && member.Node != s.Self && fits(member) {
				nodes = append(nodes, member.Node)
			}
		}
	}
	return nodes
}

// PromptHolders lists those of OtherHolders that keep up. Any other lets a request for history time out.
func (s *Status) PromptHolders(group fsm.Group) []roster.NodeID {
	return s.others(group, func(member MemberStatus) bool { return member.KeepsUp })
}
