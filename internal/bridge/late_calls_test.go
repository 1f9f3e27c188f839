package bridge

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestACallThatOutlastsALongPauseIsNotRepeatedThoughTheSiteWaits(t *testing.T) {
	for _, paused := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			b := new(Bridge)
			if !paused {
				go b.backlog.watch(t.Context())
			}
			call := b.awaitedUntil(t.Context(), func() bool { return false })
			first := begin(call, false)
			time.Sleep(DatabaseWaitMax + time.Second)
			if again := begin(call, true); !first || again == paused {
				t.Errorf("paused: %t; the call is made: %t, and repeated: %t", paused, first, again)
			}
		})
	}
}
