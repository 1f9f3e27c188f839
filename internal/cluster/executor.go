package cluster

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/archive"
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/machine"
	"github.com/lanternhold/lanternhold/internal/yield"
)

// Nobody waits for a follower's machine, so it gives way to the rest of the node.
const (
	// followerPause gathers its entries, since waking for each costs more than a few announces.
	followerPause = 20 * time.Millisecond
	// followerPatience is how long a job waits for a spare processor. It outlasts a
	// collection, and ends before the replica would count as lagging.
	followerPatience = 400 * time.Millisecond
)

type job struct {
	work, done func()
	queuedAt   time.Time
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
	restoring bool // the running job holds one of engine.restores
}

func (e *engine) startGroups() error {
	e.groups = map[machine.Group]*groupLanes{}
	followers := yield.NewLine()
	for _, group := range e.node.config.Layout.Groups() {
		history, err := e.store.Archive.Group(group)
		if err != nil {
			return err
		}
		e.groups[group] = &groupLanes{
			archive: history,
			jobs:    startLane(e, func(jobs []job) { e.runJobs(group, jobs, followers) }),
			files: startLane(e, func(changes []func()) {
				for i := 0; i < len(changes) && e.ctx.Err() == nil; i++ {
					changes[i]()
				}
			}),
		}
	}
	return nil
}

func (e *engine) runJobs(group machine.Group, jobs []job, followers *yield.Line) {
	lanes := e.groups[group]
	// Every node reads its own roster and directory, and one that is not ready has nothing better to do.
	follows := func() bool { return !roster.KeptEverywhere(group) && !lanes.leads.Load() && e.ready.Load() }
	for len(jobs) > 0 && e.ctx.Err() == nil {
		followers.Run(func() bool { return follows() && time.Since(jobs[0].queuedAt) < followerPatience }, func() {
			for began := time.Now(); e.ctx.Err() == nil; {
				e.runJob(lanes, jobs[0])
				if jobs = jobs[1:]; len(jobs) == 0 || time.Since(began) >= yield.Slice {
					return
				}
			}
		})
	}
	if follows() {
		time.Sleep(followerPause)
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
	if j.done != nil {
		e.inbox.post(j.done)
	}
}

// executor implements replica.Executor.
type executor struct{ *engine }

func (e executor) Run(group machine.Group, work, done func()) {
	e.groups[group].jobs.push(job{work, done, time.Now()})
}

func (e executor) RunAside(work, done func()) {
	e.tasks.Go(func() {
		work()
		e.inbox.post(done)
	})
}

func (executor) Deliver(callbacks func()) { go callbacks() }
