package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
)

// suspension takes the vote of one of three voters whose node the roster has marked dead. The other two,
// the partners, then decide nothing without each other. So either has all that the other can forget, and clears it after a reboot.
// journal/a-dead-voter.md has the proof.
//
//   - A replica shuns the suspended voter from when the entry is in its log, until it knows a later one to be committed that ends it.
//   - It upholds the suspension in its answers only until that later entry is in its log.
//   - If its partner is lost, it waives the suspension, and does neither any more.
//   - It lasts through the swap that replaces its voter, and a split's child begins with its parent's.
//
// Raft's configuration keeps all three, and to Raft the messages of a shunned voter are lost. So every quorum
// is a majority of the three, and a waiver can cost only the safety of the next old disk.
type suspension struct {
	// position is that of its entry.
	position
	Voter ID
}

// suspensions is what a replica keeps of them beside its group's membership. It decides from that and from sightings, and knows no Host.
type suspensions struct {
	// logged is the last one in the log, if that is after the snapshot.
	logged suspension
	// waived is state.Waived once that is durable.
	waived position
}

// suspensionIn returns the one that an entry begins, or zero.
func suspensionIn(entry *raftpb.Entry) suspension {
	if entry.GetType() != raftpb.EntryConfChange {
		return suspension{}
	}
	if steps := changeIn(entry).GetChanges(); len(steps) == 1 && steps[0].GetType() == raftpb.ConfChangeUpdateNode && steps[0].GetNodeId() != 0 {
		return suspension{positionOf(entry), ID(steps[0].GetNodeId())}
	}
	return suspension{}
}

// note sees entries as they are appended.
func (s *suspensions) note(entries []*raftpb.Entry) {
	if len(entries) > 0 && entries[0].GetIndex() <= s.logged.Index {
		s.logged = suspension{}
	}
	for _, entry := range entries {
		if begun := suspensionIn(entry); begun.Voter != 0 {
			s.logged = begun
		}
	}
}

// inForce takes the newest membership that is known to be committed.
func (s *suspensions) inForce(committed *membership) suspension {
	current := committed.Suspension
	if s.logged.Index > committed.Index && s.logged.Term >= committed.Term {
		current = s.logged
	}
	if current.position == s.waived {
		return suspension{}
	}
	return current
}

// upheld returns the suspension that a replica tells an asker of, given the newest membership that it knows to be committed and the
// one at the end of its log. If the end of a swap is all that lies between them, the asker must allow for both; see inquiry.heeded.
func upheld(committed, last *membership, waived position) position {
	if committed.joint() && last.Index > committed.Index {
		last = committed
	}
	if last.Suspension.position == waived {
		return position{}
	}
	return last.Suspension.position
}

// partners returns the two other voters from when the suspension began, or nothing.
func (s suspension) partners(members *membership) []ID {
	voters := members.Voters
	if members.joint() {
		voters = members.Outgoing
	}
	if s.Voter == 0 || len(voters) != roster.VotersMin || !slices.Contains(voters, s.Voter) {
		return nil
	}
	return without(voters, s.Voter)
}

// partnerOf returns the other partner, or zero if the voter is none.
func (s suspension) partnerOf(voter ID, members *membership) ID {
	if others := without(s.partners(members), voter); len(others) == 1 {
		return others[0]
	}
	return 0
}

// replacedBy reports whether some voters are the partners and one that takes the suspended voter's place.
func (s suspension) replacedBy(voters []ID, members *membership) bool {
	partners := s.partners(members)
	return partners != nil && len(voters) == roster.VotersMin && !slices.Contains(voters, s.Voter) && len(without(partners, voters...)) == 0
}

// passesFrom lets a shunned voter be followed. It can lead only if it was elected before
// the suspension was committed, and it may then have replaced that entry.
func passesFrom(kind raftpb.MessageType) bool {
	return kind == raftpb.MsgApp || kind == raftpb.MsgHeartbeat || kind == raftpb.MsgTimeoutNow
}

func passesTo(kind raftpb.MessageType) bool {
	return kind == raftpb.MsgAppResp || kind == raftpb.MsgHeartbeatResp
}

// sighting is what a node sees of one of a group's voters.
type sighting struct {
	// runs is set if its node reports it, and lost if that says that it no longer has it.
	runs, lost bool
	// hidden is set if it may exist and yet take no part.
	hidden bool
	// dead is set if the roster has its node for dead, and that is silent. A node that is dead for its disk still answers questions.
	dead bool
	// waived is the suspension, if any, that it says it has waived.
	waived position
}

// toSuspend returns the voter that a leader should suspend, or zero. absent lists those that do not keep up.
// A rebuild may take long or never end, so it does not matter whether another node is to take the voter's place.
func toSuspend(members *membership, see func(ID) sighting, absent func() []ID) ID {
	i := slices.IndexFunc(members.Voters, func(id ID) bool { return see(id).dead })
	if i < 0 || len(members.Voters) != roster.VotersMin || len(absent()) > 1 {
		return 0
	}
	return members.Voters[i]
}

// shouldEnd reports whether a leader should end the suspension, since its voter is back. It also ends one that
// was waived, once both partners keep up again. The next then begins at once, and both uphold that.
func (s *suspensions) shouldEnd(members *membership, see func(ID) sighting, absent func() []ID) bool {
	current := members.Suspension
	if see(current.Voter).runs {
		return true
	}
	return (s.waived == current.position || current.waivedByAPartner(members, see)) && see(current.Voter).dead && len(absent()) == 1
}

func (s suspension) waivedByAPartner(members *membership, see func(ID) sighting) bool {
	return slices.ContainsFunc(s.partners(members), func(id ID) bool { return see(id).waived == s.position })
}

// shouldWaive reports whether a replica's partner is lost. The one that is taking the suspended voter's place follows either partner.
func (s *suspensions) shouldWaive(self ID, committed *membership, see func(ID) sighting) bool {
	current := s.inForce(committed)
	if current.Voter == 0 {
		return false
	}
	if partner := current.partnerOf(self, committed); partner != 0 {
		return see(partner).lost
	}
	return self != current.Voter && committed.votes(self) && current.waivedByAPartner(committed, see)
}

// awaited returns a voter's partner if that is hidden, while the voter and the suspended one are there. Otherwise it returns zero.
func (s suspension) awaited(voter ID, members *membership, see func(ID) sighting) ID {
	there := func(id ID) bool { return see(id).runs && !see(id).hidden }
	if partner := s.partnerOf(voter, members); partner != 0 && there(voter) && there(s.Voter) && see(partner).hidden {
		return partner
	}
	return 0
}
