package v2_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// The ordinary downloaders each take one copy of a small torrent, and leave room for three more.
func TestKnownBugOrdinaryDownloadersLiftTheLimitOnFreeCopies(t *testing.T) {
	const ordinary, accomplices = 600, 80
	m := newMember(t)
	send := func(to model.MemberID, bytes int64) {
		f := backed(bytes)
		f.Free = []evidence.Part{{Member: to, Bytes: bytes, CopyPPM: 1e6}}
		m.claim(f)
	}
	for n := range model.MemberID(ordinary) {
		send(1000+n, giB/1024)
	}
	m.wantAwarded(m.Claimed)
	for n := range model.MemberID(12 * accomplices) {
		send(100+n%accomplices, giB)
	}
	copies := float64(m.Credited) / giB / accomplices
	knownbug.Expect(t, copies <= 5, "each accomplice backs %.1f copies", copies)
}
