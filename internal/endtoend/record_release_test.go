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
	"strconv"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/held"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/local/localtest"
)

var record = flag.String("record", "", "write what this build stores to a new folder of this name in testdata/released")

// TestRecordRelease plays a ring under audit and a day of staff's work on three nodes, splits their shards, and backs them up in both ways. The data
// directories are a restore of that, so that they have full snapshots, killed after more of the same and a split, so that they have logs to apply.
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
	paths := s.staffWork(11)
	s.operate("cluster", "split", "--torrent-shards", "6")
	s.register(2, id20(1))
	s.trade(0, "started")
	s.trade(1<<20, "")
	if s.writeStored(filepath.Join(folder, expectedFile), 101, 1) == 0 {
		t.Fatal("nobody was convicted, so the data would cover too little")
	}
	s.writeAnswers(filepath.Join(folder, answersFile), paths)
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
	paths = s.staffWork(21)
	s.operate("cluster", "split", "--torrent-shards", "12")
	s.trade(2<<20, "stopped")
	s.writeStored(filepath.Join(folder, tailFile), 201, 2)
	s.writeAnswers(filepath.Join(folder, tailAnswersFile), paths)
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
	s.writeJSON(file, all)
	return convicted
}

// staffWork has five members from the first on meet what a swarm does not: a repricing, an owner's multiplier, a free download without
// a proof, a bought token, held bytes and their release, a note, and a ban in the site's words. It returns the API's paths that show them.
func (s *site) staffWork(first int) (paths []string) {
	owner, leecher, freeLeecher, inflater, flooder := first, first+1, first+2, first+3, first+4
	priced, free, lonely := id20(first), id20(first+1), id20(first+2)
	id, hex := strconv.Itoa, func(hash string) string { return fmt.Sprintf("%x", hash) }
	s.register(flooder, priced, free, lonely)
	s.operate("torrent", "set", hex(priced), "--owner", id(owner))
	s.operate("torrent", "set", hex(free), "--freeleech")
	s.operate("policy", "site", "--multipliers", "replace", "--owner-up-percent", "150")
	token := fmt.Appendf(nil, `{"tokens":[{"member":%d,"info_hash":%q,"bought_at":%d}]}`, flooder, hex(priced), time.Now().UnixMilli())
	must(s.t, s.api.JSON(s.t.Context(), http.MethodPost, "/v1/freeleech-tokens", json.RawMessage(token), nil))
	move := func(total int64, event string) {
		for hash, downloader := range map[string]int{priced: leecher, free: freeLeecher} {
			s.announce(peer{member: owner, hash: hash, uploaded: total, event: event})
			s.announce(peer{member: downloader, hash: hash, downloaded: total, left: torrentBytes - total, event: event})
		}
		s.announce(peer{member: inflater, hash: lonely, uploaded: total, event: event})
	}
	move(0, "started")
	from := time.Now().Add(-time.Second).UTC().Format(time.RFC3339)
	s.operate("policy", "site", "--up-percent", "300")
	move(8<<20, "")
	move(16<<20, "")
	s.operate("policy", "site", "--up-percent", "100")
	move(24<<20, "")
	to := time.Now().Add(time.Second).UTC().Format(time.RFC3339)
	s.awaitMember(owner, func(m api.Member) bool { return m.Claimed == 48<<20 && m.Pending == 0 })
	s.awaitMember(inflater, func(m api.Member) bool { return m.Claimed == 24<<20 && m.Pending == 0 })
	s.operate("change", "reprice", "--from", from, "--to", to, "--reason", "A slip of the hand")
	choice := held.Choice{Members: []model.MemberID{model.MemberID(inflater)}}
	preview, err := api.PreviewRelease.Call(s.t.Context(), s.api, &choice)
	must(s.t, err)
	receipt, err := api.ReleaseHeld.Call(s.t.Context(), s.api, &held.Order{Choice: choice, Seen: preview.Seen, Reason: "Our outage"})
	if err != nil || receipt.Bytes == 0 {
		s.t.Fatalf("the release paid %+v, so the data would cover too little: %v", receipt, err)
	}
	s.operate("policy", "word", "--banned", fmt.Sprint("See rule ", first), "--credit-stopped", "Your upload earns nothing")
	s.operate("cases", "note", id(flooder), "It floods the port")
	s.operate("member", "ban", id(flooder), "--without-case", "--reason", "A flood")
	paths = []string{"/v1/wording", "/v1/freeleech-tokens", fmt.Sprintf("/v1/members/%d/notes", flooder)}
	for member := first; member <= flooder; member++ {
		paths = append(paths, fmt.Sprintf("/v1/members/%d/entries", member))
	}
	return paths
}

func (s *site) writeAnswers(file string, paths []string) {
	answers := map[string]any{}
	for _, path := range paths {
		answer := s.readJSON(path)
		delete(answer, "next") // a history may grow
		answers[path] = answer
	}
	s.writeJSON(file, answers)
}

func (s *site) writeJSON(file string, value any) {
	text, err := json.Marshal(value)
	must(s.t, errors.Join(err, os.WriteFile(file, text, 0o644)))
}

func pack(t *testing.T, dir, path string) {
	t.Helper()
	file, err := os.Create(path)
	must(t, err)
	archive := zip.NewWriter(file)
	must(t, errors.Join(archive.AddFS(os.DirFS(dir)), archive.Close(), file.Close()))
}
