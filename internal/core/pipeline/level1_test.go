package pipeline

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Until a cluster switches to level 2, replicas of the second release apply the same
// log as this build, and must reach the same bytes. That release wrote the logs and
// the digests in testdata/level1, so never regenerate them. "audits" is a simulated
// community with a faulty network. "disorder" has restarts, replays and lost reports
// over more than a horizon, without compact history.
func TestLevel1AppliesALogAsTheSecondReleaseDid(t *testing.T) {
	for name, compact := range map[string]bool{"audits": true, "disorder": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			policy := model.FirstLevelPolicy(1_800_000, 1_800_000)
			policy.CompactHistory = compact
			r := newReplicas(fsm.Layout{TorrentShards: 4, MemberShards: 4}, policy)
			requireDigests(t, "testdata/level1/"+name+".digests", r.checkpoints(t, readLog(t, "testdata/level1/"+name+".log.gz"), nil))
		})
	}
}
