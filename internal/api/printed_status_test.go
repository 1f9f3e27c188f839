package api_test

import (
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/plain"
	"github.com/lanternhold/lanternhold/internal/cluster/health"
	"github.com/lanternhold/lanternhold/internal/cluster/overview"
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
)

func TestThePrintedStatusNamesEachFault(t *testing.T) {
	s := start(t)
	refuse := func(why overview.Refused) func(*overview.Status) {
		return func(s *overview.Status) { s.Nodes[1].Reachable, s.Nodes[1].Refused = false, &why }
	}
	expire := func(s *overview.Status) { s.Nodes[1].ExpiredCertificates = []string{"announce"} }
	for want, edit := range map[string]func(*overview.Status){
		"announces are acknowledged,":                func(*overview.Status) {},
		"announces are NOT acknowledged on 1 of":     func(s *overview.Status) { s.ShardsDown = 1 },
		"are NOT acknowledged where the certificate": expire,
		"expired certificate on its announce port":   expire,
		"its link with node 3 is down":               func(s *overview.Status) { s.Nodes[1].LinksDown = []roster.NodeID{3} },
		"a disk that has stopped answering":          func(s *overview.Status) { s.Nodes[1].DiskStalled = true },
		"next to no disk space left":                 func(s *overview.Status) { s.Nodes[1].DiskFreeBytes = 0 },
		"off node 1's":                               func(s *overview.Status) { s.Nodes[1].BadClock, s.Nodes[2].Reachable = true, false },
		"holds the upgrade":                          func(s *overview.Status) { s.Nodes[1].HoldsUpgrade, s.Nodes[1].Sickness = true, new(health.Sickness) },
		"runs an earlier release":                    func(s *overview.Status) { s.Nodes[0].Level, s.Nodes[1].SlowDisk, s.Nodes[2].SlowDisk = 1, true, true },
		"different shard counts":                     refuse(overview.Refused{OtherSettings: true}),
		"runs with an empty disk":                    refuse(overview.Refused{Waiting: true}),
		"lanternhold cluster add 2 'new:7003'":       refuse(overview.Refused{Elsewhere: "new:7003"}),
	} {
		s.EditStatus.Store(&edit)
		var text strings.Builder
		if err := plain.WriteStatus(&text, new(call(s, api.GetCluster, api.None{}))); err != nil || !strings.Contains(text.String(), want) {
			t.Errorf("the status lacks %q (error: %v):\n%s", want, err, &text)
		}
	}
}

func TestThePrintedStatusSaysThatALoadRefusesAnnounces(t *testing.T) {
	s := start(t)
	s.want("PATCH /v1/settings", `{"moving_in":true,"loading":true,"earlier_totals_applied":true}`, 200, "")
	var text strings.Builder
	err := plain.WriteStatus(&text, new(call(s, api.GetCluster, api.None{})))
	if err != nil || !strings.Contains(text.String(), "announces are NOT acknowledged") || !strings.Contains(text.String(), "The setting loading is on") {
		t.Errorf("the status is (error: %v):\n%s", err, &text)
	}
}
