// Package reexec says how to run this very build again, even after an upgrade has replaced its file.
package reexec

import (
	"os"
	"runtime"
	"strings"
)

// Command returns the file to execute, and its whole list of arguments, which ends in args.
func Command(args ...string) (path string, argv []string) {
	if runtime.GOOS != "linux" {
		path, _ = os.Executable() // starting it then fails
		return path, append([]string{os.Args[0]}, args...)
	}
	// If the process was started through ld.so, that is its executable, and has kept its own arguments from os.Args.
	line, _ := os.ReadFile("/proc/self/cmdline") // without /proc, starting it fails
	given := strings.Split(strings.TrimSuffix(string(line), "\x00"), "\x00")
	return "/proc/self/exe", append(given[:1+max(0, len(given)-len(os.Args))], args...)
}
