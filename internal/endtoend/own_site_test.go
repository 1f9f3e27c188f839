//go:build debian

package endtoend_test

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/core/model"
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
