package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/knownbug"
)

func TestKnownBugACheatThatAnnouncesAgainAtOnceEndsEveryTrial(t *testing.T) {
	h := newHearing(t, 64)
	h.says(100)
	h.pass(2)
	h.announceAs(1, tried, h.uploaded+32, 0)
	tasks := h.tasks()
	knownbug.Expect(t, len(tasks) == 1 && !tasks[0].HasEnded(), "2 ms after the trial opened, the witness is told %+v", tasks)
}
