package cluster

import (
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/archive"
	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/machine"
	"github.com/lanternhold/lanternhold/internal/yield"
)

// leisurePause gathers a follower's entries, since waking for each costs more than a few announces.
const leisurePause = 20 * time.Millisecond

type job struct {
	work, done func()
	leisureEnd time.Time // zero if someone waits for it
}

// groupLanes is what the engine keeps for one group.
type groupLanes struct {
	archive *archive.Group
	jobs    *lane[job]    // runs the machine
	files   *lane[func()] // saves and deletes snapshots
	// running is held through each job, and while a piece of a snapshot is made.
	running   sync.Mutex
	receiving atomic.Bool   // a transfer is coming in
	pruned    atomic.Uint64 // snapshots below this index are gone on purpose
	leads     atomic.Bool
	awaited   atomic.Int32 // how many of the jobs are not at leisure
	restoring bool         // the running job holds one of engine.restores
}

func (e *engine) startGroups() error {
	e.groups = map[machine.Group]*groupLanes{}
	for _, group := range e.node.config.Layout.Groups() {
		history, err := e.store.Archive.Group(group)
		if err != nil {
			return err
		}
		e.groups[group] = &groupLanes{
			archive: history,
			jobs:    startLane(e, func(jobs []job) { e.runJobs(e.groups[group], jobs) }),
			files: startLane(e, func(changes []func()) {
				for i := 0; i < len(changes) && e.ctx.Err() == nil; i++ {
					changes[i]()
				}
			}),
		}
	}
	return nil
}

func (e *engine) runJobs(lanes *groupLanes, jobs []job) {
	// A node that is out of service has nothing better to do.
	atLeisure := func() bool { return lanes.awaited.Load() == 0 && e.inService.Load() }
	pause := !jobs[len(jobs)-1].leisureEnd.IsZero()
	for len(jobs) > 0 && e.ctx.Err() == nil {
		e.node.spare.Run(func() bool { return atLeisure() && time.Now().Before(jobs[0].leisureEnd) }, func() {
			for began := time.Now(); e.ctx.Err() == nil; {
				e.runJob(lanes, jobs[0])
				if jobs = jobs[1:]; len(jobs) == 0 || time.Since(began) >= yield.Slice {
					return
				}
			}
		})
	}
	if pause && atLeisure() {
		time.Sleep(leisurePause)
	}
}

func (e *engine) runJob(lanes *groupLanes, j job) {
	lanes.running.Lock()
	j.work()
	lanes.running.Unlock()
	lanes.archive.Settle()
	if lanes.restoring {
		lanes.restoring = false
		e.restores.Release(1)
	}
	if j.leisureEnd.IsZero() {
		lanes.awaited.Add(-1)
	}
	if j.done != nil {
		e.inbox.post(j.done)
	}
}

// executor implements replica.Executor.
type executor struct{ *engine }

func (e executor) Run(group machine.Group, work, done func()) {
	e.groups[group].awaited.Add(1)
	e.groups[group].jobs.push(job{work: work, done: done})
}

func (e executor) RunAtLeisure(group machine.Group, work, done func()) {
	e.groups[group].jobs.push(job{work, done, time.Now().Add(replica.LeisureMax)})
}

func (e executor) Consume(group machine.Group, pieces iter.Seq[[]byte], use func([]byte), done func()) {
	lanes := e.groups[group]
	e.tasks.Go(func() {
		var hashing yield.Job
		for piece := range lanes.interleave(pieces) {
			if e.ctx.Err() != nil {
				return
			}
			use(piece)
			hashing.Yield()
		}
		e.inbox.post(done)
	})
}

// interleave makes the group's jobs wait while a piece is made, but not while it is used.
func (l *groupLanes) interleave(pieces iter.Seq[[]byte]) iter.Seq[[]byte] {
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
		e.inbox.post(done)
	})
}

func (executor) Deliver(callbacks func()) { go callbacks() }
