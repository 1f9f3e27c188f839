package v2_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// Two machines have asked it for a piece in vain, and all its claims rest on free downloads by accounts like itself.
func TestKnownBugARingWithoutDataIsNotSuspected(t *testing.T) {
	m := newMember(t)
	for _, host := range []model.HostID{1, 2} {
		m.claim(evidence.Finding{Trials: []evidence.Trial{{Kind: model.AuditPossession, Member: 1, Host: host, Shown: true}}})
	}
	m.repeat(50, evidence.Finding{Claimed: giB, Explained: giB, Hold: evidence.HoldUnproved})
	m.wantAwarded(0)
	knownbug.ExpectUnsized(t, m.Standing == judge.Suspect, "it is %s", m.Standing)
}
