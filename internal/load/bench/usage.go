package bench

import (
	"slices"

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
