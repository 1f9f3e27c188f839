package pipeline

import "testing"

// level5Logs are of the kinds of level3Logs, with a community on freeleech beside them.
// The sixth release recorded them and wrote their digests. Never regenerate them.
var level5Logs = []string{"community", "freeleech", "storm", "faults", "demo", "cases"}

// Until a cluster switches to level 6, replicas of the sixth release apply the same log as
// this build, and must reach the same bytes. Windows that were sealed until then must score the same for good.
func TestLevel5AppliesALogAsTheSixthReleaseDid(t *testing.T) {
	requireRecordedDigests(t, "testdata/level5/", level5Logs)
}
