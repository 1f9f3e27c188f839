package faultsim

import (
	"fmt"
	"iter"
	"runtime/debug"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// clientTimeout is how long a client waits for a node that is paused or dead.
const clientTimeout = 6 * time.Second

var errNoAnswer = fmt.Errorf("%w: the node did not answer", fsm.ErrUnavailable)

// task is blocking code that runs as a coroutine of the event loop, so clients
// and the pipeline's steps are written plainly and still run in a fixed order.
type task struct {
	*world
	resume func() (struct{}, bool)
	stop   func()
	yield  func(struct{}) bool
}

// stopped unwinds a task that is still waiting when the run ends.
type stopped struct{}

func (w *world) spawn(body func(*task)) {
	t := &task{world: w}
	t.resume, t.stop = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			if cause := recover(); cause != nil && cause != (stopped{}) {
				panic(fmt.Sprintf("%v\n%s", cause, debug.Stack())) // The event loop's stack would not show where.
			}
		}()
		t.yield = yield
		body(t)
	})
	w.tasks = append(w.tasks, t)
	w.after(0, t.wake)
}

func (w *world) stopTasks() {
	for _, t := range w.tasks {
		t.stop()
	}
}

func (t *task) wake() { t.resume() }

func (t *task) block() {
	if !t.yield(struct{}{}) {
		panic(stopped{})
	}
}

func (t *task) sleep(d time.Duration) {
	t.after(d, t.wake)
	t.block()
}

// await reports whether a condition came true in time.
func (t *task) await(limit time.Duration, condition func() bool) bool {
	for deadline := t.now + limit; !condition(); t.sleep(100 * time.Millisecond) {
		if t.now >= deadline {
			return false
		}
	}
	return true
}

// caller is a task's fsm.Caller through one process. That is nil for a node that is down.
type caller struct {
	task    *task
	process *process
}

func (t *task) via(n *node) caller { return caller{t, n.process} }

// anywhere calls through a node drawn at random, as behind a load balancer.
func (t *task) anywhere() caller { return t.via(pick(t.world, t.members())) }

func (c caller) Propose(group fsm.Group, command []byte) ([]byte, error) {
	if c.task.options.Beat && c.task.chance(50) {
		return c.request(group, replica.Routine, command)
	}
	return c.request(group, replica.Command, command)
}

func (c caller) Query(group fsm.Group, query []byte) ([]byte, error) {
	return c.request(group, replica.Query, query)
}

func (c caller) request(group fsm.Group, kind replica.Kind, body []byte) (reply []byte, err error) {
	t, p := c.task, c.process
	if p == nil || p.dead {
		t.sleep(20 * time.Millisecond)
		return nil, errNoAnswer
	}
	answered := false
	answer := func(got []byte, failure error) {
		if !answered {
			answered, reply, err = true, got, failure
			t.after(0, t.wake)
		}
	}
	call := t.checks.refusal.begin(p, answer)
	p.enqueue(func() { p.host.Submit(group, kind, body, call.end) })
	t.after(clientTimeout, call.expire)
	t.block()
	return reply, err
}
