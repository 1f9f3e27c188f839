package replica

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// counts says how many commands of each group are meant.
type counts map[fsm.Group]int

// causes is all that a node had been told when it sent a command.
type causes struct {
	read counts
	// acknowledged has the number of its last acknowledged command in each group.
	acknowledged map[fsm.Group]int
}

// closing is what a backup read after it had closed a moment.
type closing struct {
	limit CausalTime
	read  counts
}

// causalRun has nodes with different clocks write and read at random, over slow links that lose frames.
type causalRun struct {
	*testCluster
	random   *rand.Rand
	groups   []fsm.Group
	frames   []delayedFrame
	told     map[*testNode]causes
	commands []causes // by number
	closings []closing
}

func newCausalRun(t *testing.T, seed uint64) *causalRun {
	r := &causalRun{testCluster: newTestCluster(t, 4), random: rand.New(rand.NewPCG(seed, 0)), told: map[*testNode]causes{}}
	r.groups = slices.DeleteFunc(r.nodes[0].config.Layout.Groups(), func(g fsm.Group) bool { return g == fsm.Roster })
	for _, n := range r.nodes {
		r.told[n] = causes{counts{}, map[fsm.Group]int{}}
		delays := map[roster.NodeID]time.Duration{}
		for _, to := range r.nodes {
			delays[to.config.Self] = time.Duration(r.random.IntN(2)*r.random.IntN(60)) * time.Millisecond
		}
		n.queue = func(to roster.NodeID, _ int, deliver func()) {
			if r.random.IntN(200) > 0 {
				r.frames = append(r.frames, delayedFrame{r.now + delays[to], deliver})
			}
		}
	}
	return r
}

func (n *testNode) applied(group fsm.Group) int {
	return int(n.groupByName[group].stateMachine.(*tally).commands)
}

func (r *causalRun) step() {
	n, group := r.nodes[r.random.IntN(len(r.nodes))], r.groups[r.random.IntN(len(r.groups))]
	told := r.told[n]
	submit := func(group fsm.Group, kind Kind, body []byte, served func(reply []byte)) {
		n.Submit(group, kind, body, func(reply []byte, err error) {
			if err == nil {
				served(reply)
			}
		})
	}
	switch draw := r.random.IntN(100); {
	case draw == 0:
		n.skewMs = r.random.Int64N(3000) - 1500
	case draw < 3:
		c := closing{StartOf(n.CloseMoment() + 1), counts{}}
		r.closings = append(r.closings, c)
		for _, group := range r.groups {
			submit(group, Barrier, nil, func([]byte) { c.read[group] = n.applied(group) })
		}
	case draw < 20:
		told.read[group] = max(told.read[group], n.applied(group))
	case draw < 40:
		submit(group, Query, nil, func(reply []byte) {
			count, _ := binary.Uvarint(reply)
			told.read[group] = max(told.read[group], int(count))
		})
	default:
		number := len(r.commands)
		r.commands = append(r.commands, causes{maps.Clone(told.read), maps.Clone(told.acknowledged)})
		submit(group, Command, binary.BigEndian.AppendUint32(nil, uint32(number)), func([]byte) { told.acknowledged[group] = number })
	}
	r.frames = slices.DeleteFunc(r.frames, func(f delayedFrame) bool {
		if f.dueAt <= r.now {
			f.deliver()
		}
		return f.dueAt <= r.now
	})
	r.run(time.Millisecond, time.Millisecond)
}

type loggedCommand struct {
	Entry
	number int
}

func (n *testNode) logged(group fsm.Group) (log []loggedCommand) {
	for _, entry := range n.tail.groups[group].entries {
		for command := range entry.Commands() {
			log = append(log, loggedCommand{entry, int(binary.BigEndian.Uint32(command))})
		}
	}
	return log
}

func TestAnEffectIsLaterThanItsCausesWhateverTheClocksSay(t *testing.T) {
	var stampedEarlier, closed int
	for seed := range uint64(8) {
		r := newCausalRun(t, seed)
		for range 1500 {
			r.step()
		}
		logs, place := map[fsm.Group][]loggedCommand{}, map[int]int{}
		for _, group := range r.groups {
			logs[group] = r.nodes[0].logged(group)
			for i, command := range logs[group] {
				place[command.number] = i + 1
			}
		}
		for _, effect := range slices.Concat(slices.Collect(maps.Values(logs))...) {
			needs := maps.Clone(r.commands[effect.number].read)
			for group, number := range r.commands[effect.number].acknowledged {
				needs[group] = max(needs[group], place[number])
			}
			for group, count := range needs {
				if count == 0 || count > len(logs[group]) {
					continue
				}
				if cause := logs[group][count-1]; cause.Causal >= effect.Causal {
					t.Fatalf("seed %d: command %d has the time %d, and its cause %d", seed, effect.number, effect.Causal, cause.Causal)
				} else if effect.AtMs < cause.AtMs {
					stampedEarlier++
				}
				for _, c := range r.closings {
					if read, confirmed := c.read[group]; confirmed && effect.Causal < c.limit {
						if closed++; read < count {
							t.Fatalf("seed %d: command %d is of a closed moment, whose excerpt of %v lacks its cause", seed, effect.number, group)
						}
					}
				}
			}
		}
	}
	if t.Logf("%d effects were stamped before a cause", stampedEarlier); stampedEarlier == 0 || closed == 0 {
		t.Errorf("a path was not tried: %d causes were of closed moments", closed)
	}
}

func TestCausalTimeOutlastsARestartWithAnEarlierClock(t *testing.T) {
	for _, compacted := range []bool{false, true} {
		c := newTestCluster(t, 1)
		leader, n := c.roles()
		leader.skewMs = 1500
		leader.Submit(shard, Command, []byte{1}, func([]byte, error) {})
		c.run(3*tickInterval+heartbeatInterval, tickInterval)
		if compacted {
			n.SnapshotSoon(shard)
			c.run(3*tickInterval, tickInterval)
		}
		r := n.replica()
		saved := &Saved{State: codec.Encode(&r.state), Entries: r.log.after(r.state.Snapshot.Index)}
		restarted, err := NewHost(n.config, n.env, Boot{Saved: map[fsm.Group]*Saved{shard: saved}}, c.time())
		if err != nil || compacted != (len(saved.Entries) == 0) {
			t.Fatalf("it restarts with %d entries: %v", len(saved.Entries), err)
		}
		if want := r.handed.Causal; restarted.causal < want || want.UnixMs() <= c.time().UnixMs {
			t.Errorf("with %d entries, its time is %d after an entry of %d", len(saved.Entries), restarted.causal, want)
		}
	}
}

func TestAWrongClockDoesNotMoveCausalTime(t *testing.T) {
	c := newTestCluster(t, 1)
	leader, other := c.roles()
	leader.skewMs = model.DayMs
	leader.Submit(shard, Command, []byte{1}, func([]byte, error) {})
	c.run(tickInterval, tickInterval)
	leader.CloseMoment()
	for _, n := range c.nodes {
		n.queue = func(roster.NodeID, int, func()) {}
	}
	c.run(2*clockMemory, tickInterval)
	if ms := leader.CloseMoment(); ms > c.time().UnixMs || other.causal == 0 {
		t.Errorf("at %d it closes %d, and another node has %d", c.time().UnixMs, ms, other.causal)
	}
}

func TestEachItemOfAFrameBringsItsSendersTime(t *testing.T) {
	c := newTestCluster(t, 1)
	from, to := c.nodes[0], c.nodes[1]
	p, later := from.peer(to.config.Self), StartOf(c.time().UnixMs+1000)
	send := func(times ...CausalTime) {
		for _, from.causal = range times {
			from.hold(p, &response{})
		}
		from.sendFrame(p)
	}
	receive := func() CausalTime {
		to.inputs[len(to.inputs)-1]()
		return to.causal
	}
	if send(later, later+1); receive() != later+1 {
		t.Error("a frame lacks the time of its second item")
	}
	send(later + 2)
	if send(later + 2); receive() != later+2 {
		t.Error("a frame lacks the time that a lost one had")
	}
}
