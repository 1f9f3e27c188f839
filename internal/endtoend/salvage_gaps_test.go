package endtoend_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/cluster"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/local/localtest"
	"github.com/lanternhold/lanternhold/internal/node"
	"github.com/lanternhold/lanternhold/internal/node/config"
)

func spoilOldestTable(archive string) error {
	tables, _ := filepath.Glob(filepath.Join(archive, "*.sst"))
	table, err := os.ReadFile(tables[0])
	if err != nil {
		return err
	}
	table[len(table)/4] ^= 1
	return os.WriteFile(tables[0], table, 0o600)
}

// A release's sample has history behind its snapshots, which its log cannot write again.
func TestLostHistoryCostsASalvageNoTotal(t *testing.T) {
	t.Parallel()
	folder := filepath.Join(released, "v5")
	var want map[int]stored
	text, err := os.ReadFile(filepath.Join(folder, "expected.json"))
	must(t, errors.Join(err, json.Unmarshal(text, &want)))
	for name, harm := range map[string]func(archive string) error{"damaged": spoilOldestTable, "missing": os.RemoveAll} {
		t.Run(name, func(t *testing.T) {
			dir, file, restored := filepath.Join(t.TempDir(), "lost"), filepath.Join(t.TempDir(), "salvaged.zip"), filepath.Join(t.TempDir(), "restored")
			unpack(t, filepath.Join(folder, "cluster.zip"), dir)
			must(t, harm(filepath.Join(dir, "1", "store", "archive")))
			salvage := []string{"salvage", "--config", filepath.Join(dir, "node-1", "node.toml"), file}
			failsWith(t, "add --allow-gaps", salvage...)
			if said := run(t, append(salvage, "--allow-gaps")...); !strings.Contains(said, "lacks some of its history") {
				t.Errorf("it does not say what it lacks:\n%s", said)
			}
			// Of two equal logs the first is taken, which is the harmed disk's.
			sound, whole := filepath.Join(t.TempDir(), "sound"), filepath.Join(t.TempDir(), "whole.zip")
			unpack(t, filepath.Join(folder, "cluster.zip"), sound)
			both := []string{"salvage", "--config", salvage[2], whole, "--allow-gaps", "--data-dir", filepath.Join(dir, "1"), "--data-dir", filepath.Join(sound, "1")}
			if said := run(t, both...); strings.Contains(said, "lacks some of its history") {
				t.Errorf("it does not take the history from the other disk:\n%s", said)
			}
			run(t, "verify", whole)
			run(t, "restore", "--allow-gaps", "--dir", restored, "--nodes", "1", file)
			s := newSite(t, &localtest.Start(t, local.Options{Dir: restored}).Description)
			for member, was := range want {
				s.awaitMember(member, func(m api.Member) bool { return m.Claimed == was.Claimed })
			}
		})
	}
}

// directorySnapshots returns the log indexes of the directory's snapshots on a disk.
func directorySnapshots(t *testing.T, dataDir string) (indexes []int) {
	files, err := filepath.Glob(filepath.Join(dataDir, "store", "snapshots", fsm.Directory.String()+".*.snap"))
	must(t, err)
	for _, file := range files {
		index, err := strconv.Atoi(strings.Split(filepath.Base(file), ".")[1])
		must(t, err)
		indexes = append(indexes, index)
	}
	return indexes
}

// logWithoutHistory runs a stopped node without its API, and logs entries in the directory that write no history.
// It ends once the earlier entries are stored as committed, and some snapshots have each replaced all before them.
func logWithoutHistory(t *testing.T, configFile string, snapshots int) {
	settings, err := config.Load(configFile)
	must(t, err)
	c, err := node.ClusterConfig(settings)
	must(t, err)
	if snapshots > 0 {
		c.SnapshotAfterBytes = 1
	}
	c.Listener, err = net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	running, err := cluster.Start(c, pipeline.StateMachines(c.Layout, settings.Cluster.Policy()))
	must(t, err)
	entries, oldest := 0, map[int]bool{}
	eventually(t, func() error {
		if _, err := directory.NotePortSettings.Call(running, fsm.Directory, &directory.PortSettings{Node: 9, Removed: true, Names: make([]string, 4096)}); err != nil {
			return err
		}
		if indexes := directorySnapshots(t, c.DataDir); len(indexes) > 0 {
			oldest[slices.Min(indexes)] = true // on a slow disk a later one is always under way
		}
		if entries++; entries < 3 || len(oldest) < snapshots {
			return fmt.Errorf("after %d entries the oldest snapshots were %v", entries, oldest)
		}
		return nil
	})
	must(t, running.Close())
}

func TestASalvageTakesLostHistoryFromAnotherDisksLog(t *testing.T) {
	t.Parallel()
	dir, donor, file := t.TempDir(), filepath.Join(t.TempDir(), "donor"), filepath.Join(t.TempDir(), "salvaged.zip")
	running := localtest.Start(t, local.Options{Dir: dir, Nodes: 1})
	run(t, "access", "add-token", "only-in-the-log", "--scopes", "read", "--api", running.Nodes[0].APIURL, "--token", running.Token)
	running.Stop()
	configFile, damaged := filepath.Join(dir, "node-1", "node.toml"), filepath.Join(dir, "1")
	logWithoutHistory(t, configFile, 0)
	must(t, os.CopyFS(donor, os.DirFS(damaged)))
	must(t, os.RemoveAll(filepath.Join(donor, "store", "archive"))) // as a kill leaves it before its first flush
	logWithoutHistory(t, configFile, 3)                             // the first two may have begun too early
	must(t, os.RemoveAll(filepath.Join(damaged, "store", "archive")))

	salvage := []string{"salvage", "--config", configFile, "--allow-gaps", "--data-dir", damaged}
	if said := run(t, append(salvage, file+".alone")...); !strings.Contains(said, "lacks some of its history") {
		t.Fatalf("the damaged disk lacks nothing:\n%s", said)
	}
	if said := run(t, append(salvage, "--data-dir", donor, file)...); strings.Contains(said, "lacks some of its history") {
		t.Errorf("it does not take the history from the other disk:\n%s", said)
	}
	restored := filepath.Join(t.TempDir(), "restored")
	run(t, "restore", "--dir", restored, "--nodes", "1", file)
	running = localtest.Start(t, local.Options{Dir: restored})
	if log := run(t, "access", "log", "--api", running.Nodes[0].APIURL, "--token", running.Token); !strings.Contains(log, "only-in-the-log") {
		t.Errorf("the audit log is\n%s", log)
	}
}
