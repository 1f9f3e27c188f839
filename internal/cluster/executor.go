package cluster

import (
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/knob"
	"github.com/lanternhold/lanternhold/internal/yield"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/archive"
	"github.com/lanternhold/lanternhold/internal/core/machine"
)

type job struct {
	work, done func()
	at         time.Time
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
	job       yield.Job
	restoring bool // the running job holds one of engine.restores
}

func (e *engine) startGroups() error {
	line := yield.Node
	e.groups = map[machine.Group]*groupLanes{}
	for _, group := range e.node.config.Layout.Groups() {
		history, err := e.store.Archive.Group(group)
		if err != nil {
			return err
		}
		e.groups[group] = &groupLanes{
			archive: history,
			jobs: startLane(e, func(jobs []job) {
				lanes := e.groups[group]
				follows := func() bool { return !roster.KeptEverywhere(group) && !lanes.leads.Load() && e.ready.Load() }
				patience := time.Duration(knob.Get("patience", 400)) * time.Millisecond
				for len(jobs) > 0 && e.ctx.Err() == nil {
					line.Run(&lanes.job, func() bool { return follows() && time.Since(jobs[0].at) < patience }, func() {
						for end := time.Now().Add(400 * time.Microsecond); len(jobs) > 0 && time.Now().Before(end) && e.ctx.Err() == nil; jobs = jobs[1:] {
							lanes.running.Lock()
							jobs[0].work()
							lanes.running.Unlock()
							history.Settle()
							if lanes.restoring {
								lanes.restoring = false
								e.restores.Release(1)
							}
							if jobs[0].done != nil {
								e.inbox.post(jobs[0].done)
							}
						}
					})
				}
				if lazy := knob.Get("lazy", 0); lazy > 0 && follows() {
					time.Sleep(time.Duration(lazy) * time.Millisecond)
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
	e.groups[group].jobs.push(job{work, done, time.Now()})
}

func (e executor) RunAside(work, done func()) {
	e.tasks.Go(func() {
		work()
		e.inbox.post(done)
	})
}

func (executor) Deliver(callbacks func()) { go callbacks() }
