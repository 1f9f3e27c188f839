package bench

import (
	"context"
	"net/http"
	"regexp"
	"slices"
	"strconv"

	"github.com/prometheus/procfs"
)

// usage is what the servers on this machine have used.
type usage struct {
	cpuSec             float64
	largestResidentMiB int
}

// readUsage covers the given processes and their children. It is zero where there
// is no /proc.
func readUsage(pids []int) usage {
	var u usage
	all, _ := procfs.AllProcs()
	for _, process := range all {
		stat, err := process.Stat()
		if err == nil && (slices.Contains(pids, stat.PID) || slices.Contains(pids, stat.PPID)) {
			u.cpuSec += stat.CPUTime()
			u.largestResidentMiB = max(u.largestResidentMiB, stat.ResidentMemory()>>20)
		}
	}
	return u
}

var lagMetric = regexp.MustCompile(`(?m)^lanternhold_finalization_lag_seconds\S* (\S+)$`)

// finalizationLagSec returns the largest lag among the shards that answer. The parts
// share the nodes out, so that each is asked as often as by a lone generator.
func (b *bench) finalizationLagSec(ctx context.Context) (lag float64) {
	for i := b.options.Part; i < len(b.api); i += b.options.Parts {
		metrics, _ := b.api[i].Do(ctx, http.MethodGet, "/metrics", "", nil)
		for _, match := range lagMetric.FindAllSubmatch(metrics, -1) {
			seconds, _ := strconv.ParseFloat(string(match[1]), 64)
			lag = max(lag, seconds)
		}
	}
	return lag
}
