package replica

import (
	"encoding/binary"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// counterLimit is far above any real term or index, and keeps Raft's sums from wrapping.
const counterLimit = 1 << 62

// readContextBytes is the size of the round number in a heartbeat's context.
const readContextBytes = 8

// message is a Raft message between two replicas of a group. Only the fields
// that replicas send each other have an encoding.
type message struct {
	*raftpb.Message
	Group fsm.Group
}

// wholeMessage holds a message and the fields that it points to in one object.
type wholeMessage struct {
	raftpb.Message
	numbers [7]uint64
	kind    raftpb.MessageType
	reject  bool
}

func (*message) tag() tag { return tagMessage }

func (m *message) Code(c *codec.Coder) {
	kind, reject, context, entries := m.GetType(), m.GetReject(), m.GetContext(), m.GetEntries()
	numbers := [...]uint64{m.GetFrom(), m.GetTo(), m.GetTerm(), m.GetLogTerm(), m.GetIndex(), m.GetCommit(), m.GetRejectHint()}
	codec.Uint(c, &m.Group)
	codec.Int(c, &kind)
	for i := range numbers {
		codec.Uint(c, &numbers[i])
	}
	codec.Bool(c, &reject)
	codec.Bytes(c, &context)
	codec.SliceOf(c, &entries, codeEntry)
	if c.Decoding() {
		whole := &wholeMessage{numbers: numbers, kind: kind, reject: reject}
		in, n := &whole.Message, &whole.numbers
		in.From, in.To, in.Term, in.LogTerm, in.Index, in.Commit, in.RejectHint = &n[0], &n[1], &n[2], &n[3], &n[4], &n[5], &n[6]
		in.Type, in.Reject, in.Context, in.Entries = &whole.kind, &whole.reject, context, entries
		m.Message = in
	}
}

// readPosition returns the round of ReadIndex that a heartbeat or its reply belongs to.
func (m *message) readPosition() uint64 {
	if len(m.GetContext()) != readContextBytes {
		return 0
	}
	return binary.LittleEndian.Uint64(m.GetContext())
}

// wellFormed reports whether a node running this code could have sent the
// message. Raft trusts its peers, and panics on many that it could not.
func (m *message) wellFormed(sender roster.NodeID) bool {
	from := ID(m.GetFrom())
	if !from.valid() || from.Node() != sender || m.GetTerm() == 0 ||
		max(m.GetTerm(), m.GetLogTerm(), m.GetIndex(), m.GetCommit(), m.GetRejectHint()) >= counterLimit {
		return false
	}
	switch m.GetType() {
	case raftpb.MsgApp:
		return m.entriesFollow()
	case raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp:
		return len(m.GetContext()) == 0 || len(m.GetContext()) == readContextBytes
	case raftpb.MsgAppResp, raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgTimeoutNow:
		return true
	default:
		return false
	}
}

func (m *message) entriesFollow() bool {
	last := position{m.GetLogTerm(), m.GetIndex()}
	for _, entry := range m.GetEntries() {
		if unreadable(entry) || entry.GetIndex() != last.Index+1 || entry.GetTerm() < last.Term {
			return false
		}
		last = positionOf(entry)
	}
	return m.GetLogTerm() > 0 && m.GetIndex() > 0 && last.Term <= m.GetTerm()
}

// recipient returns the replica that a message is for, if it is here and may
// take part. A message for an earlier life, or for one in doubt, is dropped.
func (h *Host) recipient(name fsm.Group, id ID) *replica {
	if g := h.groupByName[name]; g != nil && g.replica != nil && g.replica.state.ID == id && g.replica.node != nil {
		return g.replica
	}
	return nil
}

func (h *Host) receiveMessage(sender roster.NodeID, m *message) {
	if !m.wellFormed(sender) {
		h.counters[messagesRejected]++
		return
	}
	if len(m.GetEntries()) > 0 && m.Group.Kind() == fsm.KindTorrent {
		h.peer(sender).beat.owesEntries = false
	}
	r := h.recipient(m.Group, ID(m.GetTo()))
	if r == nil || r.shuns(ID(m.GetFrom())) && !passesFrom(m.GetType()) || !r.screen(m) {
		return
	}
	if r.contradictsCommitted(m.Message) {
		r.fail(errForked)
		return
	}
	r.skipCommitted(m.Message)
	r.step(m.Message)
	if kind := m.GetType(); kind == raftpb.MsgApp || kind == raftpb.MsgHeartbeat {
		r.hearLeader(m.Message)
	}
}

// skipCommitted cuts the entries that are committed here off the front of an
// append, which leaves one that the leader could as well have sent.
//
// A leader sends again from the last acknowledgement. That waits for the disk
// while the commit index does not, and Raft ignores the whole of an append that
// begins below it. A slow disk would so keep its node's copies from advancing.
func (r *replica) skipCommitted(m *raftpb.Message) {
	if m.GetType() != raftpb.MsgApp || m.GetIndex() >= r.state.Commit {
		return
	}
	if known := r.state.Commit - m.GetIndex(); known <= uint64(len(m.GetEntries())) {
		last := m.GetEntries()[known-1]
		m.Index, m.LogTerm, m.Entries = new(last.GetIndex()), new(last.GetTerm()), m.GetEntries()[known:]
	}
}

// screen holds a message against the replica's state, and reports whether Raft may see it.
func (r *replica) screen(m *message) bool {
	thisTermsLeader := r.lead != nil && m.GetTerm() == r.state.Term
	var unsent bool // it acknowledges what this leader never sent
	switch m.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		return r.screenVote(m.Message)
	case raftpb.MsgPreVoteResp:
		return m.GetReject() || m.GetTerm() > r.state.Term // Raft would count one for the term before.
	case raftpb.MsgTimeoutNow:
		return r.trust() == Current && !r.host.diskFull
	case raftpb.MsgHeartbeat:
		return r.screenHeartbeat(m.Message)
	case raftpb.MsgApp:
		return len(m.GetEntries()) == 0 || !r.swamped
	case raftpb.MsgAppResp:
		if m.GetReject() && thisTermsLeader && m.GetIndex() <= r.match(ID(m.GetFrom())) {
			// It is late, or the follower has lost what it acknowledged. Raft would
			// answer the second by sending the same entries again at once, without end.
			return false
		}
		unsent = thisTermsLeader && m.GetIndex() > r.log.last().Index
	case raftpb.MsgHeartbeatResp:
		unsent = thisTermsLeader && m.readPosition() > r.lead.reads.sent
	default:
	}
	if unsent {
		r.host.counters[messagesRejected]++
	}
	return !unsent
}
