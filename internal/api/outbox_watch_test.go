package api

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

// scriptedShards is two torrent shards, which may split once, and a member shard, which answer the watch with what a test has set.
type scriptedShards struct {
	mu             sync.Mutex
	marks, cursors [3]uint64
	splits         int
	down           fsm.Group
	// busy has the shard that is down fail as one that has a leader does.
	busy    bool
	queries int
}

var (
	watchedLayout = fsm.Layout{TorrentShards: 2, MemberShards: 1}
	watchedShard  = watchedLayout.MemberGroups()[0]
)

func (s *scriptedShards) Propose(fsm.Group, []byte) ([]byte, error) {
	return nil, errors.New("the watch must log nothing")
}

func (s *scriptedShards) Query(group fsm.Group, _ []byte) ([]byte, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.queries++
	seqs := outbox.Seqs(s.cursors[:])
	switch {
	case group == s.down && s.busy:
		return nil, fsm.ErrUnavailable
	case group == s.down:
		return nil, fsm.ErrNoLeader
	case group.Kind() == fsm.KindTorrent:
		seqs = outbox.Seqs{s.marks[group.Index()]}
	}
	return codec.Append([]byte{fsm.ReplyOK}, &seqs), nil
}

func (s *scriptedShards) set(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
}

func watchScripted(t *testing.T, level model.Level, test func(*testing.T, *scriptedShards, *OutboxWatch)) {
	synctest.Test(t, func(t *testing.T) {
		shards := &scriptedShards{down: fsm.Directory}
		layout := func() (now fsm.Layout) {
			shards.set(func() { now = watchedLayout.AfterSplits(shards.splits) })
			return now
		}
		watch := NewOutboxWatch(shards, layout, func() model.Policy { return model.Policy{Level: level} })
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go watch.Run(ctx)
		test(t, shards, watch)
	})
}

func timedRead(watch *OutboxWatch) (Completeness, time.Duration, error) {
	began := time.Now()
	completeness, err := watch.await(watchedShard)
	return completeness, time.Since(began), err
}

func TestAReadWaitsOnlyForOldAnnounces(t *testing.T) {
	watchScripted(t, model.Level4, func(t *testing.T, shards *scriptedShards, watch *OutboxWatch) {
		shards.set(func() { shards.marks[1] = 1 })
		time.AfterFunc(2*time.Second, func() { shards.set(func() { shards.cursors[1] = 1 }) })
		if got, took, err := timedRead(watch); err != nil || got.Delayed || took < 2*time.Second || took > 2100*time.Millisecond {
			t.Errorf("the first read gave %+v, %v after %v", got, err, took)
		}
		// Every delivery now takes two seconds.
		for seq := uint64(2); seq < 60; seq++ {
			shards.set(func() { shards.marks[1], shards.cursors[1] = seq, max(1, seq-2) })
			time.Sleep(time.Second)
			if _, took, err := timedRead(watch); err != nil || took > 0 {
				t.Fatalf("under steady load a read gave %v after %v", err, took)
			}
		}
		time.Sleep(totalsAgeMax)
		if _, _, err := timedRead(watch); !errors.Is(err, fsm.ErrUnavailable) {
			t.Errorf("with a delivery stuck, a read gave %v", err)
		}
	})
}

func TestAfterASplitAReadWaitsOnlyForTheNewShardsOldAnnounces(t *testing.T) {
	for _, readsAtOnce := range []bool{true, false} {
		watchScripted(t, model.Level4, func(t *testing.T, shards *scriptedShards, watch *OutboxWatch) {
			time.Sleep(10 * time.Second)
			shards.set(func() { shards.splits, shards.marks[2] = 1, 1 })
			if readsAtOnce {
				if got, took, err := timedRead(watch); err != nil || got.Delayed || took > 0 {
					t.Errorf("just after the split a read gave %+v, %v after %v", got, err, took)
				}
			}
			// The parent's later answers say nothing of the child.
			time.Sleep(totalsAgeMax + time.Millisecond)
			time.AfterFunc(time.Second, func() { shards.set(func() { shards.cursors[2] = 1 }) })
			if got, took, err := timedRead(watch); err != nil || got.Delayed || took < time.Second {
				t.Errorf("with the child's first batch late, a read gave %+v, %v after %v", got, err, took)
			}
		})
	}
}

func TestAReadStatesTheTimeWhileATorrentShardIsDown(t *testing.T) {
	watchScripted(t, model.Level4, func(t *testing.T, shards *scriptedShards, watch *OutboxWatch) {
		time.Sleep(10 * time.Second)
		shards.set(func() { shards.down = watchedLayout.TorrentGroups()[0] })
		downMs := time.Now().UnixMilli()
		time.Sleep(time.Minute)
		got, took, err := timedRead(watch)
		if early := downMs - got.ThroughMs; err != nil || !got.Delayed || early < 0 || early > 1500 || took > downShardWait {
			t.Errorf("got %+v, %v after %v; the shard went down at %d", got, err, took, downMs)
		}
		shards.set(func() { shards.down, shards.marks[0] = fsm.Directory, 5 })
		time.AfterFunc(time.Second, func() { shards.set(func() { shards.cursors[0] = 5 }) })
		if got, took, err := timedRead(watch); err != nil || got.Delayed || took < time.Second {
			t.Errorf("once it is back, a read gave %+v, %v after %v", got, err, took)
		}
	})
}

func TestAReadDoesNotGoOnWithoutATorrentShardThatIsOnlyBusy(t *testing.T) {
	watchScripted(t, model.Level4, func(t *testing.T, shards *scriptedShards, watch *OutboxWatch) {
		time.Sleep(10 * time.Second)
		shards.set(func() { shards.down, shards.busy = watchedLayout.TorrentGroups()[0], true })
		time.Sleep(10 * time.Second)
		if got, _, err := timedRead(watch); !errors.Is(err, fsm.ErrUnavailable) {
			t.Errorf("a read gave %+v, %v", got, err)
		}
	})
}

// The torrent shard seals a batch each second, and the member shard takes them for a while at half that rate.
func TestTheFeedStatesABacklogWithoutWaitingForIt(t *testing.T) {
	watchScripted(t, model.Level4, func(t *testing.T, shards *scriptedShards, watch *OutboxWatch) {
		const overloadSeconds = 120
		began := time.Now()
		for second := range uint64(overloadSeconds + 10) {
			time.AfterFunc(time.Duration(second)*time.Second, func() {
				shards.set(func() {
					if shards.marks[1], shards.cursors[1] = second, second; second < overloadSeconds {
						shards.cursors[1] /= 2
					}
				})
			})
		}
		var waited time.Duration
		var last lag
		for ; time.Since(began) < (overloadSeconds+10)*time.Second; time.Sleep(70 * time.Millisecond) {
			asked := time.Now()
			last = watch.state(watchedShard)
			waited += time.Since(asked)
			var firstMissing time.Time
			shards.set(func() { firstMissing = began.Add(time.Duration(shards.cursors[1]+1) * time.Second) })
			if asked.Sub(firstMissing) > totalsAgeMax && !last.late() {
				t.Fatalf("it is %v behind, and says %+v", asked.Sub(firstMissing), last)
			}
			if earlyMs := firstMissing.UnixMilli() - last.throughMs; earlyMs < 0 || earlyMs > 30_000 {
				t.Fatalf("after %v, it states a time that is %d ms early", time.Since(began), earlyMs)
			}
		}
		if last.late() || waited > 3*feedWaitMax {
			t.Errorf("the reader waited for %v, and in the end is told %+v", waited, last)
		}
	})
}

func TestTheFeedIsDelayedByATorrentShardThatIsDownAndNotByAnIdleWatch(t *testing.T) {
	watchScripted(t, model.Level4, func(t *testing.T, shards *scriptedShards, watch *OutboxWatch) {
		time.Sleep(watchFor + watchIdleEvery*2/3)
		if got := watch.state(watchedShard); got.late() {
			t.Errorf("after a pause: %+v", got)
		}
		shards.set(func() { shards.down = watchedLayout.TorrentGroups()[0] })
		downMs := time.Now().UnixMilli()
		time.Sleep(totalsAgeMax + time.Second)
		if got := watch.state(watchedShard); !got.late() || got.throughMs == 0 || got.throughMs > downMs {
			t.Errorf("got %+v; the shard went down at %d", got, downMs)
		}
	})
}

func TestAnIdleWatchAsksLittleAndNothingBelowItsLevel(t *testing.T) {
	for level, most := range map[model.Level]int{model.Level3: 0, model.Level4: 2 * 5} {
		watchScripted(t, level, func(t *testing.T, shards *scriptedShards, watch *OutboxWatch) {
			if _, _, err := timedRead(watch); err != nil {
				t.Fatal(err)
			}
			time.Sleep(watchFor + time.Second)
			shards.set(func() { shards.queries = 0 })
			time.Sleep(time.Minute)
			shards.set(func() {
				if shards.queries > most {
					t.Errorf("at level %d it sent %d queries in a minute", level, shards.queries)
				}
			})
		})
	}
}

func TestTheStatedTimeIsTheTrustedClocks(t *testing.T) {
	watchScripted(t, model.Level4, func(t *testing.T, shards *scriptedShards, watch *OutboxWatch) {
		watch.NowMs = func() int64 { return time.Now().Add(-time.Hour).UnixMilli() }
		time.Sleep(10 * time.Second)
		shards.set(func() { shards.down = watchedLayout.TorrentGroups()[0] })
		downMs := watch.NowMs()
		time.Sleep(time.Minute)
		if got, _, err := timedRead(watch); err != nil || got.ThroughMs > downMs || got.ThroughMs < downMs-1500 {
			t.Errorf("got %+v, %v; the shard went down at %d", got, err, downMs)
		}
	})
}
