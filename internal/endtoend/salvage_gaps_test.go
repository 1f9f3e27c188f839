package endtoend_test

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/local/localtest"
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
