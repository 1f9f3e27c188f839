package endtoend_test

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/local/localtest"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

// followed is a continuous backup.
type followed struct {
	dest, identity, recipient string
	stop                      func() error
}

// follow returns once the backup has a restore point.
func (s *site) follow(dest string, flags ...string) *followed {
	f := &followed{dest: dest, identity: filepath.Join(s.t.TempDir(), "key")}
	f.recipient = strings.TrimSpace(run(s.t, "keygen", f.identity))
	f.stop = background(s.t, localtest.Binary(s.t), append(f.command(s), flags...)...)
	s.awaitBackedUp()
	return f
}

func (f *followed) command(s *site) []string {
	return []string{"backup", "--follow", f.dest, "--recipient", f.recipient, "--api", strings.Join(s.APIURLs(), ","), "--token", s.Token}
}

var backupLag = regexp.MustCompile(`\nlanternhold_backup_lag_seconds (.*)`)

// awaitBackedUp waits until the metric says that the present can be restored.
func (s *site) awaitBackedUp() {
	s.t.Helper()
	began := time.Now()
	eventually(s.t, func() error {
		waited := time.Since(began).Seconds()
		metrics, err := s.api.Do(s.t.Context(), http.MethodGet, "/metrics", "", nil)
		must(s.t, err)
		if lag, _ := strconv.ParseFloat(string(backupLag.FindSubmatch(metrics)[1]), 64); lag < waited {
			return nil
		}
		return fmt.Errorf("the backup stays behind:%s", backupLag.Find(metrics))
	})
}

// restore starts a cluster of one node from the backup.
func (f *followed) restore(t *testing.T, flags ...string) *site {
	t.Helper()
	dir := filepath.Join(t.TempDir(), "restored")
	t.Log(run(t, append([]string{"restore", f.dest, "--identity", f.identity, "--dir", dir, "--nodes", "1"}, flags...)...))
	return newSite(t, &localtest.Start(t, local.Options{Dir: dir}).Description)
}

func failsWith(t *testing.T, want string, args ...string) {
	t.Helper()
	if output, err := exec.CommandContext(t.Context(), localtest.Binary(t), args...).CombinedOutput(); err == nil || !strings.Contains(string(output), want) {
		t.Errorf("lanternhold %s ended with %v, and should have said %q:\n%s", args[0], err, want, output)
	}
}

// Of four nodes each lacks some shards, so the follower's node also reads from the others.
func TestAContinuousBackupOutlivesItsNodeAndThenAllOfThem(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	lost := localtest.Start(t, local.Options{Cluster: quick, Nodes: 4})
	s := newSite(t, &local.Description{Token: lost.Token, Nodes: slices.Clone(lost.Nodes)})
	r := startRuns(s, 0)
	defer r.stopping.Store(true)
	s.awaitMember(1, func(m api.Member) bool { return m.Claimed > 0 })
	f := s.follow(t.TempDir(), "--retention", "8s")
	lost.KillNode(0)
	s.awaitMember(1, func(m api.Member) bool { return m.Verdicts > 0 })
	held := r.progress()
	s.awaitBackedUp()
	for node := 1; node < len(lost.Nodes); node++ {
		lost.KillNode(node)
	}
	must(t, f.stop())

	run(t, "verify", f.dest, "--identity", f.identity)
	s = f.restore(t)
	s.requireExact(held, r.progress())
	s.awaitMember(1, func(m api.Member) bool { return s.judged(m) == m.Claimed })
	s.replay()
	failsWith(t, "another cluster", f.command(s)...)
}

func TestARestoreUndoesAnEntryOfTheAuditLogAndKeepsAllBeforeIt(t *testing.T) {
	t.Parallel()
	s := newSite(t, &localtest.Start(t, local.Options{Cluster: quick, Nodes: 1}).Description)
	f := s.follow(t.TempDir())
	s.register(2, id20(1))
	s.trade(0, "started")
	s.trade(700, "")
	_, err := api.EraseMember.Call(t.Context(), s.api, &api.MemberRef{ID: 1})
	must(t, err)
	page, err := api.AuditLog.Call(t.Context(), s.api, new(api.LogListing))
	must(t, err)
	erasure := page.Entries[slices.IndexFunc(page.Entries, func(e api.LogEntry) bool { return e.Action == "members.erase" })]
	must(t, f.stop())

	s = f.restore(t, "--before-entry", fmt.Sprint(erasure.N))
	s.awaitMember(1, func(m api.Member) bool { return m.Claimed == 700 })
	s.trade(900, "") // which counts only if the peer's record was not erased
	s.awaitMember(1, func(m api.Member) bool { return m.Claimed == 900 })
}

func TestAContinuousBackupsCommandsRefuseWhatCannotWork(t *testing.T) {
	t.Parallel()
	s := newSite(t, &localtest.Start(t, local.Options{Cluster: quick, Nodes: 1}).Description)
	f, dir, otherKey := s.follow(t.TempDir()), filepath.Join(t.TempDir(), "restored"), filepath.Join(t.TempDir(), "key")
	must(t, f.stop())
	other := *f
	other.recipient = strings.TrimSpace(run(t, "keygen", otherKey))
	restore := slices.Clip([]string{"restore", f.dest, "--dir", dir})
	for want, args := range map[string][]string{
		"exists":                {"keygen", otherKey},
		"needs a --recipient":   {"backup", "--follow", dir},
		"is not encrypted":      {"backup", dir, "--recipient", f.recipient},
		"must be a public key":  {"backup", "--follow", dir, "--recipient", "age1x"},
		"other recipients":      other.command(s),
		"HTTP 401":              f.command(&site{Description: &local.Description{Token: "wrong", Nodes: s.Nodes}}),
		"no continuous backup":  {"verify", t.TempDir(), "--identity", f.identity},
		"needs --identity":      restore,
		"not among":             append(restore, "--identity", otherKey),
		"does not cover 2001":   append(restore, "--identity", f.identity, "--until", "2001-02-03T04:05:06.7+02:00"),
		"does not cover 2999":   append(restore, "--identity", f.identity, "--until", "2999-02-03T04:05:06Z"),
		"taken the backup back": append(restore, "--identity", f.identity, "--lost-at", "2999-02-03T04:05:06Z"),
		"of an entry 99 in the": append(restore, "--identity", f.identity, "--before-entry", "99"),
	} {
		failsWith(t, want, args...)
	}
	must(t, os.Remove(filepath.Join(f.dest, "head.json")))
	failsWith(t, "head.json is missing", "verify", f.dest, "--identity", f.identity)
	failsWith(t, "head.json is missing", append(restore, "--identity", f.identity)...)
	if _, err := os.Stat(dir); err == nil {
		t.Error("a command that failed has made its folder")
	}
	run(t, append(restore, "--identity", f.identity, "--allow-gaps")...)
}

func TestByDefaultOnlyTheOwnersFollowerMakesABackupThatRestores(t *testing.T) {
	t.Parallel()
	s := newSite(t, &localtest.Start(t, local.Options{Cluster: quick, Nodes: 1}).Description)
	secondKey := filepath.Join(t.TempDir(), "key")
	f := s.follow(t.TempDir(), "--recipient", run(t, "keygen", secondKey))
	must(t, f.stop())
	for _, key := range []string{f.identity, secondKey} {
		if shown := run(t, "verify", f.dest, "--identity", key); !regexp.MustCompile(`(?i)authentic\W+(true|yes)`).MatchString(shown) {
			t.Errorf("the owner's backup is not checked:\n%s", shown)
		}
	}

	if text, err := os.ReadFile(f.identity); err != nil || !regexp.MustCompile(`\nAGE-SECRET-KEY\S+\n$`).Match(text) {
		t.Errorf("the key file does not end with the private key: %v", err)
	}

	forged := followed{dest: t.TempDir(), recipient: f.recipient}
	background(t, "env", append([]string{"XDG_CONFIG_HOME=" + t.TempDir(), "HOME=" + t.TempDir(), localtest.Binary(t)}, forged.command(s)...)...)
	eventually(t, func() error {
		return exec.CommandContext(t.Context(), localtest.Binary(t), "verify", forged.dest, "--identity", f.identity, "--allow-unsigned").Run()
	})
	failsWith(t, "was not signed", "restore", forged.dest, "--identity", f.identity, "--dir", filepath.Join(t.TempDir(), "restored"))
}
