package witness_test

import (
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/load/swarm"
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
