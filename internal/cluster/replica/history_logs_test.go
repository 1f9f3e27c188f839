package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

type entryKind uint8

const (
	plainEntry entryKind = iota
	suspends
	reinstates
	beginsSwap
	beginsLevel6Swap // which ends a suspension
	endsSwap
)

// modelEntry names the replica that it suspends, or that the newcomer replaces.
type modelEntry struct {
	term    uint8
	kind    entryKind
	subject uint8
}

// modelLog exists once for each sequence of entries, with what the product makes of that.
type modelLog struct {
	last shortPosition
	// prefixes has the log up to each index.
	prefixes    []*modelLog
	longer      map[modelEntry]*modelLog
	members     membership
	suspensions suspensions
}

func emptyModelLog() *modelLog {
	l := &modelLog{longer: map[modelEntry]*modelLog{}, members: membership{Voters: changeIDs(0, 1, 2), Learners: changeIDs(newcomer)}}
	l.prefixes = []*modelLog{l}
	return l
}

func (l *modelLog) with(e modelEntry) *modelLog {
	if l.longer[e] == nil {
		next := &modelLog{last: shortPosition{e.term, l.last.index + 1}, longer: map[modelEntry]*modelLog{}, suspensions: l.suspensions}
		entry := e.encode(next.last.index)
		next.prefixes = append(slices.Clip(l.prefixes), next)
		next.members, _ = l.members.after(entry)
		next.suspensions.note([]*raftpb.Entry{entry})
		l.longer[e] = next
	}
	return l.longer[e]
}

func (l *modelLog) upTo(index uint8) *modelLog { return l.prefixes[index] }

func (l *modelLog) holds(other *modelLog) bool {
	return l.last.index >= other.last.index && l.upTo(other.last.index) == other
}

type shortPosition struct{ term, index uint8 }

func shorten(p position) shortPosition { return shortPosition{uint8(p.Term), uint8(p.Index)} }

func (p shortPosition) long() position { return position{uint64(p.term), uint64(p.index)} }

func (p shortPosition) before(q shortPosition) bool { return p.long().before(q.long()) }

func (e modelEntry) encode(index uint8) *raftpb.Entry {
	subject := new(uint64(changeID(int(e.subject))))
	kind, change := raftpb.EntryConfChangeV2, proto.Message(&raftpb.ConfChangeV2{})
	switch e.kind {
	case plainEntry:
		kind = raftpb.EntryNormal
	case suspends:
		kind, change = raftpb.EntryConfChange, &raftpb.ConfChange{Type: raftpb.ConfChangeUpdateNode.Enum(), NodeId: subject}
	case reinstates:
		kind, change = raftpb.EntryConfChange, &raftpb.ConfChange{Type: raftpb.ConfChangeUpdateNode.Enum()}
	case beginsSwap, beginsLevel6Swap:
		context := map[entryKind][]byte{beginsSwap: []byte(keepsSuspension)}[e.kind]
		change = &raftpb.ConfChangeV2{Transition: raftpb.ConfChangeTransitionJointExplicit.Enum(), Context: context, Changes: []*raftpb.ConfChangeSingle{
			{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: new(uint64(changeID(newcomer)))}, {Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: subject},
		}}
	case endsSwap:
	}
	data, err := proto.Marshal(change)
	if err != nil {
		panic(err)
	}
	return &raftpb.Entry{Type: &kind, Term: new(uint64(e.term)), Index: new(uint64(index)), Data: data}
}
