package v2_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/judge"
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

// Two machines have asked it for a piece in vain, and all its claims rest on free downloads by accounts like itself.
func TestKnownBugARingWithoutDataIsNotSuspected(t *testing.T) {
	m := newMember(t)
	for _, host := range []model.HostID{1, 2} {
		m.claim(evidence.Finding{Trials: []evidence.Trial{{Kind: model.AuditPossession, Member: 1, Host: host, Shown: true}}})
	}
	m.repeat(50, evidence.Finding{Claimed: giB, Explained: giB, Hold: evidence.HoldUnproved})
	m.wantAwarded(0)
	knownbug.Expect(t, m.Standing == judge.Suspect, "it is %s", m.Standing)
}
