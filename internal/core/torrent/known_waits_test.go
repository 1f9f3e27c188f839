package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// Numbers 3 and 4, a stop and a start, are lost.
func TestKnownBugBytesThatWaitAtTheSwitchToLevel5NeedAFurtherAnnounce(t *testing.T) {
	sent := numbered(said{0, 1, start, 0, 0, 0}, said{10, 1, periodic, 100, 0, 0}, said{20, 1, stop, 100, 0, 0},
		said{30, 1, start, 0, 0, 0}, said{40, 1, periodic, 30, 0, 0}, said{9000, 1, stop, 30, 0, 0})
	r := newRigAt(t, model.Level4, usualIntervalMs)
	got := r.play([]request{sent[0], sent[1], sent[4]}, -1)
	r.policy.Raise(model.Level5)
	r.raiseToLevel4() // it sends the policy
	got = got.plus(r.playToTheEnd(nil, -1))
	if inTheEnd := got.plus(r.play(sent[5:], -1)); inTheEnd.uploaded != 130 {
		t.Errorf("%d of 130 count after a further announce", inTheEnd.uploaded)
	}
	knownbug.Expect(t, got.uploaded, knownbug.Bound[int64]{Right: 130, Worst: 100}, "%d of 130 count without one", got.uploaded)
}
