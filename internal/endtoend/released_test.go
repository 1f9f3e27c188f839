package endtoend_test

import (
	"archive/zip"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/local/freeport"
	"github.com/lanternhold/lanternhold/internal/local/localtest"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

// Each folder in released holds what one release stored. They are never changed
// or removed: a later release must open them, and replay them identically.
const released = "../../testdata/released"

var record = flag.String("record", "", "write what this build stores to a new folder of this name in testdata/released")

// stored is what must stay true of one member.
type stored struct {
	Claimed  int64
	Verdicts []storedVerdict
}

type storedVerdict struct {
	N           int64   `json:"n"`
	InfoHash    string  `json:"info_hash"`
	WindowStart int64   `json:"window_start"`
	Verdict     string  `json:"verdict"`
	Score       float64 `json:"score"`
	Claimed     int64   `json:"claimed"`
	Credited    int64   `json:"credited"`
}

// verdicts reads a member's whole history.
func (s *site) verdicts(member int) (all []storedVerdict) {
	s.t.Helper()
	for {
		var page struct{ Verdicts []storedVerdict }
		must(s.t, s.api.JSON(s.t.Context(), http.MethodGet, fmt.Sprintf("/v1/members/%d/verdicts?after=%d", member, len(all)), nil, &page))
		if len(page.Verdicts) == 0 {
			return all
		}
		all = append(all, page.Verdicts...)
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestReleasedDataOpensAndReplays(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	releases, err := os.ReadDir(released)
	if err != nil || len(releases) == 0 {
		t.Fatalf("no released data: %v", err)
	}
	for _, release := range releases {
		folder := filepath.Join(released, release.Name())
		var want map[int]stored
		text, err := os.ReadFile(filepath.Join(folder, "expected.json"))
		must(t, errors.Join(err, json.Unmarshal(text, &want)))

		for name, open := range map[string]func(t *testing.T, file, dir string){"backup.zip": restoreAlone, "cluster.zip": unpack} {
			t.Run(release.Name()+"/"+name, func(t *testing.T) {
				dir := filepath.Join(t.TempDir(), "cluster")
				open(t, filepath.Join(folder, name), dir)
				s := newSite(t, &localtest.Start(t, local.Options{Dir: dir}).Description)
				for member, was := range want {
					s.awaitMember(member, func(m api.Member) bool { return m.Claimed == was.Claimed })
					if got := s.verdicts(member); !slices.Equal(got[:min(len(got), len(was.Verdicts))], was.Verdicts) {
						t.Errorf("member %d has the verdicts %v, and had %v", member, got, was.Verdicts)
					}
				}
				s.replay()
			})
		}
	}
}

func restoreAlone(t *testing.T, file, dir string) {
	t.Helper()
	run(t, "restore", "--dir", dir, "--nodes", "1", file)
}

// unpack extracts a cluster's folder, and moves it to ports that are free here.
func unpack(t *testing.T, file, dir string) {
	t.Helper()
	archive, err := zip.OpenReader(file)
	must(t, err)
	defer archive.Close()
	must(t, os.CopyFS(dir, archive))
	path := filepath.Join(dir, "node-1", "node.toml")
	text, err := os.ReadFile(path)
	must(t, err)
	text = regexp.MustCompile(`listen = '.*'`).ReplaceAllFunc(text, func([]byte) []byte {
		addrs, err := freeport.Addrs("127.0.0.1", 1)
		must(t, err)
		return fmt.Appendf(nil, "listen = '%s'", addrs[0])
	})
	must(t, os.WriteFile(path, text, 0o600))
}

// TestRecordRelease plays a ring under audit and backs the cluster up. The data
// directory is a restore of that, so that it has full snapshots, killed after
// more traffic, so that it has a log to apply.
func TestRecordRelease(t *testing.T) {
	if *record == "" {
		t.Skip("run with -record NAME to add a release's data")
	}
	const first, members = 101, 12
	folder := filepath.Join(released, *record)
	must(t, os.MkdirAll(released, 0o755))
	must(t, os.Mkdir(folder, 0o755))
	s := newSite(t, &localtest.Start(t, local.Options{Cluster: quick}).Description)
	for i := range 3 {
		token, err := s.api.AddWitnessHost(t.Context(), fmt.Sprint("machine-", i))
		must(t, err)
		background(t, localtest.Binary(t), "witness", "--api", s.Nodes[0].APIURL, "--token", token,
			"--listen", net.JoinHostPort(fmt.Sprint("127.2.0.", i+1), "0"), "--spool", t.TempDir())
	}
	run(t, "swarm", "--api", s.Nodes[0].APIURL, "--token", s.Token, "--dir", t.TempDir(), "--announce", s.Nodes[0].AnnounceURL,
		"--first-member", strconv.Itoa(first), "--members", strconv.Itoa(members), "--cast", "ring-everywhere=3", "--duration", "40s",
		"--old-torrents", "60", "--seeds-per-member", "10", "--releases", "10", "--crowd", "7", "--torrent-bytes", "2097152",
		"--uplink-bytes-per-sec", "4000000")
	// By the time this trade has its verdict, every earlier claim has reached the ledger.
	s.register(2, id20(1))
	s.trade(0, "started")
	s.trade(1<<20, "")
	s.awaitMember(1, func(m api.Member) bool { return m.Verdicts > 0 })

	want, convicted := map[int]stored{}, 0
	for member := first; member < first+members; member++ {
		s.awaitMember(member, func(m api.Member) bool {
			want[member] = stored{m.Claimed, s.verdicts(member)}
			convicted += int(min(m.GuiltyVerdicts, 1))
			return true
		})
	}
	if convicted == 0 {
		t.Fatal("nobody was convicted, so the data would cover too little")
	}
	text, err := json.Marshal(want)
	must(t, errors.Join(err, os.WriteFile(filepath.Join(folder, "expected.json"), text, 0o644)))
	backup, dir := filepath.Join(folder, "backup.zip"), filepath.Join(t.TempDir(), "cluster")
	run(t, "backup", "--api", s.Nodes[0].APIURL, "--token", s.Token, backup)

	restoreAlone(t, backup, dir)
	restored := localtest.Start(t, local.Options{Dir: dir})
	s = newSite(t, &restored.Description)
	s.trade(2<<20, "stopped")
	s.awaitMember(1, func(m api.Member) bool { return m.Verdicts > 1 })
	restored.KillNode(0)
	must(t, errors.Join(os.Remove(filepath.Join(dir, local.FileName)), os.Remove(restored.Nodes[0].LogFile)))
	file, err := os.Create(filepath.Join(folder, "cluster.zip"))
	must(t, err)
	archive := zip.NewWriter(file)
	must(t, errors.Join(archive.AddFS(os.DirFS(dir)), archive.Close(), file.Close()))
}
