package endtoend_test

import (
	"archive/zip"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/local/localtest"
)

var record = flag.String("record", "", "write what this build stores to a new folder of this name in testdata/released")

// TestRecordRelease plays a ring under audit on three nodes, splits their shards, and backs them up in both ways. The data
// directories are a restore of that, so that they have full snapshots, killed after another swarm and split, so that they have logs to apply.
func TestRecordRelease(t *testing.T) {
	if *record == "" {
		t.Skip("run with -record NAME to add a release's data")
	}
	folder := filepath.Join(released, *record)
	must(t, os.MkdirAll(released, 0o755))
	must(t, os.Mkdir(folder, 0o755))
	s := newSite(t, &localtest.Start(t, local.Options{Cluster: quick}).Description)
	continuous := t.TempDir()
	f := s.follow(filepath.Join(continuous, "backup"))
	for i := range 3 {
		token, err := s.api.AddWitnessHost(t.Context(), fmt.Sprint("machine-", i))
		must(t, err)
		background(t, localtest.Binary(t), "witness", "--api", s.Nodes[0].APIURL, "--token", token,
			"--listen", net.JoinHostPort(fmt.Sprint("127.2.0.", i+1), "0"), "--spool", t.TempDir())
	}
	s.playSwarm(101, "40s", "--cast", "ring-everywhere=3")
	s.operate("cluster", "split", "--torrent-shards", "6")
	s.register(2, id20(1))
	s.trade(0, "started")
	s.trade(1<<20, "")
	if s.writeStored(filepath.Join(folder, expectedFile), 101, 1) == 0 {
		t.Fatal("nobody was convicted, so the data would cover too little")
	}
	backup, dir := filepath.Join(folder, backupFile), filepath.Join(t.TempDir(), "cluster")
	s.operate("backup", backup)
	s.awaitBackedUp()
	must(t, f.stop())
	must(t, os.Rename(f.identity, filepath.Join(continuous, "key")))
	must(t, os.WriteFile(filepath.Join(continuous, "lost-at"), []byte(time.Now().UTC().Format(time.RFC3339)), 0o644))
	pack(t, continuous, filepath.Join(folder, continuousFile))

	run(t, "restore", "--dir", dir, "--nodes", "3", backup)
	restored := localtest.Start(t, local.Options{Dir: dir})
	s = newSite(t, &restored.Description)
	s.operate("policy", "site", "--moving-in=false")
	s.playSwarm(201, "15s")
	s.operate("cluster", "split", "--torrent-shards", "12")
	s.trade(2<<20, "stopped")
	s.writeStored(filepath.Join(folder, tailFile), 201, 2)
	for i, node := range restored.Nodes {
		restored.KillNode(i)
		must(t, os.Remove(node.LogFile))
	}
	must(t, os.Remove(filepath.Join(dir, local.FileName)))
	pack(t, dir, filepath.Join(folder, clusterFile))
}

const recordedMembers = 12

func (s *site) playSwarm(firstMember int, duration string, flags ...string) {
	s.operate(append([]string{
		"swarm", "--dir", s.t.TempDir(), "--announce", s.Nodes[0].AnnounceURL, "--duration", duration, "--seed", strconv.Itoa(firstMember),
		"--first-member", strconv.Itoa(firstMember), "--members", strconv.Itoa(recordedMembers), "--old-torrents", "60", "--seeds-per-member", "10",
		"--releases", "10", "--crowd", "7", "--torrent-bytes", "2097152", "--uplink-bytes-per-sec", "4000000",
	}, flags...)...)
}

// writeStored notes what a swarm's members have. It first waits until a later trade has its verdict, since by then all their claims have reached the ledger.
func (s *site) writeStored(file string, firstMember int, trades uint32) (convicted int) {
	s.awaitMember(1, func(m api.Member) bool { return m.Verdicts >= trades })
	all := map[int]stored{}
	for member := firstMember; member < firstMember+recordedMembers; member++ {
		s.awaitMember(member, func(m api.Member) bool {
			all[member] = stored{m.Claimed, s.verdicts(member)}
			convicted += int(min(m.GuiltyVerdicts, 1))
			return true
		})
	}
	text, err := json.Marshal(all)
	must(s.t, errors.Join(err, os.WriteFile(file, text, 0o644)))
	return convicted
}

func pack(t *testing.T, dir, path string) {
	t.Helper()
	file, err := os.Create(path)
	must(t, err)
	archive := zip.NewWriter(file)
	must(t, errors.Join(archive.AddFS(os.DirFS(dir)), archive.Close(), file.Close()))
}
