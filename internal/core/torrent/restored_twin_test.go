package torrent_test

import (
	"bytes"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// In one history the lost cluster took the download as free, under a rule that began and ended after the backup, and that the site
// does not repeat. In the other it was never free. Both leave the same backup and the same announce. A continuous backup has the rule.
func TestADownloadUnderARuleThatNoBackupHasIsChargedLikeItsTwin(t *testing.T) {
	var backups [][]byte
	for _, lostRule := range []model.Percent{0, 100} {
		r := newRig(t, usualIntervalMs)
		r.play(requestsOf("", said{0, 1, start, 0, 0, 1000}), -1)
		backup, report := r.shard.Snapshot(nil), said{0, 1, periodic, 0, 1000, 0}.request("").Announce
		lost := report
		lost.Terms.DownPercent, backups = lostRule, append(backups, backup)
		r.mustAnnounce(&lost)
		if charged := r.charged(); charged != lostRule.Of(1000) {
			t.Fatalf("at %v, the lost cluster charged %d bytes", lostRule, charged)
		}
		if err := r.shard.Restore(backup); err != nil {
			t.Fatal(err)
		}
		r.restore(100, usualIntervalMs)
		r.mustAnnounce(&report)
		if charged := r.charged(); charged != 1000 {
			t.Errorf("at %v, the restored cluster charges %d bytes", lostRule, charged)
		}
	}
	if !bytes.Equal(backups[0], backups[1]) {
		t.Error("the backups tell the two apart")
	}
}
