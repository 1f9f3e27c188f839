package pipeline

import "testing"

// level4Logs are of the kinds of level3Logs. The fifth release recorded them and wrote their digests. Never regenerate them.
var level4Logs = []string{"community", "storm", "faults", "demo", "cases"}

// Until a cluster switches to level 5, replicas of the fifth release apply the same log as
// this build, and must reach the same bytes. Windows that were sealed until then must score the same for good.
func TestLevel4AppliesALogAsTheFifthReleaseDid(t *testing.T) {
	requireRecordedDigests(t, "testdata/level4/", level4Logs)
}
