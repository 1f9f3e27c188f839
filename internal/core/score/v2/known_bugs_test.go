package v2_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// The judge remembers 32 downloaders for each uploader.
func TestKnownBugManyAccomplicesInTurnLiftTheLimitOnFreeCopies(t *testing.T) {
	const accomplices, rounds = 80, 8
	s := newSite(t)
	for i := range int64(accomplices * rounds) {
		sw := s.swarm(gB, true)
		sw.upload(cheat, i*hour/4, gB)
		sw.download(model.MemberID(100+i%accomplices), i*hour/4, gB)
	}
	s.play()
	copies := float64(s.results[cheat].Credited) / gB / accomplices
	knownbug.Expect(t, copies <= 4.5, "each accomplice's free downloads backed %.1f copies", copies)
}

// Anyone can download from a seeder without announcing, and the score takes that for a false claim.
func TestKnownBugUnseenLeechersBreakTheConfidence(t *testing.T) {
	const swarms = 20
	s := newSite(t)
	for i := range int64(swarms) {
		s.swarm(gB, false).upload(seeder, i*hour, gB)
	}
	s.play()
	var past int
	for _, v := range s.verdicts[seeder] {
		if v.ClaimScore.Confidence() > 0.9 {
			past++
		}
	}
	knownbug.Expect(t, past <= swarms/10, "%d of %d honest claims pass a confidence of 0.9", past, swarms)
}
