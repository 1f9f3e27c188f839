package v2_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// libtorrent takes pad files from left and never downloads them. A window's inputs do not say that they are padding.
func TestKnownBugATorrentsPaddingExcusesAnInflater(t *testing.T) {
	const files, invented = 800 * mB, 400 * mB
	standingWith := func(t *testing.T, padding int64) judge.Standing {
		s := newSite(t)
		for i := range int64(20) {
			sw := s.swarm(files+padding, false)
			sw.upload(seeder, i*hour, files+invented)
			sw.download(model.MemberID(100+i), i*hour, files)
		}
		s.play()
		s.wantCredit(seeder, 66, 75) // two thirds are true, and the allowance pays some of what is excused
		return s.results[seeder].Standing
	}
	t.Run("unpadded", func(t *testing.T) {
		if got := standingWith(t, 0); got != judge.Suspect {
			t.Errorf("the inflater is %v", got)
		}
	})
	t.Run("padded", func(t *testing.T) {
		got := standingWith(t, invented)
		knownbug.Expect(t, got, knownbug.Bound[judge.Standing]{Right: judge.Suspect, Worst: judge.Good}, "the inflater is %v", got)
	})
}
