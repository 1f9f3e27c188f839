//go:build debian

package endtoend_test

import (
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/local/localtest"
)

// ownSite is the database of a site with its own code, and the example that joins it to a cluster.
type ownSite struct {
	t    *testing.T
	file string
}

func (o ownSite) sql(statement string) string {
	o.t.Helper()
	const program = "import sqlite3, sys; print(sqlite3.connect(sys.argv[1], 60, isolation_level=None).execute(sys.argv[2]).fetchall())"
	output, err := exec.CommandContext(o.t.Context(), "/usr/bin/python3", "-c", program, o.file, statement).CombinedOutput()
	if err != nil {
		o.t.Fatalf("%s: %v: %s", statement, err, output)
	}
	return strings.TrimSpace(string(output))
}

func (o ownSite) await(query, want string) {
	o.t.Helper()
	eventually(o.t, func() error {
		if got := o.sql(query); got != want {
			return fmt.Errorf("%s: got %s, want %s", query, got, want)
		}
		return nil
	})
}

func (o ownSite) start(s *site, token string) *process {
	return startProcess(o.t, "env", "LANTERNHOLD_API="+strings.Join(s.APIURLs(), ","), "LANTERNHOLD_TOKEN="+token, "/usr/bin/python3", "../../examples/own_site.py", o.file)
}

func TestTheExampleSiteAppliesTheFeedExactlyOnce(t *testing.T) {
	t.Parallel()
	const step, rounds, bonus, corrected, totals = 1 << 20, 6, 7, 1000, "SELECT uploaded, downloaded FROM users WHERE id <= 2 ORDER BY id"
	cluster := localtest.Start(t, local.Options{Cluster: quick})
	s, o := newSite(t, &local.Description{Token: cluster.Token, Nodes: slices.Clone(cluster.Nodes)}), ownSite{t, filepath.Join(t.TempDir(), "site.db")}
	issued, err := api.PutToken.Call(t.Context(), s.api, &api.SiteToken{NameRef: api.NameRef{Name: "site"}, Scopes: []string{"manage", "feed"}})
	must(t, err)
	_, err = api.ChangePolicy.Call(t.Context(), s.api, &api.PolicyChange{Enforcement: new(model.EnforceObserve)})
	must(t, err)
	s.register(0, id20(1))
	o.sql("CREATE TABLE users (id INTEGER PRIMARY KEY, passkey TEXT, enabled INTEGER, uploaded INTEGER, downloaded INTEGER)")
	o.sql(fmt.Sprintf("INSERT INTO users VALUES (1, '%s', 1, 0, 0), (2, '%s', 1, 0, 0), (3, 'too short', 1, 0, 0), (4, '%s', 1, 0, 0)", passkey(1), passkey(2), passkey(4)))
	o.sql(fmt.Sprintf("INSERT INTO users VALUES (5, NULL, NULL, 0, 0), (6, '%s', 1, 0, 0)", passkey(6)))
	example := o.start(s, issued.Token)
	example.awaitLog("member 3 is not registered")
	s.trade(0, "started")

	backup := filepath.Join(t.TempDir(), "backup.zip")
	for round := int64(1); round <= rounds; round++ {
		s.trade(round*step, "")
		o.sql(fmt.Sprint("UPDATE users SET uploaded = uploaded + ", bonus, " WHERE id = 1")) // the site's own shop
		if round == 1 {
			run(t, "backup", "--api", s.Nodes[0].APIURL, "--token", s.Token, backup)
		}
		if round == rounds/2 {
			cluster.KillNode(0)
			s.Nodes[0], s.Nodes[1] = s.Nodes[1], s.Nodes[0] // for announces; the example keeps its order
		}
		o.await("SELECT downloaded FROM users WHERE id = 2", fmt.Sprintf("[(%d,)]", round*step))
		example.kill()
		example.start()
	}
	want := func(traded, more int64) string {
		return fmt.Sprintf("[(%d, 0), (0, %d)]", traded+rounds*bonus+more, traded)
	}
	o.await(totals, want(rounds*step, 0))

	// A transaction that fails leaves neither credit nor cursor behind.
	o.sql("CREATE TRIGGER broken BEFORE UPDATE ON lanternhold_cursor WHEN (SELECT SUM(upload_corrected) FROM lanternhold_credit) <> 0 BEGIN SELECT RAISE(FAIL, 'disk full'); END")
	_, err = api.Correct.Call(t.Context(), s.api, &api.CorrectionRequest{MemberRef: api.MemberRef{ID: 1}, Upload: corrected, Reason: "A prize"})
	must(t, err)
	example.awaitLog("disk full")
	example.kill()
	o.await(totals, want(rounds*step, 0))
	o.sql("DROP TRIGGER broken")
	example.start()
	o.await(totals, want(rounds*step, corrected))

	o.sql(fmt.Sprintf("UPDATE users SET passkey = '%s' WHERE id = 3", passkey(3)))
	o.sql("DELETE FROM users WHERE id = 4")
	o.sql(fmt.Sprintf("UPDATE users SET passkey = '%s', enabled = 1 WHERE id = 5", passkey(5)))
	s.awaitMember(6, func(m api.Member) bool { return !m.Disabled })
	o.sql("UPDATE users SET passkey = NULL WHERE id = 6")
	awaitMembers := func() {
		s.awaitMember(5, func(m api.Member) bool { return !m.Disabled })
		s.awaitMember(6, func(m api.Member) bool { return m.Disabled })
		s.awaitMember(3, func(m api.Member) bool { return !m.Disabled })
		s.awaitMember(4, func(m api.Member) bool { return m.Disabled })
	}
	awaitMembers()

	// The restored cluster lacks those changes and the correction, and counts most of the bytes again.
	example.kill()
	cluster.Stop()
	dir := filepath.Join(t.TempDir(), "restored")
	run(t, "restore", backup, "--dir", dir, "--nodes", "1")
	s = newSite(t, &localtest.Start(t, local.Options{Dir: dir}).Description)
	o.start(s, issued.Token)
	awaitMembers()
	s.trade((rounds+1)*step, "")
	s.awaitMember(1, func(m api.Member) bool { return m.Awarded == (rounds+1)*step })
	o.await("SELECT uploaded FROM users WHERE id = 1", fmt.Sprintf("[(%d,)]", (rounds+1)*step+rounds*bonus))
}

func TestTheExampleSiteKeepsUpWithManyMembersAndStopsIfItsDatabaseForgetsOne(t *testing.T) {
	t.Parallel()
	const members = 25_000
	s, o := newSite(t, &localtest.Start(t, local.Options{Cluster: quick, Nodes: 1}).Description), ownSite{t, filepath.Join(t.TempDir(), "site.db")}
	s.register(0, id20(1))
	o.sql("CREATE TABLE users (id INTEGER PRIMARY KEY, passkey TEXT, enabled INTEGER, uploaded INTEGER, downloaded INTEGER)")
	o.sql(fmt.Sprintf("WITH RECURSIVE n(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM n WHERE id < %d) INSERT INTO users SELECT id, printf('x%%031d', id), 1, 0, 0 FROM n", members))
	example := o.start(s, s.Token)
	awaitOwner := func(key string, member int) {
		eventually(t, func() error {
			found, err := s.api.Do(t.Context(), http.MethodGet, "/v1/passkeys/"+key, "", nil)
			if !strings.Contains(string(found), fmt.Sprintf(`"id":%d,`, member)) || strings.Contains(string(found), `"disabled":true`) {
				return fmt.Errorf("the passkey of member %d gives %s (%v)", member, found, err) //nolint:errorlint // it may be nil
			}
			return nil
		})
	}
	awaitOwner(fmt.Sprintf("x%031d", members), members)
	if log, err := s.api.Do(t.Context(), http.MethodGet, "/v1/audit-log", "", nil); err != nil || strings.Count(string(log), `"action"`) > 20 {
		t.Errorf("the audit log has %d entries (%v)", strings.Count(string(log), `"action"`), err)
	}

	// An erased member's row is refused for good, and holds up no other.
	_, err := api.EraseMember.Call(t.Context(), s.api, &api.MemberRef{ID: 3})
	must(t, err)
	o.sql("UPDATE users SET enabled = 0 WHERE id = 3")
	example.awaitLog("member 3 is not registered")
	o.sql("UPDATE users SET passkey = printf('x%031d', 3 - id) WHERE id <= 2")
	awaitOwner(fmt.Sprintf("x%031d", 1), 2)
	awaitOwner(fmt.Sprintf("x%031d", 2), 1)

	o.await("SELECT id FROM lanternhold_loading", "[]")
	dump := filepath.Join(t.TempDir(), "dump.db")
	o.sql("VACUUM INTO '" + dump + "'")
	o.sql(fmt.Sprintf("INSERT INTO users VALUES (NULL, '%s', 1, 0, 0)", passkey(members+1)))
	awaitOwner(passkey(members+1), members+1)
	s.announce(peer{member: members + 1, hash: id20(1), left: torrentBytes, event: "started"})
	s.announce(peer{member: members + 1, hash: id20(1), downloaded: 1000, left: torrentBytes - 1000})
	o.await("SELECT SUM(downloaded) FROM users", "[(1000,)]")
	example.kill()
	o.file = dump
	o.sql(fmt.Sprintf("INSERT INTO users VALUES (NULL, '%s', 1, 0, 0)", passkey(7)))
	o.sql("DROP TABLE lanternhold_loading") // the example of 0.7.0 has none
	o.start(s, s.Token).awaitLog(fmt.Sprintf("totals of member %d, whom this database has never registered", members+1))
	o.await("SELECT SUM(downloaded) FROM users", "[(0,)]")

	// It goes on if the row is that member's, as when the site has registered a newcomer itself.
	o.sql(fmt.Sprintf("UPDATE users SET passkey = '%s' WHERE id = %d", passkey(members+1), members+1))
	example = o.start(s, s.Token)
	o.await("SELECT SUM(downloaded) FROM users", "[(1000,)]")

	// A ban is not to be inherited either.
	example.kill()
	connection := []string{"--api", s.Nodes[0].APIURL, "--token", s.Token}
	run(t, append([]string{"member", "set", "30000", "--passkey", passkey(30000)}, connection...)...)
	run(t, append([]string{"member", "ban", "30000", "--without-case", "--reason", "Rudeness"}, connection...)...)
	o.start(s, s.Token).awaitLog("totals of member 30000, whom")
}

func TestTheExampleSitePaysARowThatWasAwayAndForgetsWhatARestoreLost(t *testing.T) {
	t.Parallel()
	const shown = "SELECT uploaded, banned FROM users JOIN lanternhold_credit USING (id)"
	cluster := localtest.Start(t, local.Options{Cluster: quick, Nodes: 1})
	s, o := newSite(t, &cluster.Description), ownSite{t, filepath.Join(t.TempDir(), "site.db")}
	issued, err := api.PutToken.Call(t.Context(), s.api, &api.SiteToken{NameRef: api.NameRef{Name: "site"}, Scopes: []string{"manage", "feed"}})
	must(t, err)
	row := fmt.Sprintf("INSERT INTO users VALUES (1, '%s', 1, 0, 0)", passkey(1))
	o.sql("CREATE TABLE users (id INTEGER PRIMARY KEY, passkey TEXT, enabled INTEGER, uploaded INTEGER, downloaded INTEGER)")
	o.sql(row)
	example := o.start(s, issued.Token)
	s.awaitMember(1, func(m api.Member) bool { return !m.Disabled })
	backup, connection := filepath.Join(t.TempDir(), "backup.zip"), []string{"--api", s.Nodes[0].APIURL, "--token", s.Token}
	run(t, append([]string{"backup", backup}, connection...)...)

	o.sql("DELETE FROM users")
	run(t, append([]string{"member", "correct", "1", "--upload=1000", "--reason", "A prize"}, connection...)...)
	run(t, append([]string{"member", "ban", "1", "--without-case", "--reason", "Rudeness"}, connection...)...)
	o.await("SELECT upload_corrected FROM lanternhold_credit", "[(1000,)]")
	o.sql(row)
	o.await(shown, "[(1000, 1)]")

	example.kill()
	cluster.Stop()
	dir := filepath.Join(t.TempDir(), "restored")
	run(t, "restore", backup, "--dir", dir, "--nodes", "1")
	o.start(newSite(t, &localtest.Start(t, local.Options{Dir: dir}).Description), issued.Token)
	o.await(shown, "[(0, 0)]")
}

func TestKnownBugTheExampleLetsLostUploadSwallowNewUploadOnAnyTorrent(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Options{Cluster: quick, Nodes: 1})
	s, o := newSite(t, &cluster.Description), ownSite{t, filepath.Join(t.TempDir(), "site.db")}
	issued, err := api.PutToken.Call(t.Context(), s.api, &api.SiteToken{NameRef: api.NameRef{Name: "site"}, Scopes: []string{"manage", "feed"}})
	must(t, err)
	_, err = api.ChangePolicy.Call(t.Context(), s.api, &api.PolicyChange{Enforcement: new(model.EnforceObserve)})
	must(t, err)
	s.register(1, id20(1), id20(2))
	o.sql("CREATE TABLE users (id INTEGER PRIMARY KEY, passkey TEXT, enabled INTEGER, uploaded INTEGER, downloaded INTEGER)")
	o.sql(fmt.Sprintf("INSERT INTO users VALUES (1, '%s', 1, 0, 0)", passkey(1)))
	example, backup := o.start(s, issued.Token), filepath.Join(t.TempDir(), "backup.zip")
	seed := func(torrent int, uploaded int64) {
		s.announce(peer{member: 1, hash: id20(torrent), uploaded: uploaded})
	}
	seed(1, 0)
	seed(2, 0)
	run(t, "backup", "--api", s.Nodes[0].APIURL, "--token", s.Token, backup)
	seed(1, 12000)
	o.await("SELECT uploaded FROM users", "[(12000,)]")

	example.kill()
	cluster.Stop()
	dir := filepath.Join(t.TempDir(), "restored")
	run(t, "restore", backup, "--dir", dir, "--nodes", "1")
	s = newSite(t, &localtest.Start(t, local.Options{Dir: dir}).Description)
	o.start(s, issued.Token)
	seed(2, 13000)
	o.await("SELECT uploaded > 12000 FROM users", "[(1,)]")
	paid := o.sql("SELECT uploaded FROM users")
	knownbug.ExpectUnsized(t, paid == "[(25000,)]", "the site has %s of 25000 bytes", paid)
}
