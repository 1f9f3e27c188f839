package proof_test

import (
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
	follows := make([]bool, len(h.Requests))
	for i := range follows {
		follows[i] = true
	}
	if counted := play(t, &h, follows); counted > 67 {
		t.Errorf("counted %d of 67", counted)
	}
}
