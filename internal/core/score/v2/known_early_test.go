package v2_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// Nobody has a record. The inflater sends one copy of seventeen and claims twelve, and four seeders send the rest.
func TestKnownBugAnInflaterThatAnnouncesFirstIsPaid(t *testing.T) {
	const seeders, leechers, fake = 4, 17, 11 * gB
	s := newSite(t)
	sw := s.swarm(gB, false)
	for i := range model.MemberID(leechers) {
		sw.start(100+i, 6*minute, gB).announce(20*minute, model.EventCompleted, 0, gB, 0)
	}
	sw.start(cheat, minute, 0).announce(28*minute, model.EventNone, gB+fake, 0, 0)
	for i := range model.MemberID(seeders) {
		sw.start(200+i, 5*minute, 0).announce(35*minute, model.EventNone, (leechers-1)*gB/seeders, 0, 0)
	}
	s.play()
	paid := s.results[cheat].Credited - gB
	knownbug.Expect(t, paid <= gB, "%d MiB of its fake bytes are paid, and each seeder has %d of 4,096", paid/mB, s.results[200].Credited/mB)
}
