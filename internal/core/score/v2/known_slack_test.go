package v2_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// The faker's period keeps the download, although it pays none of it out.
func TestKnownBugAnUnpaidFakerKeepsALateSeedersBacking(t *testing.T) {
	s := newSite(t)
	s.lateSeeder(0, 1).upload(cheat, 0, 20*gB)
	s.play()
	var credited int64
	for member, r := range s.results {
		if member != cheat {
			credited += r.Credited
		}
	}
	knownbug.Expect(t, credited == gB, "the seeder has %d bytes of its copy", credited)
}
