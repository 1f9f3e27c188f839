package main

import (
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestZonesAndFiveReplicasAreRefusedAtLevel3(t *testing.T) {
	site := apitest.StartUnder(t, func(windowMs, intervalMs int64) model.Policy {
		policy := model.DefaultPolicy(windowMs, intervalMs)
		policy.Level = model.Level3
		return policy
	})
	for _, command := range []string{"cluster add 4 other:7003 --zone A", "cluster replicas 5"} {
		if got := runAgainst(t, site, command); !strings.Contains(got, "needs feature level 4") {
			t.Errorf("%s: got %s", command, got)
		}
	}
}
