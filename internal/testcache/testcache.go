// Package testcache keeps the go command from reusing the result of a test whose binary has changed.
package testcache

import (
	"os"
	"os/exec"
	"strings"
)

// WatchBinary looks at the source files of lanternhold. The go command remembers that a test has
// passed until a file changes that the test has looked at, and cannot see what a build reads.
func WatchBinary() error {
	const files = `{{if and .Module .Module.Main}}{{range .GoFiles}}{{$.Dir}}/{{println .}}{{end}}{{range .EmbedFiles}}{{$.Dir}}/{{println .}}{{end}}{{end}}`
	list, err := exec.Command("go", "list", "-deps", "-f", files, "tool").Output()
	if err != nil {
		return err
	}
	for path := range strings.Lines(string(list)) {
		if _, err := os.Stat(strings.TrimSpace(path)); err != nil {
			return err
		}
	}
	return nil
}
