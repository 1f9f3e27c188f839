package ledger

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

func TestKnownBugAThiefConvictsAnOwnerWhoNeverAnnounced(t *testing.T) {
	f := start(t)
	f.announceFrom(thiefEndpoint)
	knownbug.Expect(t, f.tripleTrials(1).Standing != judge.Convicted, "the thief's endpoint is the only one that the passkey has had")
}
