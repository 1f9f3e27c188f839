package node

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// busyShards is a torrent shard that always has another large batch, and the member shard that takes it.
type busyShards struct{ calls atomic.Int64 }

func (b *busyShards) Propose(group fsm.Group, _ []byte) ([]byte, error) {
	b.calls.Add(1)
	time.Sleep(10 * time.Millisecond)
	member := fsm.NewGroup(fsm.KindMember, 0)
	var reply codec.Value = &outbox.Cursor{Destination: member, Seq: 1}
	if group != member {
		reply = &torrent.Deliveries{{Destination: member, Batch: outbox.Batch{Seq: 1, Usage: make([]outbox.Usage, outbox.BatchFindingsMax)}}}
	}
	return append([]byte{fsm.ReplyOK}, codec.Encode(reply)...), nil
}

func (b *busyShards) Query(fsm.Group, []byte) ([]byte, error) {
	b.calls.Add(1)
	return nil, nil
}

func TestACourierThatIsNeverIdleStopsWithItsLeadership(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var shards busyShards
		var leads atomic.Bool
		shard, queued := fsm.NewGroup(fsm.KindTorrent, 0), make(signal, 1)
		courier := &pipeline.Courier{Caller: asLeader{&shards, shard, func(fsm.Group) bool { return leads.Load() }}, Shard: shard}
		d := dispatcher{courier: courier, destinations: 1, period: func() time.Duration { return time.Second }, step: runStep}
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { d.run(ctx, queued) })
		for _, leading := range []bool{true, false, true, false} {
			leads.Store(leading)
			queued.raiseIf(leading)
			time.Sleep(time.Second)
			before := shards.calls.Load()
			time.Sleep(time.Second)
			if calls := shards.calls.Load() - before; calls > 0 != leading {
				t.Errorf("leading is %v, and the courier made %d calls in a second", leading, calls)
			}
		}
		stop()
		running.Wait()
	})
}

// A finalizer that was refused its priors would take that member shard for one that is down.
func TestAFormerLeaderIsRefusedOnlyItsOwnShard(t *testing.T) {
	shard := fsm.NewGroup(fsm.KindTorrent, 0)
	caller := asLeader{new(busyShards), shard, func(fsm.Group) bool { return false }}
	if _, err := caller.Query(shard, nil); !errors.Is(err, fsm.ErrUnavailable) {
		t.Errorf("its own shard answers %v", err)
	}
	if _, err := caller.Query(fsm.NewGroup(fsm.KindMember, 0), nil); err != nil {
		t.Errorf("another shard answers %v", err)
	}
}
