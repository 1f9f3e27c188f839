package pipeline

import "testing"

// level6Logs are of the kinds of level5Logs. Release 0.7.0 recorded them and wrote their digests. Never regenerate them.
var level6Logs = []string{"community", "freeleech", "storm", "faults", "demo", "cases"}

// Until a cluster switches to level 7, replicas of 0.7.0 apply the same log as this build,
// and must reach the same bytes. Windows that were sealed until then must score the same for good.
func TestLevel6AppliesALogAsTheSeventhReleaseDid(t *testing.T) {
	requireRecordedDigests(t, "testdata/level6/", level6Logs)
}
