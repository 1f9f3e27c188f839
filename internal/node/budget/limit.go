package budget

import (
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"
)

// None is the budget of a node that has no setting, on a system that tells no limit.
const None = 1 << 50

// reserveOneIn of a limit is left to the kernel, for sockets and the files being written. It is chosen.
const reserveOneIn = 10

// Find returns a node's budget in bytes. It is the configured one, unless that is zero or more than the
// machine and the process's cgroups leave. root is the root of the file system.
func Find(root fs.FS, configured uint64) uint64 {
	limit := min(cgroupLimit(root), kibibytesIn(root, "proc/meminfo", "MemTotal:", None))
	if limit < None {
		limit -= limit / reserveOneIn
	}
	if configured == 0 {
		return limit
	}
	return min(configured, limit)
}

// cgroupLimit returns the lowest limit of the process's cgroups and their visible ancestors, in version 1 or 2.
func cgroupLimit(root fs.FS) uint64 {
	limit := uint64(None)
	for line := range strings.Lines(textOf(root, "proc/self/cgroup")) {
		_, line, _ = strings.Cut(strings.TrimSpace(line), ":")
		controllers, group, _ := strings.Cut(line, ":")
		mount, files := "sys/fs/cgroup", []string{"memory.max", "memory.high"}
		if slices.Contains(strings.Split(controllers, ","), "memory") {
			mount, files = "sys/fs/cgroup/memory", []string{"memory.limit_in_bytes"}
		} else if controllers != "" {
			continue
		}
		// A container may have its own cgroup mounted at the top, and none of the folders below.
		for folder := path.Join(mount, path.Join("/", group)); strings.HasPrefix(folder, mount); folder = path.Dir(folder) {
			for _, file := range files {
				if bytes, err := strconv.ParseUint(strings.TrimSpace(textOf(root, path.Join(folder, file))), 10, 64); err == nil {
					limit = min(limit, bytes)
				}
			}
		}
	}
	return limit
}

// residentBytes returns a process's anonymous memory, which the kernel cannot drop, or zero if that is unknown.
func residentBytes(root fs.FS, pid string) uint64 {
	return kibibytesIn(root, path.Join("proc", pid, "status"), "RssAnon:", 0)
}

// childrensBytes adds up residentBytes over this process's children.
func childrensBytes(root fs.FS) (sum uint64) {
	lists, _ := fs.Glob(root, "proc/self/task/*") // the pattern is well formed
	for _, task := range lists {
		for pid := range strings.FieldsSeq(textOf(root, path.Join(task, "children"))) {
			sum += residentBytes(root, pid)
		}
	}
	return sum
}

// kibibytesIn reads a line such as "MemTotal: 8 kB", and returns bytes.
func kibibytesIn(root fs.FS, file, label string, otherwise uint64) uint64 {
	_, rest, _ := strings.Cut(textOf(root, file), label)
	number, _, _ := strings.Cut(rest, "kB")
	kibibytes, err := strconv.ParseUint(strings.TrimSpace(number), 10, 40)
	if err != nil {
		return otherwise
	}
	return kibibytes << 10
}

// textOf is empty for a file that this system lacks.
func textOf(root fs.FS, file string) string {
	text, _ := fs.ReadFile(root, file)
	return string(text)
}
