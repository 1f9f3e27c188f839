package internal_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// realSleepsMax is how many sleeps each package's tests have in files that use no virtual time. The figures may only fall.
var realSleepsMax = map[string]int{
	"blackbox":                     33,
	"internal/api":                 2,
	"internal/bridge":              1,
	"internal/cluster":             6,
	"internal/cluster/link":        1,
	"internal/console":             1,
	"internal/endtoend":            24,
	"internal/frontend":            1,
	"internal/frontend/port":       19,
	"internal/frontend/terminator": 2,
	"internal/frontend/uplink":     1,
	"internal/load/clients":        19,
	"internal/load/swarm":          2,
	"internal/witness":             4,
	"internal/witness/canaries":    2,
}

// A sleep in real time makes a test slow on a quiet machine, and wrong on a busy one.
func TestNoTestGainsASleepInRealTime(t *testing.T) {
	sleeps := map[string]int{}
	err := fs.WalkDir(os.DirFS(".."), ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		content, err := os.ReadFile(filepath.Join("..", path))
		if text := string(content); !strings.Contains(text, "synctest.") && !strings.Contains(text, "virtual.Run") {
			sleeps[filepath.Dir(path)] += strings.Count(text, "time.Sleep(")
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	for folder, count := range sleeps {
		if count > realSleepsMax[folder] {
			t.Errorf("the tests in %s sleep in %d places, and may in %d; wait for a condition, or use virtual time", folder, count, realSleepsMax[folder])
		}
	}
}
