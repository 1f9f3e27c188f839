package endtoend_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/backup/continuous"
	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/local/localtest"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

// These histories go wrong for any tracker that has lost them. Each test shows that, and that a continuous backup has them.

func (s *site) command(args ...string) {
	s.t.Helper()
	run(s.t, append(args, "--api", s.Nodes[0].APIURL, "--token", s.Token)...)
}

// restoreBothWays has something happen after a backup in one file, and during a continuous one.
func restoreBothWays(t *testing.T, happen func(*site)) (fromContinuous, fromFile *site) {
	s := newSite(t, &localtest.Start(t, local.Options{Cluster: quick, Nodes: 1}).Description)
	s.register(2, id20(1))
	f, file, dir := s.follow(t.TempDir()), filepath.Join(t.TempDir(), "backup.zip"), filepath.Join(t.TempDir(), "restored")
	s.trade(0, "started")
	s.command("backup", file)
	happen(s)
	must(t, f.stop())
	restoreAlone(t, file, dir)
	fromFile = newSite(t, &localtest.Start(t, local.Options{Dir: dir}).Description)
	return f.restore(t), fromFile
}

func TestADownloadUnderARuleThatIsNeverRepeatedStaysFreeInEitherBackup(t *testing.T) {
	t.Parallel()
	const free, paid = 5000, 7
	fromContinuous, fromFile := restoreBothWays(t, func(s *site) {
		s.command("member", "set", "2", "--down-percent", "0")
		s.trade(free, "")
		s.command("member", "set", "2", "--down-percent", "100")
	})
	for _, s := range []*site{fromContinuous, fromFile} {
		s.trade(free, "")
		s.trade(free+paid, "")
		s.command("policy", "site", "--moving-in=false")
		s.awaitMember(2, func(m api.Member) bool { return m.Downloaded == free+paid && m.Charged == paid })
	}
}

func TestUploadWhoseDownloadIsOnlyInAContinuousBackupIsPaid(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const total = 64 << 20
	fromContinuous, fromFile := restoreBothWays(t, func(s *site) {
		s.announce(peer{member: 2, hash: id20(1), downloaded: total, left: torrentBytes - total, event: "stopped"})
	})
	for _, s := range []*site{fromContinuous, fromFile} {
		s.announce(peer{member: 1, hash: id20(1), uploaded: total, event: "stopped"})
	}
	fromContinuous.awaitMember(1, func(m api.Member) bool { return m.Credited == total })
	fromFile.awaitMember(1, func(m api.Member) bool { return m.Verdicts > 0 && m.Pending == 0 && m.Held == total })
}

// The only replica returns with an old disk, at a path that has no restart marker. To the node that is a power cut.
func TestAContinuousBackupKeepsTheWritesThatOldDisksLack(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	dir, old := t.TempDir(), filepath.Join(t.TempDir(), "old")
	cluster := localtest.Start(t, local.Options{Dir: dir, Cluster: quick, Nodes: 1})
	s := newSite(t, &cluster.Description)
	s.register(2, id20(1))
	cluster.Stop()
	must(t, os.CopyFS(old, os.DirFS(dir)))
	cluster = localtest.Start(t, local.Options{Dir: dir})
	f := s.follow(t.TempDir())
	s.trade(0, "started")
	s.trade(900, "stopped")
	s.awaitMember(1, func(m api.Member) bool { return m.Verdicts > 0 })
	s.awaitBackedUp()
	cluster.Stop()
	must(t, os.RemoveAll(dir))
	localtest.Start(t, local.Options{Dir: old})
	s.awaitBackedUp()
	s.awaitMember(1, func(m api.Member) bool { return m.Claimed == 0 })
	must(t, f.stop())

	var summary struct{ Restorable []continuous.Period }
	_, fields, _ := strings.Cut(run(t, "verify", f.dest, "--identity", f.identity, "--json"), "{")
	if must(t, json.Unmarshal([]byte("{"+fields), &summary)); len(summary.Restorable) != 2 {
		t.Fatalf("the two histories make the periods %v", summary.Restorable)
	}
	s = f.restore(t, "--until", summary.Restorable[0].To)
	s.awaitMember(1, func(m api.Member) bool { return m.Claimed == 900 && s.judged(m) == 900 })
	s.replay()
}
