package faultsim

import (
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/fsm/fsmtest"
)

// Most runs do each job and each snapshot in one moment. In a world that pauses they take time, as in the server:
// all else goes on while a command stands at a Pause, and commands run between the pieces of a snapshot.

// pauseMax is the longest stop in mid-command, or between two pieces.
const pauseMax = 5 * time.Millisecond

// machineLock lets one task at a time use a group's machine, in the order in which they ask.
type machineLock struct {
	// holders has the task that holds it, and then those that wait.
	holders []*task
	// makingPieces is set if the first makes a snapshot.
	makingPieces bool
	// paused is set while the first stands at a Pause.
	paused bool
}

func (p *process) lock(t *task, group fsm.Group) *machineLock {
	if p.locks[group] == nil {
		p.locks[group] = new(machineLock)
	}
	l := p.locks[group]
	if l.holders = append(l.holders, t); len(l.holders) > 1 {
		t.block()
	}
	for p.dead { // so that it never touches the disk again
		t.block()
	}
	return l
}

func (l *machineLock) unlock() {
	if l.holders, l.makingPieces = l.holders[1:], false; len(l.holders) > 0 {
		l.holders[0].after(0, l.holders[0].wake)
	}
}

// finishPauses lets the commands of a process that has died run out, since the store cannot close under a scan. Nothing of them is committed.
func (p *process) finishPauses() {
	for _, group := range slices.Sorted(maps.Keys(p.locks)) {
		if l := p.locks[group]; l.paused {
			l.holders[0].wake()
		}
	}
}

func (p *process) pausesNow() bool { return !p.dead && p.world.chance(p.world.pausePercent) }

// Run implements replica.Executor.
func (p *process) Run(group fsm.Group, work, done func()) {
	w := p.world
	p.busyUntil[group] = max(p.busyUntil[group], w.now) + w.between(0, 100*time.Microsecond+p.applyDelay+p.sickness.busy)
	job := func() {
		if work(); !p.dead {
			p.history(group).Commit()
			p.enqueue(done)
		}
	}
	p.later(p.busyUntil[group]-w.now, func() {
		if w.pausePercent == 0 {
			job()
			return
		}
		w.spawn(func(t *task) {
			l := p.lock(t, group)
			if job(); !p.dead {
				l.unlock()
			}
		})
	})
}

// RunAtLowPriority implements replica.Executor. A slow process delays all work alike.
func (p *process) RunAtLowPriority(group fsm.Group, work, done func()) { p.Run(group, work, done) }

// Consume implements replica.Executor.
func (p *process) Consume(group fsm.Group, pieces iter.Seq[[]byte], use func([]byte), done func()) {
	p.later(p.asideDelay(), func() {
		p.gather(group, pieces, func(whole []byte) {
			use(whole)
			p.enqueue(done)
		})
	})
}

// gather passes a snapshot to use, once all its pieces are made.
func (p *process) gather(group fsm.Group, pieces iter.Seq[[]byte], use func(whole []byte)) {
	if p.world.pausePercent == 0 {
		use(fsmtest.Join(nil, pieces))
		return
	}
	p.world.spawn(func(t *task) {
		var whole []byte
		l := p.lock(t, group)
		l.makingPieces = true
		pieces(func(piece []byte) bool {
			whole = append(whole, piece...)
			p.stepAside(group)
			return true
		})
		if !p.dead { // The Host catches the panic that ends a task with the run.
			l.unlock()
			use(whole)
		}
	})
}

// stepAside now and then lets commands run in the middle of a snapshot.
func (p *process) stepAside(group fsm.Group) {
	if l := p.locks[group]; l != nil && l.makingPieces && p.pausesNow() {
		t := l.holders[0]
		t.counts["snapshots_paused"]++
		l.unlock()
		t.sleep(t.between(0, pauseMax))
		p.lock(t, group).makingPieces = true
	}
}

// Pause implements fsm.Pauser.
func (a watchedArchive) Pause() {
	if l := a.process.locks[a.group]; l != nil && len(l.holders) > 0 && a.process.pausesNow() {
		t := l.holders[0]
		t.counts["commands_paused"]++
		l.paused = true
		t.sleep(t.between(0, pauseMax))
		l.paused = false
	}
}

// StepAside implements fsm.Stepper.
func (a watchedArchive) StepAside(work func()) {
	a.process.stepAside(a.group)
	work()
}

func (p *process) asideDelay() time.Duration {
	return p.world.between(0, time.Millisecond+p.applyDelay)
}

// RunAside implements replica.Executor.
func (p *process) RunAside(work, done func()) {
	p.later(p.asideDelay(), func() {
		work()
		p.enqueue(done)
	})
}

// Deliver implements replica.Executor.
func (p *process) Deliver(callbacks func()) { p.later(0, callbacks) }
