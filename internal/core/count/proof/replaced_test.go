package proof_test

import (
	"fmt"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/count/oracle"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// The reply to a stopped of 10 is lost, the torrent resumes, and the retry holds 12. While that is under way,
// the URL is replaced by one with the same name, whose tier starts at once. Debian's Transmission does this.
func TestATierThatReplacesItsNamesakePartsNoRuns(t *testing.T) {
	const started, stopped, paused = model.EventStarted, model.EventStopped, model.EventPaused
	for _, prefix := range []string{"-TR3000-", "-TR4000-"} {
		id := map[string]int{"-TR3000-": 1}[prefix]
		for _, events := range [][2]model.Event{{started, stopped}, {paused, stopped}, {paused, paused}, {started, model.EventCompleted}} {
			for _, backOffMs := range []int64{30_000, 330_000} {
				t.Run(fmt.Sprint(prefix, events, backOffMs), func(t *testing.T) {
					requireAtMost(t, 12, &oracle.History{Prefix: prefix, Requests: []oracle.Request{
						{AtMs: 1000_000, Event: events[0], Echoes: -1},
						{AtMs: 2000_000, Event: stopped, Uploaded: 10, Echoes: -1},
						{AtMs: 2000_000 + backOffMs, Event: events[0], ID: id, Echoes: -1},
						{AtMs: 2003_000 + backOffMs, Event: events[1], Uploaded: 12, ID: id, Echoes: -1},
						{AtMs: 3000_000, Event: stopped, ID: id, Echoes: -1},
						{AtMs: 4000_000, Event: events[0], ID: 2 * id, Echoes: -1},
					}})
				})
			}
		}
	}
}
