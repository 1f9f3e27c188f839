package health

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
)

// quietCluster is one whose links all hold, as node 1 sees it.
type quietCluster struct {
	now  time.Duration
	plan roster.Plan
}

func (c *quietCluster) Time() (now, awake time.Duration)              { return c.now, c.now }
func (c *quietCluster) Plan() *roster.Plan                            { return &c.plan }
func (c *quietCluster) Contact(roster.NodeID) Contact                 { return Contact{HeardAt: c.now, Heard: true} }
func (*quietCluster) Reachable(roster.NodeID) bool                    { return true }
func (*quietCluster) Segments(roster.NodeID) (sent, resent uint64)    { return 0, 0 }
func (*quietCluster) Report(roster.NodeID) *Report                    { return new(Report) }
func (*quietCluster) Load(roster.NodeID) Load                         { return Load{} }
func (*quietCluster) FoundSick(roster.NodeID, Symptom, time.Duration) {}

// run gives nodes 2 and on these round trips for 10 s, and returns those that were ever found slow.
func (c *quietCluster) run(h *Monitor, tripsMs []int) (slow []roster.NodeID) {
	for range 10 * time.Second / Tick {
		c.now += Tick
		for i, tripMs := range tripsMs {
			h.NoteEcho(roster.NodeID(i+2), c.now-time.Duration(tripMs)*time.Millisecond)
		}
		h.Tick()
		for id, f := range h.Report().Findings {
			if f.Symptom != "" {
				slow = append(slow, id)
			}
		}
	}
	slices.Sort(slow)
	return slices.Compact(slow)
}

func TestDelayIsJudgedForEachPairOfZones(t *testing.T) {
	for name, test := range map[string]struct {
		zones             string // one letter for each node
		beforeMs, afterMs []int
		slow              []roster.NodeID
	}{
		"a zone on another continent":       {"aabbcc", []int{1, 2, 2, 180, 180}, []int{1, 2, 2, 180, 180}, nil},
		"a lone node there":                 {"abc", []int{2, 180}, []int{2, 180}, nil},
		"a far node of a near zone":         {"aabbcc", []int{1, 2, 180, 2, 2}, []int{1, 2, 180, 2, 2}, []roster.NodeID{4}},
		"a slow node of a far zone":         {"aabbcc", []int{1, 2, 2, 180, 180}, []int{1, 2, 2, 180, 380}, []roster.NodeID{6}},
		"a lone node there that slows":      {"abc", []int{2, 180}, []int{2, 380}, []roster.NodeID{3}},
		"a neighbour as slow as a far zone": {"aabbcc", []int{1, 80, 80, 80, 80}, []int{80, 80, 80, 80, 80}, []roster.NodeID{2}},
		"a whole zone that slows":           {"aabbcc", []int{1, 30, 30, 30, 30}, []int{1, 30, 30, 230, 230}, []roster.NodeID{5, 6}},
		"this node's zone slows":            {"aabbcc", []int{1, 30, 30, 30, 30}, []int{1, 230, 230, 230, 230}, nil},
	} {
		c := &quietCluster{now: time.Second}
		for i, zone := range test.zones {
			c.plan.Nodes = append(c.plan.Nodes, roster.Node{ID: roster.NodeID(i + 1), Zone: string(zone)})
		}
		h := NewMonitor(1, c)
		c.run(h, test.beforeMs)
		if slow := c.run(h, test.afterMs); !slices.Equal(slow, test.slow) {
			t.Errorf("%s: %v are found slow, want %v", name, slow, test.slow)
		}
	}
}
