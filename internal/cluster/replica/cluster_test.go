package replica

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/fsm/fsmtest"
)

// These tests are of what package faultsim cannot reach: limits, bad peers and
// cost. Their cluster has no faults and no delays.

var shard = fsm.NewGroup(fsm.KindTorrent, 0)

// tally is a Machine that counts commands, and echoes them.
type tally struct{ commands uint64 }

func (m *tally) Apply(_ fsm.Stamp, command []byte, _ bool) []byte {
	m.commands++
	return command
}

func (m *tally) Query([]byte) []byte { return m.Snapshot(nil) }

// BeginQuery takes any query that is not empty for a long one, and echoes it.
func (*tally) BeginQuery(query []byte) func() []byte {
	if len(query) == 0 {
		return nil
	}
	return func() []byte { return query }
}

func (m *tally) Snapshot(dst []byte) []byte { return binary.AppendUvarint(dst, m.commands) }

func (m *tally) Restore(snapshot []byte) error {
	m.commands, _ = binary.Uvarint(snapshot)
	return nil
}

type testCluster struct {
	nodes       []*testNode
	now         time.Duration
	longestWait time.Duration // see offer
}

type testNode struct {
	*Host
	cluster *testCluster
	inputs  []func()
	files   map[string][]byte
	logs    map[fsm.Group]*Saved
	// stuck holds the Executor's work on the shard, unless it is nil.
	stuck []func()
	// unsynced holds the ends of its writes, unless it is nil.
	unsynced []func()
	syncs    int
	hurried  bool
	// skewMs is how far its wall clock is ahead.
	skewMs int64
	// jams lists the nodes to which its links are congested.
	jams []roster.NodeID
	// queue, if set, gets the delivery of each frame that it sends.
	queue func(to roster.NodeID, bytes int, deliver func())
}

func newTestCluster(tb testing.TB, torrentShards int) *testCluster {
	tb.Helper()
	return foundTestCluster(tb, torrentShards, []roster.Node{{ID: 1, Addr: "a:1"}, {ID: 2, Addr: "b:1"}, {ID: 3, Addr: "c:1"}})
}

func foundTestCluster(tb testing.TB, torrentShards int, founders []roster.Node) *testCluster {
	tb.Helper()
	c, layout := new(testCluster), fsm.Layout{TorrentShards: torrentShards, MemberShards: 1}
	for _, founder := range founders {
		n, boot := &testNode{cluster: c, files: map[string][]byte{}, logs: map[fsm.Group]*Saved{}}, Boot{Saved: map[fsm.Group]*Saved{}}
		foundings, err := Found(founder.ID, founders, roster.VotersMin, layout, nil)
		for _, f := range foundings {
			boot.Saved[f.Record.Group] = &Saved{State: f.Record.State}
			n.files[fmt.Sprint(f.Record.Group, f.Index)] = f.Snapshot
		}
		if err == nil {
			n.Host, err = NewHost(Config{Self: founder.ID, Layout: layout, Seed: [32]byte{byte(founder.ID)}}, Env{
				Log: n, Snapshots: testSnapshots{n}, Network: n, RestartMarker: n, Executor: n,
				NewStateMachine: func(fsm.Group) fsm.StateMachine { return new(tally) },
			}, boot, c.time())
		}
		if err != nil {
			tb.Fatal(err)
		}
		c.nodes = append(c.nodes, n)
	}
	c.run(time.Second, tickInterval)
	if !c.nodes[0].Status().FullyReplicated {
		tb.Fatalf("the cluster did not start: %+v", c.nodes[0].Status())
	}
	return c
}

func (c *testCluster) time() Time { return Time{Elapsed: c.now, UnixMs: 1e12 + c.now.Milliseconds()} }

// roundsMax lets time pass between two replicas that a forger has set arguing.
const roundsMax = 30

// run moves time on in steps, and in each gives turns until nobody has input.
func (c *testCluster) run(length, step time.Duration) {
	for end := c.now + length; c.now < end; c.now += step {
		for round, busy := 0, true; busy && round < roundsMax; round++ {
			busy = false
			for _, n := range c.nodes {
				inputs := n.inputs
				n.inputs = nil
				n.Begin(Time{Elapsed: c.now, UnixMs: c.time().UnixMs + n.skewMs})
				for _, input := range inputs {
					input()
				}
				n.Flush()
			}
			for _, n := range c.nodes {
				busy = busy || len(n.inputs) > 0
			}
		}
	}
}

// roles returns the shard's leader and one of its followers.
func (c *testCluster) roles() (leader, follower *testNode) {
	for _, n := range c.nodes {
		if n.Leads(shard) {
			leader = n
		} else {
			follower = n
		}
	}
	return leader, follower
}

func (n *testNode) Read(group fsm.Group, from uint64, bytesMax int, done func([]*raftpb.Entry, error)) {
	var entries []*raftpb.Entry
	for _, entry := range n.logs[group].Entries {
		if bytesMax > 0 && entry.GetIndex() == from+uint64(len(entries)) {
			entries, bytesMax = append(entries, entry), bytesMax-entryBytes(entry)
		}
	}
	n.inputs = append(n.inputs, func() { done(entries, nil) })
}

func (n *testNode) Append(records []Record, done func()) {
	for i, record := range records {
		if n.logs[record.Group] == nil {
			n.logs[record.Group] = new(Saved)
		}
		n.logs[record.Group].Apply(&records[i])
	}
	if n.syncs++; n.unsynced != nil {
		n.unsynced = append(n.unsynced, done)
	} else {
		n.inputs = append(n.inputs, done)
	}
}

func (*testNode) SetSurroundings(Surroundings)                          {}
func (*testNode) SetHoldover(KeptHoldover)                              {}
func (*testNode) SetIncarnations(Incarnations)                          {}
func (*testNode) SetCleared([]ID)                                       {}
func (*testNode) Meet(*roster.Plan)                                     {}
func (n *testNode) RunAtLowPriority(group fsm.Group, work, done func()) { n.Run(group, work, done) }

func (n *testNode) Consume(group fsm.Group, pieces iter.Seq[[]byte], use func([]byte), done func()) {
	n.Run(group, func() { use(fsmtest.Join(nil, pieces)) }, done)
}

func (n *testNode) RunAside(work, done func()) { n.Run(0, work, done) }
func (*testNode) Deliver(callbacks func())     { callbacks() }

func (*testNode) Segments(roster.NodeID) (sent, resent uint64) { return 0, 0 }

func (n *testNode) Congested(to roster.NodeID, _ int) bool { return slices.Contains(n.jams, to) }

func (n *testNode) Send(to roster.NodeID, frame []byte) {
	if int(to) <= len(n.cluster.nodes) {
		receiver, frame := n.cluster.nodes[to-1], bytes.Clone(frame)
		deliver := func() {
			receiver.inputs = append(receiver.inputs, func() { _ = receiver.Receive(n.config.Self, frame) })
		}
		if n.queue == nil {
			deliver()
		} else {
			n.queue(to, len(frame), deliver)
		}
	}
}

func (n *testNode) Run(group fsm.Group, work, done func()) {
	queue := &n.inputs
	if group == shard && n.stuck != nil {
		queue = &n.stuck
	}
	*queue = append(*queue, work, done)
}

type testSnapshots struct{ *testNode }

func (s testSnapshots) Save(group fsm.Group, index uint64, pieces iter.Seq[[]byte], done func(int)) {
	data := fsmtest.Join(nil, pieces)
	s.files[fmt.Sprint(group, index)] = data
	s.inputs = append(s.inputs, func() { done(len(data)) })
}

func (s testSnapshots) Load(group fsm.Group, index uint64, m fsm.StateMachine) (int, error) {
	switch data, found := s.files[fmt.Sprint(group, index)]; {
	case !found:
		return 0, fsm.ErrDamaged
	case len(data) > 0:
		return len(data), m.Restore(data)
	}
	return 0, nil
}

func (testSnapshots) HasHistory(fsm.Group) bool { return true }
func (testSnapshots) Prune(fsm.Group, uint64)   {}
func (s testSnapshots) Hurry(hurried bool)      { s.hurried = hurried }
func (testSnapshots) Drop(fsm.Group)            {}

func (s testSnapshots) Send(to roster.NodeID, group fsm.Group, index uint64, note []byte, done func(error)) {
	receiver, name := s.cluster.nodes[to-1], fmt.Sprint(group, index)
	receiver.files[name] = s.files[name]
	receiver.inputs = append(receiver.inputs, func() { _ = receiver.ReceiveSnapshot(s.config.Self, note) })
	s.inputs = append(s.inputs, func() { done(nil) })
}
