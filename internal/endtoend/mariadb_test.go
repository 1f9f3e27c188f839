//go:build debian

package endtoend_test

import (
	"bytes"
	"database/sql"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	_ "github.com/go-sql-driver/mysql"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/local/localtest"
)

const example = "../../examples/mariadb-consumer"

// startMariaDB returns a site's database after the example's schema and the given statements.
func startMariaDB(t *testing.T, statements string) (db *sql.DB, dsn string) {
	t.Helper()
	dir := t.TempDir()
	flags := []string{"--no-defaults", "--datadir=" + dir, "--user=root"}
	if output, err := exec.Command("mariadb-install-db", flags...).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	socket := filepath.Join(dir, "s")
	background(t, "/usr/sbin/mariadbd", append(flags, "--skip-networking", "--socket="+socket)...)
	dsn = "root@unix(" + socket + ")/test?multiStatements=true"
	db, err := sql.Open("mysql", dsn)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { db.Close() })
	eventually(t, db.Ping)
	schema, err := os.ReadFile(filepath.Join(example, "schema.sql"))
	if err == nil {
		_, err = db.Exec(string(schema) + statements)
	}
	if err != nil {
		t.Fatal(err)
	}
	return db, dsn
}

func buildConsumer(t *testing.T) string {
	consumer := filepath.Join(t.TempDir(), "consumer")
	if output, err := exec.Command("go", "build", "-o", consumer, example).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return consumer
}

func TestConsumerAppliesTheFeedOnceAcrossARestore(t *testing.T) {
	t.Parallel()
	const step = 1 << 20
	db, dsn := startMariaDB(t, "INSERT INTO users VALUES (1, 100, 0), (2, 0, 0)")
	consumer := buildConsumer(t)
	// Two consumers compete, and both are killed once the site has caught up.
	tradeAndConsume := func(s *site, total int64, event string) {
		t.Helper()
		args := append([]string{"MARIADB_DSN=" + dsn, "LANTERNHOLD_TOKEN=" + s.Token, consumer}, s.APIURLs()...)
		stops := []func() error{background(t, "env", args...), background(t, "env", args...)}
		s.trade(total, event)
		s.awaitMember(1, func(m api.Member) bool { return m.Awarded == total })
		eventually(t, func() error {
			var uploaded, downloaded int64
			err := db.QueryRow("SELECT SUM(uploaded), SUM(downloaded) FROM users").Scan(&uploaded, &downloaded)
			if err == nil && (uploaded != 100+total || downloaded != total) {
				err = fmt.Errorf("after %d bytes the site has %d up and %d down", total, uploaded, downloaded)
			}
			return err
		})
		for _, stop := range stops {
			_ = stop() // it reports the signal
		}
	}

	lost := localtest.Start(t, local.Options{Cluster: quick})
	s := newSite(t, &lost.Description)
	s.register(2, id20(1))
	s.trade(0, "started")
	tradeAndConsume(s, step, "")
	file, dir := filepath.Join(t.TempDir(), "backup.zip"), filepath.Join(t.TempDir(), "restored")
	run(t, "backup", "--api", s.Nodes[0].APIURL, "--token", s.Token, file)
	tradeAndConsume(s, 2*step, "")
	lost.Stop()

	run(t, "restore", "--dir", dir, file)
	s, _ = up(t, dir)
	tradeAndConsume(s, 3*step, "stopped")

	background(t, "env", "MARIADB_DSN="+dsn, "LANTERNHOLD_TOKEN="+s.Token, consumer, s.Nodes[0].APIURL)
	s.awaitMember(1, func(m api.Member) bool {
		var seededMs int64
		err := db.QueryRow("SELECT seeded_ms FROM lanternhold_activity WHERE member = 1").Scan(&seededMs)
		return err == nil && seededMs > 0 && seededMs == m.SeededMs
	})
}

// gazelle has the columns that the manual's export and the example use. Member 2 has no totals.
var gazelle = fmt.Sprintf(`
	CREATE TABLE users_main (ID INT PRIMARY KEY, torrent_pass CHAR(32), Enabled ENUM('0','1','2'), can_leech TINYINT);
	CREATE TABLE users_leech_stats (UserID INT PRIMARY KEY, Uploaded BIGINT UNSIGNED, Downloaded BIGINT UNSIGNED);
	CREATE TABLE torrents (ID INT PRIMARY KEY, info_hash BINARY(20), Size BIGINT, FreeTorrent ENUM('0','1','2'));
	INSERT INTO users_main VALUES (1, %q, '1', 0), (2, %q, '1', 1), (3, %q, '2', 1);
	INSERT INTO users_leech_stats VALUES (1, 100, 0);
	INSERT INTO torrents VALUES (1, %q, %d, '0'), (2, %q, 1, '1'), (3, %q, 1, '2')`,
	passkey(1), passkey(2), passkey(3), id20(1), int64(torrentBytes), id20(2), id20(3))

func TestGazelleMovesInWithItsRulesAndIsPaid(t *testing.T) {
	t.Parallel()
	const total = 1 << 20
	db, dsn := startMariaDB(t, gazelle)
	manual, err := os.ReadFile("../../docs/trying.md")
	if err != nil {
		t.Fatal(err)
	}
	socket := regexp.MustCompile(`unix\((.*)\)`).FindStringSubmatch(dsn)[1]
	export := exec.Command("mariadb", "--no-defaults", "--socket="+socket, "--user=root", "--batch", "--raw", "--skip-column-names", "test")
	export.Stdin = bytes.NewReader(regexp.MustCompile(`(?s)<<'SQL'\n(.*?)\nSQL\n`).FindSubmatch(manual)[1])
	lines, err := export.CombinedOutput()
	s := newSite(t, &localtest.Start(t, local.Options{Cluster: quick, Nodes: 1}).Description)
	if err := errors.Join(err, s.api.Import(t.Context(), lines)); err != nil {
		t.Fatalf("%v\n%s", err, lines)
	}
	for path, want := range map[string]string{
		"/v1/members/1": `"can_leech":false,"disabled":false`, "/v1/members/3": `"can_leech":true,"disabled":true`,
		fmt.Sprintf("/v1/torrents/%x", id20(2)): `"freeleech":true,"neutral":false`,
		fmt.Sprintf("/v1/torrents/%x", id20(3)): `"freeleech":false,"neutral":true`,
	} {
		if got, err := s.api.Do(t.Context(), http.MethodGet, path, "", nil); !bytes.Contains(got, []byte(want)) {
			t.Errorf("%s: got %s, %v", path, got, err)
		}
	}

	s.trade(0, "started")
	s.trade(total, "")
	background(t, "env", "MARIADB_DSN="+dsn, "LANTERNHOLD_TOKEN="+s.Token, buildConsumer(t), s.Nodes[0].APIURL)
	eventually(t, func() error {
		var paid, applied int64
		err := db.QueryRow("SELECT Uploaded, (SELECT charged FROM lanternhold_members WHERE id = 2) FROM users_leech_stats").Scan(&paid, &applied)
		if err == nil && (paid != 100+total || applied != 0) {
			err = fmt.Errorf("member 1 has %d, and %d pass for applied to a member without a row", paid, applied)
		}
		return err
	})
}
