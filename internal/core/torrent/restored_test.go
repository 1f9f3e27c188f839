package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
)

// The lost cluster may have shown the draw after the backup, at whichever stage the trial was.
func TestARestoredShardAsksForNoLengthThatWasDrawnBefore(t *testing.T) {
	for name, c := range map[string]struct {
		opened bool
		want   evidence.TrialResult
	}{
		"assigned": {false, evidence.TrialResult{End: evidence.TrialDiscarded}},
		"opened":   {true, evidence.TrialResult{End: evidence.TrialMissing, Unreported: true}},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHearing(t, 64)
			if c.opened {
				h.says(0)
			}
			h.pass(1)
			h.shard.ForgetDraws()
			h.announceAs(1, tried, 0, 0)
			if tasks := h.tasks(); len(tasks) > 0 {
				t.Errorf("the witness is sent to the member: %+v", tasks)
			}
			h.dialled() // from a spool that outlived the cluster
			h.says(192)
			h.want(c.want, 0)
		})
	}
}
