package v2_test

import (
	"fmt"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Nobody has a record. The inflater sends one copy of seventeen and claims twelve, and four seeders send the rest.
// The first window ends at minute 30.
func TestAnInflaterGainsNothingByAnnouncingFirst(t *testing.T) {
	for _, seedersAt := range []int64{29, 31, 35, 55} {
		t.Run(fmt.Sprint(seedersAt), func(t *testing.T) {
			const seeders, leechers, fake = 4, 17, 11 * gB
			s := newSite(t)
			sw := s.swarm(gB, false)
			for i := range model.MemberID(leechers) {
				sw.start(100+i, 6*minute, gB).announce(20*minute, model.EventCompleted, 0, gB, 0)
			}
			sw.start(cheat, minute, 0).announce(28*minute, model.EventNone, gB+fake, 0, 0)
			for i := range model.MemberID(seeders) {
				sw.start(200+i, 5*minute, 0).announce(seedersAt*minute, model.EventNone, (leechers-1)*gB/seeders, 0, 0)
			}
			s.play()
			s.wantCredit(cheat, 0, 100.0*2/12)
			for i := range model.MemberID(seeders) {
				s.wantCredit(200+i, 95, 100)
			}
		})
	}
}
