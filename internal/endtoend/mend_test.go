package endtoend_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/local/localtest"
)

// The only node loses its archive, after snapshots have replaced the log that wrote it.
func TestABackupMendsHistoryThatNoNodeHas(t *testing.T) {
	t.Parallel()
	dir, files := t.TempDir(), t.TempDir()
	configFile, early, late := filepath.Join(dir, "node-1", "node.toml"), filepath.Join(files, "early.zip"), filepath.Join(files, "late.zip")
	running := localtest.Start(t, local.Options{Dir: dir, Nodes: 1})
	s := newSite(t, &running.Description)
	f := s.follow(t.TempDir())
	run(t, "backup", "--config", configFile, early)
	run(t, "access", "add-token", "before-the-loss", "--scopes", "read", "--config", configFile)
	running.Stop()
	logWithoutHistory(t, configFile, 3)
	running = localtest.Start(t, local.Options{Dir: dir})
	newSite(t, &running.Description).awaitBackedUp()
	run(t, "backup", "--config", configFile, late)
	must(t, f.stop())
	running.Stop()

	stranger, foreign := localtest.Start(t, local.Options{Nodes: 1}), filepath.Join(files, "foreign.zip")
	run(t, "backup", "--api", stranger.Nodes[0].APIURL, "--token", stranger.Token, foreign)
	stranger.Stop()

	for name, source := range map[string][]string{"a file": {late}, "a continuous backup": {f.dest, "--identity", f.identity}} {
		t.Run(name, func(t *testing.T) {
			lost := t.TempDir()
			must(t, os.CopyFS(lost, os.DirFS(dir)))
			must(t, os.RemoveAll(filepath.Join(lost, "1", "store", "archive")))
			onNode, _ := startDamagedNode(t, lost, "has found damaged data")
			failsWith(t, "ends before the gap does", append([]string{"mend", early}, onNode...)...)
			failsWith(t, "of another cluster", append([]string{"mend", foreign}, onNode...)...)

			run(t, slices.Concat([]string{"mend"}, source, onNode)...)
			if log := run(t, append([]string{"access", "log"}, onNode...)...); !strings.Contains(log, "before-the-loss") {
				t.Errorf("the audit log is\n%s", log)
			}
			run(t, append([]string{"backup", filepath.Join(lost, "whole.zip")}, onNode...)...)
		})
	}
}
