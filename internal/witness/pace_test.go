package witness_test

import (
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/load/swarm"
	"github.com/lanternhold/lanternhold/internal/witness/wire"
)

// At the first interval its first report would take over a minute, which is longer than the test waits.
func TestASessionFollowsAShorterInterval(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.intervalMs = 200_000
	c.offer.Witnesses = []model.Endpoint{{Name: "w01"}} // the first poll must bring the task
	task := c.assign(model.AuditWatch, &swarm.Content{Seed: 57, Size: mebibyte}, mebibyte, time.Hour)
	start(t, c.config())
	c.awaitSession(task, "a join", func(s seen) bool { return s.joins > 0 })
	c.with(func() { c.intervalMs = 1000 })
	c.awaitSession(task, "a report", func(s seen) bool { return s.ToMs > 0 })
}

// At the cap the first and the last task would take nine minutes, which is longer than the test waits.
func TestTheClustersCapPacesOnlyTheTasksThatBeginUnderIt(t *testing.T) {
	t.Parallel()
	const budget = 4000
	c, content := newCluster(t), &swarm.Content{Seed: 58, Size: 4 * mebibyte}
	start(t, c.config())
	wantWhole := func(task model.Task) {
		if got := c.finished(task).peers[task.Dial[0]].Received; got != task.TakeBytes {
			t.Errorf("task %d took %d bytes of %d", task.ID, got, task.TakeBytes)
		}
	}
	early := c.assign(model.AuditServing, content, 2*mebibyte, time.Minute, seed(t, content, content, capped(1_000_000)).addr)
	c.awaitSession(early, "a join", func(s seen) bool { return s.joins > 0 })
	began := time.Now()
	c.with(func() { c.bytesPerSec = budget })
	paced := c.assign(model.AuditServing, content, 2*mebibyte, 4*time.Second, seed(t, content, content).addr)
	received := c.finished(paced).peers[paced.Dial[0]].Received
	if allowed := wire.BlockBytes + budget*time.Since(began).Seconds(); float64(received) > allowed {
		t.Errorf("received %d bytes where the cap allows %.0f", received, allowed)
	}
	wantWhole(early)
	c.with(func() { c.bytesPerSec = 0 })
	wantWhole(c.assign(model.AuditServing, content, 2*mebibyte, time.Minute, seed(t, content, content).addr))
}
