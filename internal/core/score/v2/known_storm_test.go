package v2

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// Where witnesses have reached few members, nothing tells a faker that announces a whole copy from an honest seeder.
func TestKnownBugFakeSeedersHoldHonestUploadInASmallStormWithFewAudits(t *testing.T) {
	honest, _ := smallStorm{fakersLeft: 0}.play(t, closedAgeMax+2)
	knownbug.Expect(t, honest >= 0.999, "%.1f%% of the honest bytes are backed in the end", 100*honest)
}
