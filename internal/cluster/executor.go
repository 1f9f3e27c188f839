package cluster

import (
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/archive"
	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/yield"
)

// lowPriorityPause gathers a follower's entries, since waking for each costs more than a few announces.
const lowPriorityPause = 20 * time.Millisecond

type job struct {
	work, done     func()
	lowPriorityEnd time.Time // zero if someone waits for it
}

// groupQueues is what the engine keeps for one group.
type groupQueues struct {
	archive *archive.Group
	jobs    *queue[job]    // runs the machine
	files   *queue[func()] // saves and deletes snapshots
	// running is held through each job, and while a piece of a snapshot is made.
	running   sync.Mutex
	receiving atomic.Bool   // a transfer is coming in
	pruned    atomic.Uint64 // snapshots below this index are gone on purpose
	leads     atomic.Bool
	awaited   atomic.Int32 // how many of the jobs are not at low priority
	restoring bool         // the running job holds one of engine.restores
}

func (e *engine) startGroups() error {
	e.groups = map[fsm.Group]*groupQueues{}
	for _, group := range e.node.config.Layout.Largest().Groups() {
		history, err := e.store.Archive.Group(group)
		if err != nil {
			return err
		}
		e.groups[group] = &groupQueues{
			archive: history,
			jobs:    startQueue(e, func(jobs []job) { e.runJobs(e.groups[group], jobs) }),
			files: startQueue(e, func(changes []func()) {
				for i := 0; i < len(changes) && e.ctx.Err() == nil; i++ {
					changes[i]()
				}
			}),
		}
	}
	return nil
}

func (e *engine) runJobs(queues *groupQueues, jobs []job) {
	// A node that is out of service has nothing better to do.
	atLowPriority := func() bool { return queues.awaited.Load() == 0 && e.inService.Load() }
	pause := !jobs[len(jobs)-1].lowPriorityEnd.IsZero()
	for len(jobs) > 0 && e.ctx.Err() == nil {
		e.node.spare.Run(func() bool { return atLowPriority() && time.Now().Before(jobs[0].lowPriorityEnd) }, func() {
			for began := time.Now(); e.ctx.Err() == nil; {
				e.runJob(queues, jobs[0])
				jobs = jobs[1:]
				if len(jobs) == 0 || time.Since(began) >= yield.Slice {
					return
				}
			}
		})
	}
	if pause && atLowPriority() {
		time.Sleep(lowPriorityPause)
	}
}

func (e *engine) runJob(queues *groupQueues, j job) {
	queues.running.Lock()
	j.work()
	queues.running.Unlock()
	queues.archive.Commit()
	if queues.restoring {
		queues.restoring = false
		e.restores.Release(1)
	}
	if j.lowPriorityEnd.IsZero() {
		queues.awaited.Add(-1)
	}
	if j.done != nil {
		e.inbox.post(j.done, !j.lowPriorityEnd.IsZero())
	}
}

// executor implements replica.Executor.
type executor struct{ *engine }

func (e executor) Run(group fsm.Group, work, done func()) {
	e.groups[group].awaited.Add(1)
	e.groups[group].jobs.push(job{work: work, done: done})
}

func (e executor) RunAtLowPriority(group fsm.Group, work, done func()) {
	e.groups[group].jobs.push(job{work, done, time.Now().Add(replica.LowPriorityMax)})
}

func (e executor) Consume(group fsm.Group, pieces iter.Seq[[]byte], use func([]byte), done func()) {
	queues := e.groups[group]
	e.tasks.Go(func() {
		var hashing yield.Job
		for piece := range queues.interleave(pieces) {
			if e.ctx.Err() != nil {
				return
			}
			use(piece)
			hashing.Yield()
		}
		e.inbox.enqueue(done)
	})
}

// interleave makes the group's jobs wait while a piece is made, but not while it is used.
func (l *groupQueues) interleave(pieces iter.Seq[[]byte]) iter.Seq[[]byte] {
	return func(use func([]byte) bool) {
		l.running.Lock()
		defer l.running.Unlock()
		pieces(func(piece []byte) bool {
			l.running.Unlock()
			defer l.running.Lock()
			return use(piece)
		})
	}
}

func (e executor) RunAside(work, done func()) {
	e.tasks.Go(func() {
		work()
		e.inbox.enqueue(done)
	})
}

func (executor) Deliver(callbacks func()) { go callbacks() }
