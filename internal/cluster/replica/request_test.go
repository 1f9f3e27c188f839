package replica

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// outcomes counts how requests ended.
type outcomes struct {
	served  int
	refused map[error]int
}

func (o *outcomes) done(_ []byte, err error) {
	if err == nil {
		o.served++
		return
	}
	if o.refused == nil {
		o.refused = map[error]int{}
	}
	o.refused[err]++
}

func TestEachCallerGetsItsOwnReplyFromASharedEntry(t *testing.T) {
	c := newTestCluster(t, 1)
	leader, _ := c.roles()
	entries, answered := leader.counters[entriesProposed], 0
	for i := range 6000 {
		command := fmt.Append(nil, i)[:i%5]
		c.nodes[i%3].Submit(shard, Kind(i/3%2), command, func(reply []byte, err error) {
			answered++
			if err != nil || !bytes.Equal(reply, command) {
				t.Errorf("%q was answered with %q, %v", command, reply, err)
			}
		})
	}
	c.run(tickInterval, time.Millisecond)
	entries = leader.counters[entriesProposed] - entries
	if answered != 6000 || entries > 3 {
		t.Fatalf("%d answers, from %d entries", answered, entries)
	}
}

func TestLongQueriesKeepTheirOrderInABatch(t *testing.T) {
	c := newTestCluster(t, 1)
	_, follower := c.roles()
	var replies []string
	for _, query := range []string{"", "long", "", "longer"} {
		follower.Submit(shard, Query, []byte(query), func(reply []byte, _ error) { replies = append(replies, string(reply)) })
	}
	c.run(tickInterval, time.Millisecond)
	if !slices.Equal(replies, []string{"\x00", "long", "\x00", "longer"}) {
		t.Fatalf("got %q", replies)
	}
}

func TestABusyLeaderReturnsRepliesInOneFrameABeat(t *testing.T) {
	c := newTestCluster(t, 1)
	leader, follower := c.roles()
	leader.pacer = pacer{delay: batchDelayMax, next: c.now + batchDelayMax}
	leader.nextTick = c.now + tickInterval
	frames := leader.counters[framesSent]
	answer := func(kind Kind) uint64 {
		leader.Begin(c.time())
		leader.respond(caller{node: follower.config.Self, kind: kind}, response{Outcome: tryAgain})
		leader.Flush()
		return leader.counters[framesSent] - frames
	}
	if sent := answer(Query); sent != 1 {
		t.Fatalf("a read's answer made %d frames", sent)
	}
	if sent := max(answer(Bulk), answer(Bulk)); sent != 1 {
		t.Fatalf("%d frames before the beat", sent)
	}
	c.now += batchDelayMax
	if sent := answer(Bulk); sent != 2 || len(leader.peer(follower.config.Self).frame.Buffer()) > 0 {
		t.Fatalf("%d frames after the beat, or replies were left behind", sent)
	}
}

func TestAStuckShardShedsAnnouncesAndHoldsUpNothingElse(t *testing.T) {
	c := newTestCluster(t, 2)
	leader, follower := c.roles()
	leader.stuck = []func(){}
	var announces, reports, elsewhere outcomes
	const flood = 10_000
	for range flood / 100 {
		for range 100 {
			follower.Submit(shard, Bulk, make([]byte, 1000), announces.done)
		}
		c.run(5*time.Millisecond, time.Millisecond)
	}
	follower.Submit(shard, Command, nil, reports.done)
	follower.Submit(fsm.NewGroup(fsm.KindTorrent, 1), Bulk, nil, elsewhere.done)
	c.run(tickInterval, time.Millisecond)
	if shed := announces.refused[errBusy]; shed < flood-bulkBacklogBytesMax/900 || announces.served != 0 || elsewhere.served != 1 {
		t.Fatalf("announces: %+v; on the other shard: %+v", announces, elsewhere)
	}

	leader.inputs, leader.stuck = leader.stuck, nil
	c.run(tickInterval, time.Millisecond)
	if reports.served != 1 || announces.served+announces.refused[errBusy] != flood {
		t.Fatalf("reports: %+v; announces: %+v", reports, announces)
	}
}

func TestAStuckFollowerStopsTakingEntriesAndCatchesUpLater(t *testing.T) {
	c := newTestCluster(t, 1)
	leader, follower := c.roles()
	follower.stuck = []func(){}
	var got outcomes
	const commands, commandBytes = 100, 2 << 20
	for range commands {
		leader.Submit(shard, Command, make([]byte, commandBytes), got.done)
		c.run(tickInterval, tickInterval)
	}
	if held := len(follower.replica().log.entries) * commandBytes; got.served != commands || held > unappliedBytesMax*3/2 {
		t.Fatalf("got %+v, and the follower holds %d bytes", got, held)
	}
	follower.inputs, follower.stuck = follower.stuck, nil
	c.run(2*time.Second, tickInterval)
	if applied := follower.groupByName[shard].stateMachine.(*tally).commands; applied != commands {
		t.Fatalf("the follower has applied %d commands", applied)
	}
}

func TestRequestsPastTheLimitsAreRefusedAtOnce(t *testing.T) {
	c := newTestCluster(t, 1)
	_, n := c.roles()
	var got outcomes
	for range groupRequestsMax + 5 {
		n.Submit(shard, Bulk, nil, got.done)
	}
	n.Submit(shard, Command, make([]byte, RequestBytesMax), got.done)
	n.Submit(shard, Command, make([]byte, RequestBytesMax+1), got.done)
	n.Submit(fsm.NewGroup(fsm.KindTorrent, 7), Query, nil, got.done)
	c.run(tickInterval, time.Millisecond)
	if got.served != groupRequestsMax+1 || got.refused[errBusy] != 5 || got.refused[errTooLarge] != 1 || got.refused[errNoGroup] != 1 {
		t.Fatalf("got %+v", got)
	}
	if errors.Is(errTooLarge, fsm.ErrUnavailable) {
		t.Fatal("a request that is too large would be tried for ever")
	}
}

// wordy is a Machine whose answers do not fit a frame.
type wordy struct{ tally }

func (*wordy) Query([]byte) []byte { return make([]byte, FrameBytesMax) }

// A shard's leader fetches each sealed window in one reply. If that were refused,
// every window behind it would wait for good.
func TestOnlyRepliesToOtherNodesMustFitAFrame(t *testing.T) {
	c := newTestCluster(t, 1)
	leader, follower := c.roles()
	leader.groupByName[shard].replica.worker.stateMachine = new(wordy)
	var own, remote outcomes
	leader.Submit(shard, Query, nil, own.done)
	follower.Submit(shard, Query, nil, remote.done)
	c.run(tickInterval, time.Millisecond)
	if own.served != 1 || remote.refused[errBusy] != 1 {
		t.Fatalf("the leader got %+v, and a follower %+v", own, remote)
	}
}

func TestStopAnswersEveryRequest(t *testing.T) {
	c := newTestCluster(t, 1)
	_, n := c.roles()
	var got outcomes
	n.Submit(shard, Command, nil, got.done)
	n.Flush()
	n.Submit(shard, Barrier, nil, got.done)
	n.Stop()
	if got.refused[errStopped] != 2 {
		t.Fatalf("got %+v", got)
	}
}

// A late copy of a command could otherwise undo a newer one.
func TestACopyThatArrivesAfterTheAnswerIsNotApplied(t *testing.T) {
	c := newTestCluster(t, 1)
	leader, follower := c.roles()
	var got outcomes
	follower.Submit(shard, Command, []byte("once"), got.done)
	follower.Flush()
	late := leader.inputs
	leader.inputs = nil
	c.run(2*resendAfter, tickInterval)
	leader.inputs = late
	c.run(time.Second, tickInterval)
	if applied := leader.groupByName[shard].stateMachine.(*tally).commands; got.served != 1 || applied != 1 || leader.counters[attemptsFenced] != 1 {
		t.Fatalf("got %+v, and %d commands were applied", got, applied)
	}
}

// BenchmarkCommand is the cost of one announce to all three Hosts together, at
// 100,000 a second of simulated time, without disks, sockets or a real Machine.
func BenchmarkCommand(b *testing.B) {
	const shards, perMs = 12, 100
	c := newTestCluster(b, shards)
	var got outcomes
	done, command, sent := got.done, make([]byte, 100), 0
	b.ReportAllocs()
	for b.Loop() {
		c.nodes[sent%3].Submit(fsm.NewGroup(fsm.KindTorrent, sent/3%shards), Bulk, command, done)
		sent++
		if sent%perMs == 0 {
			c.run(time.Millisecond, time.Millisecond)
		}
	}
	c.run(tickInterval, time.Millisecond)
	if got.served != sent {
		b.Fatalf("sent %d and got %+v", sent, got)
	}
}
