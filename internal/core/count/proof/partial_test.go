package proof_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/count/oracle"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

// A completed that said paused behind a failed stopped once passed for a further run.
func TestAModelOfAPartialSeedIsNeverCountedTooHigh(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4 * *oracleHistories) {
		d, w := runDaemon(seed, seed%4 < 2)
		requests, partialFrom := d.history.Requests, 0
		if seed%3 == 0 {
			partialFrom = slices.IndexFunc(requests, func(q oracle.Request) bool { return q.Event == model.EventCompleted })
		}
		for i := range requests {
			if i >= partialFrom && requests[i].Event != model.EventStopped {
				requests[i].Event = model.EventPaused
			}
			if deaf := seed%8 < 4; deaf {
				requests[i].Echoes = -1
			}
		}
		if counted := play(t, &d.history, d.awaited); d.waitedForEachRead() && counted > w.Moved() {
			t.Errorf("seed %d: counted %d of %+v:\n%s", seed, counted, requests, d.history.Tell(w))
		}
	}
}

// The oracle is given the true events, and the counter what a partial seed says in their place.
func TestNoWorldOfAPartialSeedHasLessThanIsCounted(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for _, prefix := range []string{"-TR3000-", "-TR4000-"} {
		for name, deaf := range map[string]bool{"deaf": true, "echoing": false} {
			t.Run(prefix+name, func(t *testing.T) {
				t.Parallel()
				random := rand.New(rand.NewPCG(1+*oracleSeed, 4))
				for n := range *oracleHistories / 2 {
					h, follows := randomHistory(random, prefix)
					for i := 0; deaf && i < len(h.Requests); i++ {
						h.Requests[i].Echoes = -1
					}
					if prefix > "-TR4" && deaf && n%2 == 0 {
						copyOverOtherFamily(random, h.Requests)
					}
					// The member can choose other files at any time.
					counted := playAsPartialSeed(t, &h, follows, func() bool { return n%3 > 0 || random.IntN(2) == 0 })
					if w, found := h.Find(counted - 1); found {
						t.Errorf("history %d: counted %d of %+v, but this has less:\n%s", n, counted, h.Requests, h.Tell(w))
					}
				}
			})
		}
	}
}

// copyOverOtherFamily makes one request the faster copy of a later one.
func copyOverOtherFamily(random *rand.Rand, requests []oracle.Request) {
	slower := 1 + random.IntN(len(requests)-1)
	q, faster := requests[slower], &requests[max(0, slower-1-random.IntN(3))]
	q.AtMs, q.Endpoint = faster.AtMs, 1-q.Endpoint
	*faster = q
}

func playAsPartialSeed(t *testing.T, h *oracle.History, follows []bool, partial func() bool) int64 {
	said := oracle.History{Prefix: h.Prefix, Requests: slices.Clone(h.Requests)}
	for i := range said.Requests {
		if q := &said.Requests[i]; q.Event != model.EventStopped && partial() {
			q.Event = model.EventPaused
		}
	}
	counted := play(t, &said, follows)
	h.TakesTurns = true
	for i, q := range said.Requests {
		h.Requests[i].Read = q.Read
	}
	return counted
}

// The reply to the first stopped of 5 is lost, the torrent resumes, and the retry holds 7.
func TestTheSlowerCopyOfAStartPartsNoRuns(t *testing.T) {
	const started, stopped = model.EventStarted, model.EventStopped
	for _, partial := range []bool{false, true} {
		h := oracle.History{Prefix: "-TR4000-", Requests: []oracle.Request{
			{AtMs: 1000_000, Event: started, Echoes: -1},
			{AtMs: 2000_000, Event: stopped, Uploaded: 1, Echoes: -1},
			{AtMs: 3000_000, Event: started, Echoes: -1},
			{AtMs: 3020_000, Event: stopped, Uploaded: 5, Endpoint: 1, Echoes: -1},
			{AtMs: 3030_000, Event: started, Endpoint: 1, Echoes: -1},
			{AtMs: 3300_000, Event: stopped, Uploaded: 7, Endpoint: 1, Echoes: -1},
		}}
		counted := playAsPartialSeed(t, &h, slices.Repeat([]bool{true}, len(h.Requests)), func() bool { return partial })
		if _, possible := h.Find(8); counted != 8 || !possible {
			t.Errorf("partial seed %t: counted %d of 8; a world has that: %t", partial, counted, possible)
		}
	}
}

func TestAPausedWithZerosProvesNoMoreThanItsOwnTurn(t *testing.T) {
	const started, stopped, paused = model.EventStarted, model.EventStopped, model.EventPaused
	for name, requests := range map[string][]oracle.Request{
		"the tier with a new passkey overtakes a retried stopped": {
			{AtMs: 1200_000, Event: paused}, {AtMs: 1270_000, Event: stopped, Uploaded: 2}, {AtMs: 1470_000, Event: paused},
			{AtMs: 1540_000, Event: stopped, Uploaded: 3, OldPasskey: true}, {AtMs: 1610_000, Event: stopped}, {AtMs: 1680_000, Event: paused},
		},
		"the torrent has not started under its peer id": {
			{AtMs: 1070_000, Event: started}, {AtMs: 1270_000, Uploaded: 3},
			{AtMs: 1271_000, Event: paused, URL: 1, ID: 1}, {AtMs: 1472_000, Uploaded: 3, ID: 1},
		},
	} {
		for i := range requests {
			requests[i].Echoes = -1
		}
		t.Run(name, func(t *testing.T) { requireAtMost(t, 3, &oracle.History{Prefix: "-TR3000-", Requests: requests}) })
	}
}
