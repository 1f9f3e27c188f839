package v2_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// A leecher reports 400 MiB, and the rest 15 hours later. That report's span begins at the leecher's last
// announce, so it backs none of the earlier claims.
func TestKnownBugALateDownloadReleasesNothingOfItsUploaders(t *testing.T) {
	const other, early = 4, 400 * mB
	for name, uploaders := range map[string][]model.MemberID{"two uploaders": {seeder, other}, "one uploader": {seeder}} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			sw := s.swarm(gB, false)
			for _, member := range uploaders {
				sw.upload(member, 0, gB/int64(len(uploaders)))
			}
			c := sw.start(leecher, minute, gB)
			for i := range int64(30) {
				c.announce((20+30*i)*minute, model.EventNone, 0, early, gB-early)
			}
			c.announce(15*hour+20*minute, model.EventCompleted, 0, gB, 0)
			s.play()
			var credited int64
			for _, member := range uploaders {
				credited += s.results[member].Credited
				s.wantStanding(member, judge.Good)
			}
			knownbug.Expect(t, credited, knownbug.Bound[int64]{Right: gB, Worst: early}, "%d MiB of a reported download of 1,024 are credited", credited/mB)
		})
	}
}
