//go:build debian

package main

import (
	"bytes"
	"database/sql"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/blackbox/record"
	"github.com/lanternhold/lanternhold/blackbox/workload"
)

// siteRows is how many members and torrents the site has. A bridge removes any
// others from the tracker, so it exceeds what the workload comes to import.
const siteRows = 3000

// site is a UNIT3D database in MariaDB, with two bridges.
type site struct {
	*cluster
	db *sql.DB
	// The database is the first of the processes.
	commands [3][]string
	pids     [3]int
}

func newSite(c *cluster) *site {
	dir, err := os.MkdirTemp("", "db") // a socket's path must be short
	c.must(err)
	c.t.Cleanup(func() { os.RemoveAll(dir) })
	flags := []string{"--no-defaults", "--datadir=" + dir, "--tmpdir=" + c.t.TempDir(), "--user=root"}
	execute(c.t, append([]string{"mariadb-install-db"}, flags...)...)
	socket := filepath.Join(dir, "s")
	dsn := "root@unix(" + socket + ")/test"

	s := &site{cluster: c}
	s.commands[0] = append(append([]string{"/usr/sbin/mariadbd"}, flags...), "--skip-networking", "--socket="+socket)
	s.pids[0] = c.spawn(syscall.SIGKILL, s.commands[0]...)
	s.db, err = openSite(dsn + "?multiStatements=true")
	c.must(err)
	c.t.Cleanup(func() { s.db.Close() })
	c.await("the database", func() bool { return s.db.Ping() == nil })
	s.populate()

	apis := strings.Join([]string{c.Nodes[0].APIURL, c.Nodes[1].APIURL, c.Nodes[2].APIURL}, ",")
	for i := 1; i < len(s.pids); i++ {
		s.commands[i] = []string{c.binary, "bridge", "unit3d", "--enforcement=convict", "--api", apis, "--token", c.Token, "--database", dsn,
			"--torrents", c.t.TempDir(), "--listen", "127.0.0.1:0", "--site-key", strings.Repeat("k", 32)}
		s.pids[i] = c.spawn(syscall.SIGKILL, s.commands[i]...)
	}
	c.await("the move", func() bool {
		var movedIn bool
		return s.db.QueryRow("SELECT moved_in FROM lanternhold_state").Scan(&movedIn) == nil && movedIn
	})
	return s
}

func (s *site) populate() {
	statements, err := os.ReadFile("../internal/endtoend/testdata/unit3d.sql")
	s.must(err)
	script := bytes.NewBuffer(statements)
	s.must(workload.WriteSiteRows(script, siteRows, siteRows))
	_, err = s.db.Exec(script.String())
	s.must(err)
}

// crash kills the database or a bridge, and starts it again.
func (s *site) crash(process int) {
	s.killProcess(s.pids[process])
	s.pids[process] = s.spawn(syscall.SIGKILL, s.commands[process]...)
}

func TestABridgedSiteIsPaidOnceThroughFaults(t *testing.T) {
	n := &nemesis{cluster: newCluster(t, build(t))}
	s := newSite(n.cluster)
	size := small
	size.Site = s.db
	_, r := n.record(size, func() {
		for round := range 2 * len(s.pids) {
			node := round % len(n.Nodes)
			n.restart("kill", func() { s.crash(round % len(s.pids)) }, node)
			time.Sleep(2 * time.Second)
			s.crash(1 + round%2)
		}
		n.forget("empty disk of A", 2, 0, 1, t.TempDir())
	})
	paid := slices.DeleteFunc(r.Payments, func(p record.Payment) bool { return p.Site.Awarded == 0 })
	if len(paid) < small.Members/2 {
		t.Errorf("the site paid only %d members", len(paid))
	}
}
