package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Level 4 has paid 265 bytes of the first run, and keeps nothing by which to know its stopped.
func TestALowerStoppedOfARunThatLevel4HasPaidCountsNoByteAgain(t *testing.T) {
	requests := after(requestsOf("-lt0D80-", said{0, 1, start, 0, 0, 0}, said{6, 1, periodic, 265, 0, 0}, said{12, 1, start, 0, 0, 0},
		said{18, 1, periodic, 100, 0, 0}, said{24, 1, periodic, 452, 0, 0}, said{26, 1, stop, 328, 0, 0}), sentAt(5, 10))
	r := newRigAt(t, model.Level4, 6000)
	got := r.play(requests[:5], -1).uploaded
	r.policy.Raise(model.Level6)
	r.raiseToLevel4() // it sends the policy
	expectNumber(t, "uploaded", got+r.playToTheEnd(requests[5:], -1).uploaded, 328+452)
}
