package cluster

import (
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/sleep"
	"github.com/lanternhold/lanternhold/internal/yield"
)

// Further saves wait their turn. Each takes a core while it runs.
const savesMax = 2

// spreadBytesPerSec of a snapshot take about a quarter of a core. That is well above the pace at which the Host saves.
const spreadBytesPerSec = 64 << 20

// snapshots implements replica.Snapshots.
type snapshots struct {
	*engine
	saves *semaphore.Weighted
}

func newSnapshots(e *engine) *snapshots {
	return &snapshots{engine: e, saves: semaphore.NewWeighted(savesMax)}
}

func (s *snapshots) Save(group fsm.Group, index uint64, pieces iter.Seq[[]byte], done func(bytes int)) {
	queues := s.groups[group]
	queues.files.push(func() {
		size := 0
		counted := func(write func([]byte) bool) {
			s.spread(queues.interleave(pieces))(func(piece []byte) bool {
				size += len(piece)
				return write(piece)
			})
		}
		if s.save(group, index, counted) {
			s.inbox.enqueue(func() { done(size) })
		}
	})
}

func (s *snapshots) Hurry(hurried bool) { s.hurried.Store(hurried) }

// spread rests between pieces while nobody waits for them.
func (e *engine) spread(pieces iter.Seq[[]byte]) iter.Seq[[]byte] {
	return func(use func([]byte) bool) {
		var spread yield.Spread
		pieces(func(piece []byte) bool {
			if !e.hurried.Load() {
				if rest := spread.RestAfter(len(piece), spreadBytesPerSec); rest > 0 {
					sleep.For(e.ctx, rest)
				}
			}
			return use(piece)
		})
	}
}

func (s *snapshots) save(group fsm.Group, index uint64, pieces iter.Seq[[]byte]) bool {
	if s.saves.Acquire(s.ctx, 1) != nil {
		return false
	}
	defer s.saves.Release(1)
	began := time.Now()
	if !s.check(group, s.store.SaveSnapshot(group, index, pieces)) {
		return false
	}
	s.node.metrics.snapshotSeconds.Observe(time.Since(began).Seconds())
	return true
}

// check tells the engine if a change to the disk failed.
func (s *snapshots) check(group fsm.Group, err error) bool {
	if err != nil {
		s.writeFailed(fmt.Errorf("snapshots of %v: %w", group, err))
	}
	return err == nil
}

func (s *snapshots) Load(group fsm.Group, index uint64, m fsm.StateMachine) (bytes int, _ error) {
	// The snapshot may be older than what the machine holds. The replica votes meanwhile.
	if wait := time.Until(s.node.leasesEnd); group == fsm.Directory && wait > 0 && !sleep.For(s.ctx, wait) {
		return 0, errStopped
	}
	if queues := s.groups[group]; queues.restoring == 0 {
		places := s.placesToRestore(group)
		if err := s.restores.Acquire(s.ctx, places); err != nil {
			return 0, err
		}
		queues.restoring = places
	}
	bytes, err := s.store.RestoreSnapshot(group, index, m)
	if errors.Is(err, disk.ErrDamaged) {
		return 0, err
	}
	if err == nil && bytes == 0 && group == fsm.Directory {
		bytes, err = len(s.node.emptyDirectory), m.Restore(s.node.emptyDirectory) // its machine may have run under an earlier engine
	}
	s.check(group, err) // such as a newer format, which is no reason to give the replica up
	return bytes, err
}

// placesToRestore keeps followers' loads to half the cores of a node that leads torrent shards, whose announces need the rest.
func (s *snapshots) placesToRestore(group fsm.Group) int64 {
	leads := func(group fsm.Group) bool { return s.groups[group].leads.Load() }
	if leads(group) || !slices.ContainsFunc(s.node.Layout().TorrentGroups(), leads) {
		return 1
	}
	return min(2, s.restorePlaces)
}

func (s *snapshots) Prune(group fsm.Group, index uint64) {
	queues := s.groups[group]
	queues.pruned.Store(index)
	queues.files.push(func() { s.check(group, s.store.PruneSnapshots(group, index)) })
}

func (s *snapshots) Drop(group fsm.Group) {
	s.groups[group].pruned.Store(math.MaxUint64)
	s.inFileOrder(group, func() bool { return s.check(group, s.store.Drop(group)) })
}

// inFileOrder runs change after the group's earlier ones, and waits for it.
func (s *snapshots) inFileOrder(group fsm.Group, change func() bool) bool {
	result := make(chan bool, 1)
	s.groups[group].files.push(func() { result <- change() })
	select {
	case ok := <-result:
		return ok
	case <-s.ctx.Done():
		return false
	}
}

// HasHistory finds nothing missing in memory, where no history is wanted.
func (s *snapshots) HasHistory(group fsm.Group) bool {
	return s.store.InMemory || s.groups[group].archive.Complete()
}
