package api_test

import (
	"maps"

	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

// setUpTools gives a stage a webhook, and a blunder that was paid for.
func (s *stage) setUpTools() {
	s.sendAll([]write{{"PATCH /v1/members/1", `{"up_percent":1000}`}})
	claim := s.PricedNow(s.T, 1, hash, 1000)
	s.sendAll([]write{{"PATCH /v1/members/1", `{"up_percent":100}`}, {"PUT /v1/webhooks/old", `{"url":"http://127.0.0.1:1"}`}})
	s.Deliver(s.T, outbox.Usage{Member: 1}, claim)
	if err := s.sound.Round(); err != nil {
		s.Fatal(err)
	}
}

func withToolRaces(races map[string]race) map[string]race {
	// A change's id follows from its request and its key. This is the second of setUpTools.
	undo := write{"POST /v1/changes/ab064bd0acf728b5/undo", ""}
	correction, hook := write{"POST /v1/members/1/corrections", `{"upload":5,"reason":"r"}`}, write{"PUT /v1/webhooks/old", `{"url":"http://127.0.0.1:2"}`}
	rotation, ending, noHook := write{"POST /v1/operator-token/rotation", ""}, write{"DELETE /v1/operator-token/rotation?abandon", ""}, write{"DELETE /v1/webhooks/old", ""}
	maps.Copy(races, map[string]race{
		"an undo":          {first: undo, later: []write{{undo.route, `{"reason":"again"}`}, {"PATCH /v1/members/1", `{"up_percent":100,"name":"a"}`}}},
		"a correction":     {first: correction, later: []write{{correction.route, `{"upload":-5,"reason":"r"}`}}},
		"a repricing":      {write{"POST /v1/reprice", `{"from":"2027-01-15T00:00:00Z","to":"2027-01-16T00:00:00Z","reason":"r"}`}, []write{correction}, true},
		"a writer":         {first: write{"PUT /v1/writer", `{"id":1}`}, later: []write{{"PUT /v1/writer", `{"id":2}`}}},
		"a webhook":        {first: hook, later: []write{noHook}},
		"a webhook's end":  {first: noHook, later: []write{hook}},
		"a webhook's test": {first: write{"POST /v1/webhooks/old/test", ""}, later: []write{noHook}},
		"a rotation":       {first: rotation, later: []write{ending}},
		"a rotation's end": {first: ending, later: []write{rotation}},
	})
	return races
}
