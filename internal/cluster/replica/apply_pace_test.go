package replica

import (
	"testing"
	"time"
)

// slowMachine offers a leader an announce in each step, and lets its Machine take so many steps over each.
type slowMachine struct {
	*testCluster
	leader  *testNode
	offered outcomes
	steps   int
}

const paceStep = 10 * time.Millisecond

func newSlowMachine(t *testing.T) *slowMachine {
	m := &slowMachine{testCluster: newTestCluster(t, 1)}
	m.leader, _ = m.roles()
	m.leader.stuck = []func(){}
	return m
}

func (m *slowMachine) offer(length time.Duration, stepsEach int) {
	for range length / paceStep {
		m.leader.Submit(shard, Bulk, make([]byte, 100), m.offered.done)
		m.step(stepsEach)
	}
}

// step applies all that waits if stepsEach is zero.
func (m *slowMachine) step(stepsEach int) {
	n, due := m.leader, len(m.leader.stuck)
	if m.steps++; stepsEach > 0 {
		due = min(due, 2) // a piece of work and its end
	}
	if stepsEach == 0 || m.steps%stepsEach == 0 {
		n.inputs, n.stuck = append(n.inputs, n.stuck[:due]...), n.stuck[due:]
	}
	m.run(paceStep, paceStep)
}

func TestALeaderLogsNoMoreThanItCanSoonApply(t *testing.T) {
	const stepsEach = 4
	m := newSlowMachine(t)
	m.offer(time.Minute, stepsEach)
	began, served := m.now, m.offered.served
	for len(m.leader.stuck) > 0 {
		m.step(stepsEach)
	}
	if took := m.now - began; took > requestTimeout {
		t.Errorf("the backlog took %v to apply", took)
	}
	if most := int(time.Minute / paceStep / stepsEach); served < most*3/4 {
		t.Errorf("%d announces were served, and the Machine could apply %d", served, most)
	}
}

func TestOneLongCommandMakesALeaderRefuseNothing(t *testing.T) {
	m := newSlowMachine(t)
	m.offer(2*time.Second, 0)
	m.offer(resendAfter*5/6, 1<<30)
	m.offer(5*time.Second, 1)
	if m.offer(time.Second, 0); len(m.offered.refused) > 0 {
		t.Errorf("the announces end with %+v", m.offered)
	}
}
