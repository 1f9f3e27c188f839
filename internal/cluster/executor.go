package cluster

import (
	"sync"
	"sync/atomic"

	"github.com/lanternhold/lanternhold/internal/cluster/archive"
	"github.com/lanternhold/lanternhold/internal/core/machine"
)

type job struct{ work, done func() }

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
	for _, group := range e.node.config.Layout.Groups() {
		history, err := e.store.Archive.Group(group)
		if err != nil {
			return err
		}
		e.groups[group] = &groupLanes{
			archive: history,
			jobs: startLane(e, func(jobs []job) {
				for i := 0; i < len(jobs) && e.ctx.Err() == nil; i++ {
					lanes := e.groups[group]
					lanes.running.Lock()
					jobs[i].work()
					lanes.running.Unlock()
					history.Settle()
					if lanes.restoring {
						lanes.restoring = false
						e.restores.Release(1)
					}
					if jobs[i].done != nil {
						e.inbox.post(jobs[i].done)
					}
				}
			}),
			files: startLane(e, func(changes []func()) {
				for i := 0; i < len(changes) && e.ctx.Err() == nil; i++ {
					changes[i]()
				}
			}),
		}
	}
	return nil
}

// executor implements replica.Executor.
type executor struct{ *engine }

func (e executor) Run(group machine.Group, work, done func()) {
	e.groups[group].jobs.push(job{work, done})
}

func (e executor) RunAside(work, done func()) {
	e.tasks.Go(func() {
		work()
		e.inbox.post(done)
	})
}

func (executor) Deliver(callbacks func()) { go callbacks() }
