//go:build debian

package endtoend_test

import (
	"bufio"
	"bytes"
	"cmp"
	"database/sql"
	_ "embed"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	_ "github.com/go-sql-driver/mysql"
	"github.com/redis/go-redis/v9"

	"github.com/lanternhold/lanternhold/internal/bridge/gazelle"
	"github.com/lanternhold/lanternhold/internal/load/swarm"
	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/local/freeport"
	"github.com/lanternhold/lanternhold/internal/local/localtest"
)

var mysqld = flag.String("mysqld", "", "the server of MySQL 8 or later, for the bridges' tests to use in place of MariaDB")

const siteKey, reportKey = "ssssssssssssssssssssssssssssssss", "rrrrrrrrrrrrrrrrrrrrrrrrrrrrrrrr"

// chooseConvict leaves a new cluster as it is.
const chooseConvict = "--enforcement=convict"

// family is a kind of site, as the tests drive it. Its tables have the columns, types and
// keys that its tracker and its jobs use.
type family struct {
	name, schema string
	// addMember takes an id and a passkey. addTorrent takes an id, an info hash in hex and a size.
	addMember, addTorrent string
	fileOf                func(id uint64) string
	// totals yields id, uploaded and downloaded.
	totals string
}

var gazelleSite = family{
	name: "gazelle", fileOf: gazelle.FileOf, totals: "SELECT UserID AS id, Uploaded AS uploaded, Downloaded AS downloaded FROM users_leech_stats",
	addMember:  "INSERT INTO users_main (ID, Username, torrent_pass) VALUES (%[1]d, 'user%[1]d', '%[2]s'); INSERT INTO users_leech_stats (UserID) VALUES (%[1]d);",
	addTorrent: "INSERT INTO torrents (ID, info_hash, Size) VALUES (%[1]d, x'%[2]s', %[3]d); INSERT INTO torrents_leech_stats (TorrentID) VALUES (%[1]d);",
	schema: `
CREATE TABLE users_main (ID INT PRIMARY KEY, Username VARCHAR(20) NOT NULL, torrent_pass CHAR(32) NOT NULL, Enabled ENUM('0','1','2') NOT NULL DEFAULT '1',
	can_leech TINYINT NOT NULL DEFAULT 1, Visible ENUM('1','0') NOT NULL DEFAULT '1', IP VARCHAR(15) NOT NULL DEFAULT '0.0.0.0');
CREATE TABLE users_leech_stats (UserID INT PRIMARY KEY REFERENCES users_main (ID), Uploaded BIGINT NOT NULL DEFAULT 0, Downloaded BIGINT NOT NULL DEFAULT 0);
CREATE TABLE torrents (ID INT PRIMARY KEY, info_hash BINARY(20) NOT NULL UNIQUE, Size BIGINT NOT NULL, FreeTorrent ENUM('0','1','2') NOT NULL DEFAULT '0');
CREATE TABLE torrents_leech_stats (TorrentID INT PRIMARY KEY REFERENCES torrents (ID) ON DELETE CASCADE, Seeders INT NOT NULL DEFAULT 0,
	Leechers INT NOT NULL DEFAULT 0, Snatched INT NOT NULL DEFAULT 0, Balance BIGINT NOT NULL DEFAULT 0, last_action DATETIME);
CREATE TABLE xbt_client_whitelist (peer_id VARCHAR(20));
CREATE TABLE xbt_files_users (fid INT, uid INT, peer_id BINARY(20), active BOOL NOT NULL, uploaded BIGINT NOT NULL DEFAULT 0, downloaded BIGINT NOT NULL DEFAULT 0,
	remaining BIGINT NOT NULL DEFAULT 0, corrupt BIGINT NOT NULL DEFAULT 0, upspeed INT NOT NULL DEFAULT 0, downspeed INT NOT NULL DEFAULT 0,
	timespent INT NOT NULL DEFAULT 0, announced INT NOT NULL DEFAULT 0, mtime INT NOT NULL DEFAULT 0, ip VARCHAR(15) NOT NULL DEFAULT '',
	useragent VARCHAR(51) NOT NULL DEFAULT '', PRIMARY KEY (fid, uid, peer_id), KEY (uid), KEY (mtime));
CREATE TABLE xbt_snatched (xbt_snatched_id INT AUTO_INCREMENT PRIMARY KEY, uid INT NOT NULL, fid INT NOT NULL, tstamp INT NOT NULL, IP VARCHAR(15) NOT NULL);
CREATE TABLE users_freeleeches (UserID INT, TorrentID INT, Time DATETIME NOT NULL, Expired BOOL NOT NULL DEFAULT 0, Downloaded BIGINT NOT NULL DEFAULT 0,
	PRIMARY KEY (UserID, TorrentID));`,
}

//go:embed testdata/unit3d.sql
var unit3dSchema string

var unit3dSite = family{
	name: "unit3d", fileOf: func(id uint64) string { return fmt.Sprint("f", id) }, totals: "SELECT id, uploaded, downloaded FROM users",
	addMember:  "INSERT INTO users (id, username, passkey) VALUES (%[1]d, 'user%[1]d', '%[2]s');",
	addTorrent: "INSERT INTO torrents (id, info_hash, size, name, file_name) VALUES (%[1]d, x'%[2]s', %[3]d, 'Torrent %[1]d', 'f%[1]d');",
	schema:     unit3dSchema,
}

// process is a program that a test may kill and start again.
type process struct {
	t       *testing.T
	args    []string
	command *exec.Cmd

	mu  sync.Mutex
	log []byte
}

func (p *process) Write(text []byte) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.log = append(p.log, text...)
	return p.t.Output().Write(text)
}

func (p *process) logged() string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return string(p.log)
}

func (p *process) awaitLog(part string) {
	p.t.Helper()
	eventually(p.t, func() error {
		if !strings.Contains(p.logged(), part) {
			return fmt.Errorf("the log lacks %q", part)
		}
		return nil
	})
}

func startProcess(t *testing.T, args ...string) *process {
	p := &process{t: t, args: args}
	p.start()
	t.Cleanup(p.kill)
	return p
}

func (p *process) start() {
	p.command = exec.Command(p.args[0], p.args[1:]...)
	p.command.Stderr = p
	must(p.t, p.command.Start())
}

func (p *process) kill() {
	_ = p.command.Process.Kill() // it may have ended
	_ = p.command.Wait()
}

// bridged is a site's database and torrent folder, and the cluster that is to serve it.
type bridged struct {
	*site
	family
	cluster      *local.Cluster
	stopCluster  func()
	db           *sql.DB
	database     *process
	dsn, folder  string
	calls        string // where the latest bridge listens
	bridgeOption []string
	markers      int
	proxyURL     string // if set, bridges reach the API through it
	// Only NexusPHP has these.
	redis       *redis.Client
	redisServer *process
}

func newBridged(t *testing.T, f family, options local.Options, databaseFlags ...string) *bridged {
	t.Helper()
	b := newDatabase(t, f, databaseFlags...)
	b.cluster = localtest.Start(t, options)
	b.site, b.stopCluster = newSite(t, &b.cluster.Description), func() { b.cluster.Stop() }
	return b
}

// newDatabase is newBridged without a cluster.
func newDatabase(t *testing.T, f family, databaseFlags ...string) *bridged {
	t.Helper()
	dir, err := os.MkdirTemp("", "db") // a socket's path must be short
	must(t, err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	flags := append([]string{"--no-defaults", "--datadir=" + dir, "--tmpdir=" + t.TempDir(), "--user=root"}, databaseFlags...)
	install, server := append([]string{"mariadb-install-db"}, flags...), append([]string{"/usr/sbin/mariadbd"}, append(flags, "--log-warnings=0")...)
	if *mysqld != "" {
		setUp := filepath.Join(t.TempDir(), "set-up.sql")
		must(t, os.WriteFile(setUp, []byte("CREATE DATABASE test;\n"), 0o600))
		server = append(append([]string{*mysqld}, flags...), "--mysqlx=off")
		install = append(slices.Clone(server), "--initialize-insecure", "--init-file="+setUp)
	}
	if output, err := exec.Command(install[0], install[1:]...).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	socket := filepath.Join(dir, "s")
	b := &bridged{family: f, dsn: "root@unix(" + socket + ")/test", folder: t.TempDir(), site: &site{t: t}, bridgeOption: []string{"--reconcile-every", "1s"}}
	b.database = startProcess(t, append(server, "--skip-networking", "--socket="+socket, "--log-error=log")...)
	b.db, err = sql.Open("mysql", b.dsn+"?multiStatements=true")
	must(t, err)
	t.Cleanup(func() { b.db.Close() })
	eventually(t, b.db.Ping)
	b.exec("%s", f.schema)
	// Bridges get only the rights that the manual asks for.
	if *mysqld == "" {
		b.exec("DELETE FROM mysql.db WHERE User = ''; FLUSH PRIVILEGES") // everyone may do anything in the database test
	}
	b.exec("CREATE USER bridge@localhost; GRANT SELECT, INSERT, UPDATE, DELETE, CREATE, CREATE TEMPORARY TABLES ON test.* TO bridge@localhost")
	b.dsn = strings.Replace(b.dsn, "root@", "bridge@", 1)
	if f.name == "nexusphp" {
		b.startRedis(socket + "r")
	}
	return b
}

func (b *bridged) exec(format string, values ...any) {
	b.t.Helper()
	_, err := b.db.Exec(fmt.Sprintf(format, values...))
	must(b.t, err)
}

func (b *bridged) addMembers(count int) {
	for id := 1; id <= count; id++ {
		b.exec(b.addMember, id, passkey(id))
	}
}

// publish adds a torrent's row and its file, and returns its raw info hash.
func (b *bridged) publish(id uint64, content *swarm.Content) string {
	path := filepath.Join(b.folder, b.fileOf(id))
	must(b.t, os.MkdirAll(filepath.Dir(path), 0o700))
	must(b.t, os.WriteFile(path, content.File("http://tracker.invalid/announce"), 0o600))
	hash := content.Torrent().InfoHash
	b.exec(b.addTorrent, id, hash, content.Size)
	return string(hash[:])
}

func (b *bridged) bridgeArgs() []string {
	addrs, err := freeport.Addrs("127.0.0.1", 1)
	must(b.t, err)
	b.calls = addrs[0]
	args := []string{
		"bridge", b.name, "--api", cmp.Or(b.proxyURL, strings.Join(b.APIURLs(), ",")), "--token", b.Token, "--database", b.dsn, "--torrents", b.folder,
		"--listen", b.calls, chooseConvict,
	}
	return slices.Concat(args, map[string][]string{
		"gazelle": {"--site-key", siteKey, "--report-key", reportKey}, "unit3d": {"--site-key", siteKey},
	}[b.name], b.folderOption(), b.bridgeOption)
}

func (b *bridged) folderOption() []string {
	return map[string][]string{"nexusphp": {"--site", b.folder}}[b.name]
}

func (b *bridged) startBridge() *process {
	return startProcess(b.t, append([]string{localtest.Binary(b.t)}, b.bridgeArgs()...)...)
}

// newSmallSite has one node, and as many members as torrents, which have no files.
func newSmallSite(t *testing.T, f family, count int) *bridged {
	return newBridged(t, f, local.Options{Cluster: quick, Nodes: 1}).filled(count)
}

// newQuietSite is newSmallSite with an interval in which no peer lapses.
func newQuietSite(t *testing.T, f family, count int) *bridged {
	options := local.Options{Cluster: quick, Nodes: 1}
	options.Interval *= 900
	return newBridged(t, f, options).filled(count)
}

func (b *bridged) filled(count int) *bridged {
	b.addMembers(count)
	for id := 1; id <= count; id++ {
		b.exec(b.addTorrent, id, fmt.Sprintf("%x", id20(id)), int64(torrentBytes))
	}
	return b
}

func (b *bridged) moveIn() *process {
	b.t.Helper()
	bridge := b.startBridge()
	b.awaitMoveIn()
	return bridge
}

// intercept shows see each request of the bridges that start from now on. It is passed on unless see answers it.
func (b *bridged) intercept(see func(http.ResponseWriter, *http.Request) (answered bool)) {
	node, err := url.Parse(b.Nodes[0].APIURL)
	must(b.t, err)
	onward := httputil.NewSingleHostReverseProxy(node)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !see(w, r) {
			onward.ServeHTTP(w, r)
		}
	}))
	b.t.Cleanup(proxy.Close)
	b.proxyURL = proxy.URL
}

func (b *bridged) backUp() (file string) {
	file = filepath.Join(b.t.TempDir(), "backup.zip")
	run(b.t, "backup", "--api", b.Nodes[0].APIURL, "--token", b.Token, file)
	return file
}

// restore replaces the cluster and the bridge, and waits for the move to end.
func (b *bridged) restore(file string, bridge *process, flags ...string) {
	b.t.Helper()
	bridge.kill()
	b.restoreCluster(file, flags...)
	b.moveIn()
}

func (b *bridged) restoreCluster(file string, flags ...string) {
	b.t.Helper()
	b.stopCluster()
	dir := filepath.Join(b.t.TempDir(), "restored")
	run(b.t, append([]string{"restore", "--dir", dir, file}, flags...)...)
	var stop func() error
	b.site, stop = up(b.t, dir)
	b.stopCluster = func() { must(b.t, stop()) }
}

// restoreWithRepeats restores twice, so that the feed cannot place the bridge's cursor, and repeats a day of transfers.
func (b *bridged) restoreWithRepeats(file string) {
	b.t.Helper()
	b.restoreCluster(file)
	b.restoreCluster(b.backUp())
}

// awaitPass returns once a pass that began after this call has sent its members, torrents and tokens.
func (b *bridged) awaitPass() {
	b.t.Helper()
	for range 3 {
		b.markers++
		b.exec(b.addMember, 1000+b.markers, passkey(1000+b.markers))
		b.awaitAPI("/v1/passkeys/"+passkey(1000+b.markers), `"id"`)
	}
}

func (b *bridged) requireAPI(path, part string) {
	b.t.Helper()
	must(b.t, b.shows(path, part))
}

func (b *bridged) awaitMoveIn() {
	b.t.Helper()
	b.await("SELECT moved_in FROM lanternhold_state", "1")
	b.awaitAPI("/v1/policy", `"moving_in":false`)
}

// rows returns a query's result, with spaces between columns and commas between rows.
func (b *bridged) rows(query string) (string, error) {
	rows, err := b.db.Query(query)
	if err != nil {
		return "", err
	}
	defer rows.Close()
	names, _ := rows.Columns()
	var all []string
	for rows.Next() {
		columns, targets := make([]string, len(names)), make([]any, len(names))
		for i := range columns {
			targets[i] = &columns[i]
		}
		if err := rows.Scan(targets...); err != nil {
			return "", err
		}
		all = append(all, strings.Join(columns, " "))
	}
	return strings.Join(all, ", "), rows.Err()
}

func (b *bridged) await(query, want string) {
	b.t.Helper()
	eventually(b.t, func() error {
		got, err := b.rows(query)
		if err == nil && got != want {
			err = fmt.Errorf("%s: got %q, want %q", query, got, want)
		}
		return err
	})
}

func (b *bridged) shows(path, part string) error {
	got, err := b.api.Do(b.t.Context(), http.MethodGet, path, "", nil)
	if !bytes.Contains(got, []byte(part)) {
		return fmt.Errorf("%s: got %s, %v, want %s", path, got, err, part) //nolint:errorlint // it may be nil
	}
	return nil
}

func (b *bridged) awaitAPI(path, part string) {
	b.t.Helper()
	eventually(b.t, func() error { return b.shows(path, part) })
}

// call writes a request to a socket with no Host header and reads until that closes, as Gazelle does.
func (b *bridged) call(method, target, body string) (status int, reply string) {
	b.t.Helper()
	conn, err := net.Dial("tcp", b.calls)
	must(b.t, err)
	defer conn.Close()
	_, err = fmt.Fprintf(conn, "%s %s HTTP/1.1\r\nConnection: Close\r\nContent-Length: %d\r\n\r\n%s", method, target, len(body), body)
	must(b.t, err)
	raw, err := io.ReadAll(conn)
	must(b.t, err)
	response, err := http.ReadResponse(bufio.NewReader(bytes.NewReader(raw)), nil)
	must(b.t, err)
	defer response.Body.Close()
	_, reply, _ = strings.Cut(string(raw), "\r\n\r\n")
	return response.StatusCode, reply
}

// forBothSites runs a test for the sites that make calls.
func forBothSites(t *testing.T, test func(*testing.T, family)) {
	forSites(t, test, gazelleSite, unit3dSite)
}

func forEverySite(t *testing.T, test func(*testing.T, family)) {
	forSites(t, test, gazelleSite, unit3dSite, nexusphpSite)
}

func forSites(t *testing.T, test func(*testing.T, family), families ...family) {
	t.Parallel()
	for _, f := range families {
		t.Run(f.name, func(t *testing.T) {
			t.Parallel()
			test(t, f)
		})
	}
}
