package ledger

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// standingAfterFailedTrials is that of a member whose address the site confirms, and whose passkey has had one endpoint.
func standingAfterFailedTrials(t *testing.T, from outbox.Endpoint, byTCP bool) judge.Standing {
	f := start(t)
	f.announceFrom(from)
	f.say(1, homeEndpoint.Address, true)
	f.byTCP = byTCP
	f.tripleTrials(1)
	f.claim(1, mebibyte, mebibyte)
	return call(f, GetMember, 1).Standing
}

// The owner has never announced, so the thief's port is the passkey's only one.
func TestKnownBugAThiefAtTheOwnersAddressGetsTheOwnerConvicted(t *testing.T) {
	got := standingAfterFailedTrials(t, outbox.Endpoint{Address: homeEndpoint.Address, Port: 7}, false)
	knownbug.ExpectUnsized(t, got != judge.Convicted, "the owner is %s", got)
}

// The neighbour reads each length off the TCP connection, and downloads twice as much again.
func TestKnownBugANeighbourGetsAMemberWithoutUTPReferred(t *testing.T) {
	got := standingAfterFailedTrials(t, homeEndpoint, true)
	knownbug.Expect(t, got, knownbug.Bound[judge.Standing]{Right: judge.Good, Worst: judge.Suspect}, "the honest member is %s", got)
}

func TestKnownBugACheatThatCannotBeDialledIsNeverConvicted(t *testing.T) {
	f := start(t)
	f.announceFrom(homeEndpoint)
	f.say(1, homeEndpoint.Address, true)
	f.tripleTrialsOf(1, false)
	got := f.tripleTrialsOf(2, false).Standing
	knownbug.Expect(t, got, knownbug.Bound[judge.Standing]{Right: judge.Convicted, Worst: judge.Suspect}, "under its second passkey the cheat is %s", got)
}
