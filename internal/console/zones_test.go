package console_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/cluster/overview"
)

func TestTheClusterPageSaysWhetherAZoneCanBeLostAndWhyNot(t *testing.T) {
	b, site := startSignedIn(t, 1)
	for zones, want := range map[[3]string]string{
		{}:                          "No zones",
		{"north", "south", "west"}:  `A zone can be lost</dt><dd class="yes">`,
		{"north", "north", "south"}: "Zone north still holds a majority",
	} {
		site.EditStatus.Store(new(func(s *overview.Status) {
			for i, zone := range zones {
				s.Nodes[i].Zone = zone
			}
		}))
		b.want(b.open("/console/cluster", nil), 200, want)
	}
}
