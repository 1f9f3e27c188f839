package proof_test

import (
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/count/oracle"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// One tier stops at URL 1, resumes at URL 0 and returns. URL 2 goes on after that stopped too, but is a tier that was added at 26 bytes.
func TestATierThatResumesElsewhereIsNotTakenForOneThatWasAdded(t *testing.T) {
	const started, stopped = model.EventStarted, model.EventStopped
	h := oracle.History{Prefix: "-TR3000-", Requests: []oracle.Request{
		{AtMs: 1000, Event: started, Echoes: -1},
		{AtMs: 200_000, URL: 1, Uploaded: 20, Echoes: -1},
		{AtMs: 201_000, URL: 1, Event: stopped, Uploaded: 33, ID: 1, Echoes: 1},
		{AtMs: 271_000, URL: 2, Event: started, Uploaded: 11, ID: 1, Echoes: -1},
		{AtMs: 342_000, URL: 2, Uploaded: 11, ID: 1, Echoes: 3},
		{AtMs: 542_000, Event: started, Uploaded: 3, ID: 1, Echoes: -1},
		{AtMs: 543_000, URL: 2, Uploaded: 37, ID: 1, Echoes: 4},
		{AtMs: 544_000, URL: 1, Uploaded: 26, ID: 1, Echoes: 2},
		{AtMs: 545_000, URL: 2, Uploaded: 41, ID: 1, Echoes: 6},
	}}
	requireAtMost(t, 67, &h)
}

// The started at URL 1 is a retry in the pause, so its tier gets the next peer id without a reset. The last stopped is the other tier's.
func TestANewPeerIDAfterARetryInAPauseShowsNoReset(t *testing.T) {
	const started, stopped = model.EventStarted, model.EventStopped
	h := oracle.History{Prefix: "-TR3000-", Requests: []oracle.Request{
		{AtMs: 1000, URL: 2, Event: started, Uploaded: 2, Echoes: -1},
		{AtMs: 71_000, URL: 2, Uploaded: 2, Echoes: 0},
		{AtMs: 141_000, Event: started, Uploaded: 2, Echoes: -1},
		{AtMs: 1942_000, URL: 1, Event: stopped, Uploaded: 7, Echoes: -1},
		{AtMs: 2012_000, URL: 1, Event: started, Echoes: 3},
		{AtMs: 2153_000, URL: 1, Event: started, Uploaded: 23, ID: 1, Echoes: 4},
		{AtMs: 3953_000, URL: 2, Event: stopped, Uploaded: 38, ID: 1, Echoes: 1},
		{AtMs: 3954_000, Event: started, Uploaded: 31, ID: 1, Echoes: -1},
		{AtMs: 5825_000, URL: 1, Uploaded: 44, ID: 1, Echoes: 4},
	}}
	requireAtMost(t, 51, &h)
}

// The second stopped is a retry, and the started between them is that of a tier which was added.
func TestASecondURLEndsTheOpening(t *testing.T) {
	const started, stopped = model.EventStarted, model.EventStopped
	h := oracle.History{Prefix: "-TR3000-", Requests: []oracle.Request{
		{AtMs: 1000, Event: started, Echoes: -1},
		{AtMs: 71_000, Event: stopped, Uploaded: 5, Echoes: -1},
		{AtMs: 72_000, URL: 1, Event: started, ID: 1, Echoes: -1},
		{AtMs: 73_000, Event: stopped, Uploaded: 10, ID: 1, Echoes: -1},
	}}
	requireAtMost(t, 10, &h)
}

// The reply to the stopped is slow, and a tier is added meanwhile. The first tier is behind it for the rest of the run.
func TestATierThatIsBehindAnotherIsNotJoinedToIt(t *testing.T) {
	const started, stopped = model.EventStarted, model.EventStopped
	requireAtMost(t, 3, &oracle.History{Prefix: "-TR4000-", Requests: []oracle.Request{
		{AtMs: 2800_000, Event: started, URL: 1, Echoes: -1},
		{AtMs: 4600_000, Event: stopped, URL: 1, Echoes: 0},
		{AtMs: 4670_000, Event: started, Echoes: -1},
		{AtMs: 4671_000, Uploaded: 2, Echoes: 2},
		{AtMs: 6471_000, Uploaded: 1, URL: 1, Echoes: 1},
		{AtMs: 6541_000, Event: stopped, Uploaded: 2, URL: 1, Echoes: 4},
	}})
}

// Another tracker has answered the second tier's start and its stopped.
func TestTwoURLsThatTakeTurnsAreNotJoined(t *testing.T) {
	const started, stopped = model.EventStarted, model.EventStopped
	requireAtMost(t, 40, &oracle.History{Prefix: "-TR4000-", Requests: []oracle.Request{
		{AtMs: 1000_000, Event: started, Echoes: -1},
		{AtMs: 2800_000, Uploaded: 19, URL: 1, Echoes: -1},
		{AtMs: 2801_000, Uploaded: 27, Echoes: 0},
		{AtMs: 4700_000, Event: stopped, Uploaded: 35, Echoes: 2},
		{AtMs: 4701_000, Event: started, Echoes: 3},
		{AtMs: 6400_000, Uploaded: 10, URL: 1, Echoes: 1},
	}})
}

// The two stoppeds are of different runs, but the completed may go on from either.
func TestACompletedAfterTwoUnorderedStoppedsFollowsNeither(t *testing.T) {
	const started, stopped = model.EventStarted, model.EventStopped
	requireAtMost(t, 3, &oracle.History{Prefix: "-TR4000-", Requests: []oracle.Request{
		{AtMs: 1070_000, Event: started, Uploaded: 1, Echoes: -1},
		{AtMs: 1270_000, Event: stopped, Uploaded: 2, Echoes: -1},
		{AtMs: 1271_000, Event: started, Echoes: -1},
		{AtMs: 1341_000, Event: stopped, Uploaded: 1, Echoes: -1},
		{AtMs: 3141_000, Event: model.EventCompleted, Uploaded: 2, Echoes: -1},
	}})
}

// The first run's stopped is never heard. So the one that is heard has not ended the run that the copied start echoes.
func TestACopiedStartDoesNotFollowItsOwnRunsStopped(t *testing.T) {
	const started, stopped = model.EventStarted, model.EventStopped
	requireAtMost(t, 145, &oracle.History{Prefix: "-TR3000-", Requests: []oracle.Request{
		{AtMs: 1000, Event: started, Echoes: -1},
		{AtMs: 20_000, Uploaded: 25, Echoes: 0},
		{AtMs: 38_000, Uploaded: 48, Echoes: 1},
		{AtMs: 44_000, Event: started, ID: 1, Echoes: 1},
		{AtMs: 54_000, Event: stopped, Uploaded: 97, ID: 2, Echoes: 3},
		{AtMs: 55_000, Event: started, ID: 2, Echoes: 4},
		{AtMs: 64_000, Event: started, ID: 1, Echoes: 1},
	}})
}

// requireAtMost is for a client that follows every redirect.
func requireAtMost(t *testing.T, moved int64, h *oracle.History) {
	t.Helper()
	if counted := play(t, h, slices.Repeat([]bool{true}, len(h.Requests))); counted > moved {
		t.Errorf("counted %d of %d", counted, moved)
	}
}
