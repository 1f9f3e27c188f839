package replica

import (
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/health"
)

// beBusy offers announces for some seconds, in which each node reports that share of its cores.
func (c *testCluster) beBusy(t *testing.T, percents ...int) {
	t.Helper()
	c.beBusyWithTLS(t, 0, percents...)
}

// beBusyWithTLS has the TLS process take tlsPercent of that time.
func (c *testCluster) beBusyWithTLS(t *testing.T, tlsPercent int, percents ...int) {
	t.Helper()
	const span = 4 * tickInterval
	for range 10 {
		c.offer(t, c.nodes, span)
		for i, n := range c.nodes {
			ran := 4 * span * time.Duration(percents[i]) / 100
			n.SetCPUTime(health.CPUTime{Cores: 4, Ran: ran, RanInTLS: ran * time.Duration(tlsPercent) / 100})
		}
	}
	c.offer(t, c.nodes, 2*span)
}

func TestTheBusiestNodeSetsThePeriod(t *testing.T) {
	c := newBusyCluster(t)
	for _, want := range []struct {
		percents []int
		period   time.Duration
	}{
		{[]int{5, 5, 5}, shortestPeriod},
		{[]int{5, 50, 5}, periodMax / 2},
		{[]int{100, 5, 5}, periodMax},
		{[]int{25, 25, 25}, periodMax / 4},
	} {
		c.beBusy(t, want.percents...)
		for _, n := range c.nodes {
			n.syncs = 0
		}
		const beats = 20
		if longest := c.offer(t, c.nodes, beats*want.period); longest > want.period+beatTestStep {
			t.Errorf("at %v%% an announce took %v", want.percents, longest)
		}
		for i, n := range c.nodes {
			if (n.beat.period-want.period).Abs() > beatTestStep || n.syncs > beats+1 {
				t.Errorf("at %v%% node %d has a period of %v, and synced %d times in %d", want.percents, i+1, n.beat.period, n.syncs, beats)
			}
		}
	}
}

func TestHandshakesDoNotLengthenThePeriodButDisksStillDo(t *testing.T) {
	c := newBusyCluster(t)
	for _, want := range []struct {
		tlsPercent, percent int
		period              time.Duration
	}{
		{75, 100, tlsPeriodMax},
		{75, 25, periodMax / 4},
		{25, 100, periodMax},
		{75, 100, tlsPeriodMax},
	} {
		c.beBusyWithTLS(t, want.tlsPercent, want.percent, want.percent, want.percent)
		for i, n := range c.nodes {
			if (n.beat.period - want.period).Abs() > beatTestStep {
				t.Errorf("at %d%%, of which %d%% is TLS, node %d has a period of %v", want.percent, want.tlsPercent, i+1, n.beat.period)
			}
		}
	}
	c.slowDown(t, c.nodes, c.nodes[:2], 100*time.Millisecond)
	if period := c.nodes[2].beat.period; period != periodMax {
		t.Errorf("beside TLS and two slow disks the period is %v", period)
	}
}

// slowDown offers announces through the nodes while the disks of some take syncTime for all the writes that have queued.
func (c *testCluster) slowDown(t *testing.T, through, slow []*testNode, syncTime time.Duration) {
	t.Helper()
	syncing := make([][]func(), len(slow))
	for end := c.now + 2*time.Second; c.now < end; {
		for i, n := range slow {
			n.inputs, syncing[i], n.unsynced = append(n.inputs, syncing[i]...), n.unsynced, []func(){}
		}
		c.offer(t, through, syncTime)
	}
	for i, n := range slow {
		n.unsynced = append(syncing[i], n.unsynced...)
	}
}

func TestOnlyADiskThatAMajorityNeedsLengthensThePeriod(t *testing.T) {
	const syncTime = 100 * time.Millisecond
	c := newBusyCluster(t)
	c.beBusy(t, 5, 5, 5)
	c.slowDown(t, c.nodes, c.nodes[:1], syncTime)
	if n := c.nodes[1]; n.SyncTime() > shortestPeriod || n.beat.period != shortestPeriod {
		t.Errorf("beside one slow disk syncs take %v, and the period is %v", n.SyncTime(), n.beat.period)
	}
	c.slowDown(t, c.nodes, c.nodes[:2], syncTime)
	if n := c.nodes[2]; n.SyncTime() < syncTime/2 || n.SyncTime() > 2*syncTime || n.beat.period != periodMax {
		t.Errorf("beside two slow disks syncs take %v, and the period is %v", n.SyncTime(), n.beat.period)
	}
}
