package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

func TestAShorterIntervalLeavesATrialsWitnessTimeToReport(t *testing.T) {
	h := newHearing(t, 64)
	h.says(0)
	h.pass(trialIntervalMs / 2)
	h.policy.IntervalMs, h.policy.Revision = trialIntervalMs/30, h.policy.Revision+1
	call(h.rig, torrent.SetPolicy, h.policy)
	h.pass(15_000)
	if tasks := h.tasks(); len(tasks) != 1 || tasks[0].ToMs > h.nowMs {
		t.Fatalf("the witness is told %+v", tasks)
	}
	h.report(model.TrialReport{Final: true})
	h.want(evidence.TrialResult{End: evidence.TrialDiscarded}, 0)
	if hosts := call(h.rig, torrent.WitnessHosts, codec.Empty{}); len(hosts) > 0 {
		t.Errorf("the machine has %+v against it", hosts)
	}
}
