package replica

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

func frameOf(from *testNode, items ...item) []byte {
	c := codec.Encoder(nil)
	(&header{Boot: from.boot, UnixMs: from.now.UnixMs}).Code(&c)
	for _, out := range append([]item{&from.spell}, items...) {
		kind := out.tag()
		codec.Uint(&c, &kind)
		out.Code(&c)
	}
	return c.Buffer()
}

func (n *testNode) replica() *replica { return n.groupByName[shard].replica }

func between(from, to *testNode, kind raftpb.MessageType, m *raftpb.Message) *message {
	m.Type, m.From, m.To = new(kind), new(uint64(from.replica().state.ID)), new(uint64(to.replica().state.ID))
	m.Term = new(to.replica().state.Term)
	return &message{Message: m, Group: shard}
}

// Each of these panics Raft, or corrupts its log, if it is let through.
func TestImpossibleMessagesAreDropped(t *testing.T) {
	c := newTestCluster(t, 1)
	leader, follower := c.roles()
	last := follower.replica().log.last()
	farRound := binary.LittleEndian.AppendUint64(nil, 99)
	for _, m := range []*message{
		between(follower, leader, raftpb.MsgHeartbeatResp, &raftpb.Message{Context: []byte{1}}),
		between(follower, leader, raftpb.MsgHeartbeatResp, &raftpb.Message{Context: farRound}),
		between(follower, leader, raftpb.MsgAppResp, &raftpb.Message{Index: new(last.Index + 9)}),
		between(follower, leader, raftpb.MsgProp, &raftpb.Message{}),
		between(follower, leader, raftpb.MsgReadIndex, &raftpb.Message{}),
		between(follower, leader, raftpb.MsgStorageAppendResp, &raftpb.Message{}),
	} {
		if err := leader.Receive(follower.config.Self, frameOf(follower, m)); err != nil {
			t.Fatal(err)
		}
	}
	for _, m := range []*message{
		between(leader, follower, raftpb.MsgSnap, &raftpb.Message{}),
		between(leader, follower, raftpb.MsgApp, &raftpb.Message{
			Index: new(last.Index), LogTerm: new(last.Term), Entries: []*raftpb.Entry{{Index: new(last.Index + 5), Term: new(last.Term)}},
		}),
	} {
		if err := follower.Receive(leader.config.Self, frameOf(leader, m)); err != nil {
			t.Fatal(err)
		}
	}
	var got outcomes
	follower.Submit(shard, Command, nil, got.done)
	follower.Submit(shard, Query, nil, got.done)
	c.run(time.Second, tickInterval)
	if rejected := leader.counters[messagesRejected] + follower.counters[messagesRejected]; got.served != 2 || rejected != 8 || !leader.Status().FullyReplicated {
		t.Fatalf("got %+v after %d rejections", got, rejected)
	}
}

func TestARejectionOfAcknowledgedEntriesStartsNoLoop(t *testing.T) {
	c := newTestCluster(t, 1)
	leader, follower := c.roles()
	match := leader.replica().match(follower.replica().state.ID)
	leader.replica().node.ReportUnreachable(uint64(follower.replica().state.ID)) // so that Raft is probing
	rejection := between(follower, leader, raftpb.MsgAppResp, &raftpb.Message{Reject: new(true), Index: new(match)})
	if err := leader.Receive(follower.config.Self, frameOf(follower, rejection)); err != nil {
		t.Fatal(err)
	}
	if reply := leader.peer(follower.config.Self).frame.Buffer(); match == 0 || len(reply) > 0 {
		t.Fatalf("the leader answers a rejection of entry %d with %x", match, reply)
	}
}

func TestAHeartbeatBeyondTheLogReplacesTheReplica(t *testing.T) {
	c := newTestCluster(t, 1)
	leader, follower := c.roles()
	old := follower.replica().state.ID
	beyond := between(leader, follower, raftpb.MsgHeartbeat, &raftpb.Message{Commit: new(follower.replica().log.last().Index + 1)})
	if err := follower.Receive(leader.config.Self, frameOf(leader, beyond)); err != nil {
		t.Fatal(err)
	}
	c.run(3*time.Second, tickInterval)
	if members := leader.groupByName[shard].members; members.has(old) || !members.votes(follower.replica().state.ID) || !leader.Status().FullyReplicated {
		t.Fatalf("replica %d is old, and the members are %+v", old, members)
	}
}

// forger makes up items that are well encoded and close to plausible, which
// mutating bytes seldom does.
type forger struct {
	*rand.Rand
	cluster *testCluster
}

func (f forger) near(value uint64) uint64 {
	return []uint64{value, value, value, value, value + 1, value + 1, value - 1, value + 7, 0, 1, counterLimit - 1, math.MaxUint64}[f.IntN(12)]
}

func (f forger) id(n *testNode) ID {
	if n.replica() == nil || f.IntN(10) == 0 {
		return newID(n.config.Self, f.Uint64N(3)) + ID(f.IntN(2))
	}
	return n.replica().state.ID
}

func (f forger) anyID() ID { return f.id(f.cluster.nodes[f.IntN(3)]) }

func (f forger) position(r *replica) position {
	return position{f.near(r.log.last().Term), f.near(r.log.last().Index)}
}

func (f forger) members(r *replica) membership {
	members := membership{position: f.position(r)}
	for range f.IntN(4) {
		members.Voters = append(members.Voters, f.anyID())
	}
	for range f.IntN(2) {
		members.Learners = append(members.Learners, f.anyID())
	}
	for range f.IntN(6) / 2 {
		members.Outgoing = append(members.Outgoing, f.anyID())
	}
	return members
}

func (f forger) message(from *testNode, r *replica) *message {
	at := f.position(r)
	m := &raftpb.Message{
		Type: new(raftpb.MessageType([]int{3, 3, 3, 4, 4, 5, 6, 8, 9, 14, 17, 18, f.IntN(25)}[f.IntN(13)])),
		From: new(uint64(f.id(from))), To: new(uint64(r.state.ID)), Term: new(f.near(r.state.Term)),
		LogTerm: new(at.Term), Index: new(at.Index), Commit: new(f.near(at.Index)),
		Reject: new(f.IntN(3) == 0), RejectHint: new(f.near(at.Index)),
		Context: [][]byte{nil, nil, binary.LittleEndian.AppendUint64(nil, f.near(0)), {1}, []byte("CampaignTransfer")}[f.IntN(5)],
	}
	for i := range f.Uint64N(3) {
		entry := &raftpb.Entry{Index: new(at.Index + 1 + i), Term: m.Term, Type: new(raftpb.EntryType(f.IntN(5) / 2)), Data: bytes.Repeat([]byte{1}, f.IntN(4)*5)}
		if f.IntN(2) == 0 {
			entry.Data, _ = proto.Marshal(&raftpb.ConfChange{Type: new(raftpb.ConfChangeType(f.IntN(5))), NodeId: new(uint64(f.anyID()))})
		}
		if entry.GetType() == raftpb.EntryConfChangeV2 {
			swap := &raftpb.ConfChangeV2{Transition: new(raftpb.ConfChangeTransition(f.IntN(4)))}
			for range f.IntN(3) {
				swap.Changes = append(swap.Changes, &raftpb.ConfChangeSingle{Type: new(raftpb.ConfChangeType(f.IntN(5))), NodeId: new(uint64(f.anyID()))})
			}
			entry.Data, _ = proto.Marshal(swap)
		}
		m.Entries = append(m.Entries, entry)
	}
	return &message{Message: m, Group: shard}
}

func (f forger) item(from *testNode, r *replica) item {
	ask := question{Group: shard, Asker: f.anyID(), fencing: true}
	switch f.IntN(12) {
	case 0:
		return &request{Group: shard, Kind: Kind(f.IntN(5)), Term: f.near(r.state.Term), Attempt: f.Uint64(), Body: make([]byte, f.IntN(3))}
	case 1:
		return &response{Boot: r.host.boot, Attempt: f.near(r.host.router.attempts), Outcome: outcome(f.IntN(4)), Index: f.near(1), Replies: make([]byte, f.IntN(3))}
	case 2:
		out := from.nodeHeartbeats.last
		out.Sequence, out.Members = f.near(out.Sequence), map[fsm.Group]membership{shard: f.members(r)}
		out.Reports = []report{{Group: shard, ID: f.id(from), Trust: Trust(f.IntN(6)), Leads: f.IntN(2) == 0, Term: f.near(r.state.Term)}}
		return &out
	case 3:
		return &ask
	case 4:
		return &answer{question: ask, Boot: r.host.boot, knowledge: knowledge{Term: f.near(r.state.Term), Last: f.position(r)}, Members: f.members(r), Match: f.position(r)}
	default:
		return f.message(from, r)
	}
}

// forge plays a peer that lies. It may well ruin the shard, since Raft trusts a
// majority, but the process must live and keep its other groups going.
func forge(t *testing.T, seed uint64) {
	t.Helper()
	c := newTestCluster(t, 1)
	f := forger{rand.New(rand.NewPCG(seed, 0)), c}
	for range 40 {
		i := f.IntN(3)
		to, from := c.nodes[i], c.nodes[(i+1+f.IntN(2))%3]
		to.Submit(shard, Kind(f.IntN(4)), nil, func([]byte, error) {})
		if r := to.replica(); r != nil && f.IntN(15) == 0 {
			point := checkpoint{position: f.position(r), Members: f.members(r)}
			to.files[fmt.Sprint(shard, point.Index)] = nil
			_ = to.ReceiveSnapshot(from.config.Self, codec.Encode(&note{shard, f.id(from), r.state.ID, f.near(r.state.Term), point}))
		} else if r != nil {
			_ = to.Receive(from.config.Self, frameOf(from, f.item(from, r), f.item(from, r)))
		}
		c.run(time.Duration(f.IntN(4))*tickInterval, tickInterval)
	}
	requireAlive(t, c)
}

func requireAlive(t *testing.T, c *testCluster) {
	t.Helper()
	c.run(2*time.Second, tickInterval)
	answers := 0
	for _, n := range c.nodes {
		n.Status()
		n.Submit(shard, Command, nil, func([]byte, error) { answers++ })
	}
	c.run(requestTimeout+time.Second, 2*tickInterval)
	if answers != len(c.nodes) {
		t.Fatalf("%d of the nodes answered", answers)
	}
}

func FuzzForgedItems(f *testing.F) {
	for seed := range uint64(200) {
		f.Add(seed)
	}
	f.Fuzz(forge)
}

func FuzzFrameBytes(f *testing.F) {
	c := newTestCluster(f, 1)
	leader, follower := c.roles()
	forger := forger{rand.New(rand.NewPCG(1, 0)), c}
	for range 30 {
		f.Add(frameOf(leader, forger.item(leader, follower.replica())), false)
		f.Add(frameOf(follower, forger.item(follower, leader.replica())), true)
	}
	f.Fuzz(func(t *testing.T, frame []byte, toLeader bool) {
		c := newTestCluster(t, 1)
		from, to := c.roles()
		if toLeader {
			from, to = to, from
		}
		_ = to.Receive(from.config.Self, frame)
		_ = to.ReceiveSnapshot(from.config.Self, frame)
		requireAlive(t, c)
	})
}
