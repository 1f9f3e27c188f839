package overview

import (
	"os"
	"regexp"
	"strconv"
	"testing"
)

func TestADiskPagesOnceTheStatusNoLongerReliesOnIt(t *testing.T) {
	alerts, err := os.ReadFile("../../../deploy/alerts.yml")
	if err != nil {
		t.Fatal(err)
	}
	rule := regexp.MustCompile(`lanternhold_cluster_disk_free_bytes < (\d+) \* 2\^20\n +labels: {severity: page}`).FindSubmatch(alerts)
	if rule == nil {
		t.Fatal("no alert pages at once for free space")
	}
	mebibytes, _ := strconv.ParseUint(string(rule[1]), 10, 32)
	disk := func(free uint64) DiskSpace { return DiskSpace{DiskFreeBytes: free, DiskTotalBytes: 1 << 40} }
	if disk(mebibytes<<20).RunsOut() || !disk(mebibytes<<20-1).RunsOut() {
		t.Errorf("the alert's %d MiB are not the status's", mebibytes)
	}
}
