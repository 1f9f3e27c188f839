package v2_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// The books are exact without its claim. It sends what a small honest seeder sends beside duplicate blocks.
// However much it claims, it must get little more than the slack.
func TestKnownBugAFakerThatNoWitnessCanAskKeepsTheSlack(t *testing.T) {
	const swarms = 4
	s := newSite(t)
	for i := range model.MemberID(swarms) {
		sw := s.swarm(gB, false)
		sw.assign(1, 0, 0, mB).report(true)
		sw.upload(10+i, 0, gB)
		sw.download(20+i, 0, gB)
		sw.upload(30+i, 0, 8*mB<<(2*i))
	}
	s.play()
	var most int64
	for i := range model.MemberID(swarms) {
		most = max(most, s.results[30+i].Credited)
	}
	knownbug.Expect(t, most, knownbug.Bound[int64]{Right: 0, Worst: 24 * mB}, "one is paid %d MiB", most/mB)
}
