package objects

import (
	"context"
	"os"
	"path/filepath"
	"strings"
)

// Mounted is a Store that a disk can be mounted on, or taken from.
type Mounted interface {
	// Mounts counts the file systems that are mounted on its path. It is zero where the system does not tell.
	Mounts(ctx context.Context) int
}

var mountPointEscapes = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`)

// Mounts implements Mounted, for a folder that exists.
func (f Folder) Mounts(ctx context.Context) (count int) {
	const mountPointField = 4 // see proc_pid_mountinfo(5)
	path, err := filepath.Abs(string(f))
	if err != nil {
		return 0
	}
	resolved, err := watch(ctx, func() (string, error) { return filepath.EvalSymlinks(path) })
	if err != nil {
		return 0
	}
	table, _ := os.ReadFile("/proc/self/mountinfo") // only Linux has it
	for line := range strings.Lines(string(table)) {
		if fields := strings.Fields(line); len(fields) > mountPointField {
			if point := mountPointEscapes.Replace(fields[mountPointField]); strings.HasPrefix(resolved+"/", strings.TrimSuffix(point, "/")+"/") {
				count++
			}
		}
	}
	return count
}
