//go:build debian

package endtoend_test

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/load/swarm"
	"github.com/lanternhold/lanternhold/internal/sleep"
)

// journey is a UNIT3D site on 10.0.0.9, its old tracker, and the machines of its cluster.
type journey struct {
	*bridged
	web   computer
	nodes [3]computer
	// fill gives the manual's commands this site's addresses and secrets.
	fill       *strings.Replacer
	oldTracker *http.Server
}

const (
	journeyURL = "http://10.0.0.9:2710/announce/"
	// siteStandIns follow the computer's. The log has what nginx has told each client.
	siteStandIns = `php() { :; }
nginx() { /usr/sbin/nginx -p "$PWD" -e stderr -c nginx.conf "$@"; }
`
	siteNginx = `user root; pid nginx.pid; error_log nginx.log error; events {}
http { access_log access.log; include conf.d/*.conf; }`
)

func newJourney(t *testing.T) *journey {
	j := &journey{bridged: newDatabase(t, unit3dSite), web: newComputer(t)}
	j.folder = filepath.Join(j.web.root, "storage/app/files/torrents/files")
	j.web.run(`ip address add 10.0.1.1/24 dev lo; mkdir -p conf.d config ` + j.folder + `
		echo "<?php return ['external_tracker' => ['is_enabled' => false]];" >config/announce.php`)
	must(t, os.WriteFile(filepath.Join(j.web.root, "nginx.conf"), []byte(siteNginx), 0o600))
	j.web.run(siteStandIns + `echo 'server { listen 2710; location / { proxy_set_header X-Forwarded-For $remote_addr; proxy_pass http://127.0.0.1:34000; } }' >old.conf
		cp old.conf conf.d/tracker.conf; nginx >nginx.out 2>&1`)
	return j
}

// installCluster follows the manual, with windows of seconds. On one loopback, nginx comes from each node's own address.
func (j *journey) installCluster() {
	own := newComputer(j.t)
	own.run(strings.TrimSpace(printed(j.t, "install.md", "2. Make the credentials")[0]) + quickFlags + " --trusted-proxies 10.0.0.0/24")
	for i := range j.nodes {
		j.nodes[i] = setUpNode(own, i+1, true)
	}
	j.site = siteOf(own, len(j.nodes), 7001)
	eventually(j.t, func() error { return j.shows("/v1/cluster", `"fully_replicated":true`) })
}

// connect runs the manual's block that makes a token, and returns the one that sets the variables.
func (j *journey) connect(makeToken, variables, dsn string) string {
	token := regexp.MustCompile(`lh_[^"\s]+`).FindString(j.nodes[0].run(makeToken))
	j.fill = strings.NewReplacer("LANTERNHOLD_TOKEN=... lanternhold", "LANTERNHOLD_TOKEN="+j.Token+" lanternhold", "LANTERNHOLD_TOKEN=...", "LANTERNHOLD_TOKEN="+token,
		"user:password@tcp(db:3306)/site", dsn, "SITE_KEY=...", "SITE_KEY="+siteKey, "/var/www/html", j.web.root, "/etc/nginx", j.web.root)
	return siteStandIns + j.fill.Replace(variables)
}

// inBackground runs commands until they end, and leaves their output in a file.
func (j *journey) inBackground(name, commands string) (await func(part string) string) {
	j.web.run(fmt.Sprintf("(%s) >%s.out 2>&1 &", commands, name))
	return func(part string) (output string) {
		j.t.Helper()
		eventually(j.t, func() error {
			text, err := os.ReadFile(filepath.Join(j.web.root, name+".out"))
			if output = string(text); err == nil && !strings.Contains(output, part) {
				err = fmt.Errorf("%s has not said %q:\n%s", name, part, text)
			}
			return err
		})
		return output
	}
}

// startOldTracker counts as UNIT3D's own does: the rise of a peer's counters above its row goes to its member.
func (j *journey) startOldTracker() {
	listener, err := net.Listen("tcp", "127.0.0.1:34000")
	must(j.t, err)
	var one sync.Mutex
	j.oldTracker = &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		one.Lock()
		defer one.Unlock()
		q := r.URL.Query()
		if !q.Has("peer_id") {
			http.NotFound(w, r)
			return
		}
		_, err := j.db.Exec(fmt.Sprintf(`BEGIN;
			SET @member = (SELECT id FROM users WHERE passkey = '%s'), @torrent = (SELECT id FROM torrents WHERE info_hash = x'%x'), @peer = x'%x', @up = %s, @down = %s, @lacking = %s;
			UPDATE users u JOIN peers p ON p.user_id = u.id AND p.torrent_id = @torrent AND p.peer_id = @peer
				SET u.uploaded = u.uploaded + GREATEST(@up, p.uploaded) - p.uploaded, u.downloaded = u.downloaded + GREATEST(@down, p.downloaded) - p.downloaded WHERE u.id = @member;
			REPLACE INTO peers VALUES (@member, @torrent, @peer, INET6_ATON('%s'), %s, '', @up, @down, @lacking, @lacking = 0, %[9]v, %[9]v, NOW(), NOW());
			COMMIT`, path.Base(r.URL.Path), q.Get("info_hash"), q.Get("peer_id"), q.Get("uploaded"), q.Get("downloaded"), q.Get("left"),
			r.Header.Get("X-Forwarded-For"), q.Get("port"), q.Get("event") != "stopped"))
		var peers []byte
		if err == nil {
			err = j.db.QueryRow(fmt.Sprintf(`SELECT COALESCE(GROUP_CONCAT(ip, UNHEX(LPAD(HEX(port), 4, '0')) SEPARATOR ''), '') FROM peers
				JOIN torrents t ON t.id = torrent_id WHERE active AND t.info_hash = x'%x' AND peer_id <> x'%x'`, q.Get("info_hash"), q.Get("peer_id"))).Scan(&peers)
		}
		if err != nil {
			j.t.Errorf("the old tracker: %v", err)
		}
		fmt.Fprintf(w, "d8:intervali2e12:min intervali1e5:peers%d:%se", len(peers), peers)
	})}
	go j.oldTracker.Serve(listener) //nolint:errcheck // it ends when it is shut down
}

// startClient runs a member's real client at 10.0.1.MEMBER.
func (j *journey) startClient(program string, member int, content *swarm.Content, seeds bool, flags ...string) (stop func()) {
	dir := j.t.TempDir()
	file, address := filepath.Join(dir, "a.torrent"), fmt.Sprint("10.0.1.", member)
	must(j.t, os.WriteFile(file, content.File(journeyURL+passkey(member)), 0o600))
	if seeds {
		data, err := io.ReadAll(io.NewSectionReader(content, 0, content.Size))
		must(j.t, errors.Join(err, os.WriteFile(filepath.Join(dir, content.Name()), data, 0o600)))
	}
	port := fmt.Sprint(20_000 + 10*member + int(content.Seed))
	start := func(args ...string) func() {
		client := startProcess(j.t, args...)
		return func() { must(j.t, client.command.Process.Signal(os.Interrupt)) } // at which it tells its tracker
	}
	if program == "aria2c" {
		return start(append([]string{
			program, "--no-conf", "--quiet", "--interface=" + address, "--listen-port=" + port, "--enable-dht=false", "--disable-ipv6", "--dir=" + dir, "--check-integrity", "--seed-ratio=0", file,
		}, flags...)...)
	}
	settings := fmt.Sprintf(`{"bind-address-ipv4": %q, "bind-address-ipv6": "::1", "peer-port": %s, "rpc-enabled": false, "dht-enabled": false, "lpd-enabled": false,
		"utp-enabled": false, "port-forwarding-enabled": false, "download-dir": %q, "watch-dir": %[3]q, "watch-dir-enabled": true}`, address, port, dir)
	must(j.t, os.WriteFile(filepath.Join(dir, "settings.json"), []byte(settings), 0o600))
	return start(program, "--foreground", "--log-error", "--config-dir", dir)
}

// announced is the highest counters that a tracker has answered with 200, by member, as nginx has logged them.
type announced struct {
	uploaded, downloaded map[int]int64
	completed, stopped   map[int]int
}

func (j *journey) announced() announced {
	log, err := os.Open(filepath.Join(j.web.root, "access.log"))
	must(j.t, err)
	defer log.Close()
	all := announced{map[int]int64{}, map[int]int64{}, map[int]int{}, map[int]int{}}
	highest, request := map[string]int64{}, regexp.MustCompile(`"GET /announce/(\d+)\?(\S*) HTTP/1.1" 200 `)
	for lines := bufio.NewScanner(log); lines.Scan(); {
		match := request.FindStringSubmatch(lines.Text())
		if match == nil {
			continue
		}
		member, _ := strconv.Atoi(match[1])
		q, _ := url.ParseQuery(match[2])
		for counter, sums := range map[string]map[int]int64{"uploaded": all.uploaded, "downloaded": all.downloaded} {
			value, _ := strconv.ParseInt(q.Get(counter), 10, 64)
			key := counter + q.Get("info_hash") + q.Get("peer_id")
			sums[member] += max(0, value-highest[key])
			highest[key] = max(highest[key], value)
		}
		if counts := map[string]map[int]int{"completed": all.completed, "stopped": all.stopped}[q.Get("event")]; counts != nil {
			counts[member]++
		}
	}
	return all
}

func (j *journey) awaitAnnounced(what string, ok func(announced) bool) {
	j.t.Helper()
	eventually(j.t, func() error {
		if all := j.announced(); !ok(all) {
			return fmt.Errorf("%s: the clients have announced %+v", what, all)
		}
		return nil
	})
}

// awaitTrade waits until the seeder and the slow leecher have both announced more.
func (j *journey) awaitTrade(when string) {
	j.t.Helper()
	before := j.announced()
	j.awaitAnnounced(when, func(now announced) bool {
		return now.uploaded[1] > before.uploaded[1] && now.downloaded[2] > before.downloaded[2]
	})
}

// snatch has member 1 publish a torrent, which the site calls about if it is set up to, and another member download all of it.
func (j *journey) snatch(id uint64, program string, member int) {
	j.t.Helper()
	content := &swarm.Content{Seed: id, Size: 4 << 20}
	hash := j.publish(id, content)
	if strings.Contains(j.web.run("cat config/announce.php"), "'is_enabled' => true") {
		j.call(http.MethodPut, "/announce/"+siteKey+"/torrents", fmt.Sprintf(`{"id":%d,"status":1,"info_hash":"%x","download_factor":100,"upload_factor":100}`, id, hash))
	}
	j.awaitAPI(fmt.Sprintf("/v1/torrents/%x", hash), `"has_file":true`)
	before := j.announced()
	stopSeeder, stopLeecher := j.startClient("aria2c", 1, content, true), j.startClient(program, member, content, false)
	j.awaitAnnounced("a snatch", func(now announced) bool { return now.completed[member] > 0 })
	stopLeecher()
	stopSeeder()
	j.awaitAnnounced("its end", func(now announced) bool { return now.stopped[1] > before.stopped[1] })
}

// crowd announces through a proxy until it is stopped, and counts the announces that no node answered while a client would wait.
func (j *journey) crowd(proxy string, members []int, hash string) (stop func() (unanswered int64)) {
	const patience = 15 * time.Second // libtorrent's, and the shortest among the clients
	var running sync.WaitGroup
	var stopping atomic.Bool
	var unanswered atomic.Int64
	for _, member := range members {
		dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(10, 0, 1, byte(member))}}
		client := &http.Client{Timeout: patience, Transport: &http.Transport{DialContext: dialer.DialContext, DisableKeepAlives: true}}
		running.Go(func() {
			for p := (peer{member: member, hash: hash, left: 1, event: "started"}); sleep.For(j.t.Context(), 200*time.Millisecond); {
				_, query, _ := strings.Cut(p.target(), "?")
				switch status, body := getWith(j.t.Context(), client, proxy+passkey(member)+"?"+query); {
				case acknowledged(status, body) && stopping.Load():
					return
				case acknowledged(status, body):
					p.downloaded, p.event = p.downloaded+1000, ""
				case !strings.Contains(body, "try again"):
					j.t.Logf("member %d got %d %.200s", member, status, body)
					unanswered.Add(1)
				}
			}
		})
	}
	return func() int64 {
		stopping.Store(true)
		running.Wait()
		return unanswered.Load()
	}
}

func (j *journey) watch() {
	j.installCluster()
	steps := printed(j.t, "trying.md", "Mirror live announces")
	variables := j.connect(steps[0], steps[1], j.readOnlyDSN())
	j.inBackground("watcher", variables+"exec "+j.fill.Replace(strings.TrimSpace(steps[2]))+" --reconcile-every 1s & echo $! >watcher.pid")("the site is being watched")
	j.web.run(siteStandIns + j.fill.Replace(steps[3]))
	j.snatch(2, "aria2c", 3)
	eventually(j.t, func() error {
		if summary := j.nodes[0].run(steps[4]); !regexp.MustCompile(`(?s)100% of \d+ announces.* agree for 3 of 3 members.*hold would withhold`).MatchString(summary) {
			return fmt.Errorf("the report says:\n%s", summary)
		}
		return nil
	})
	j.nodes[0].run("grep -q '<svg' report.html")
	j.web.run(siteStandIns + "kill $(<watcher.pid); cp old.conf conf.d/tracker.conf; nginx -s reload")
	for _, node := range j.nodes {
		node.powerOff()
	}
}

// moveIn returns the variables of the site's machine.
func (j *journey) moveIn() (variables string, bridge func(string) string) {
	j.installCluster()
	steps := printed(j.t, "bridge.md", "Moving in")
	variables, j.calls = j.connect(steps[0], steps[1], j.dsn), "10.0.0.9:34000"
	if plan := j.web.run(variables + j.fill.Replace(steps[2])); !strings.Contains(plan, "1 of those 3 torrent files are missing") {
		j.t.Errorf("the dry run says:\n%s", plan)
	}
	must(j.t, j.oldTracker.Shutdown(j.t.Context()))
	bridge = j.inBackground("bridge", variables+j.fill.Replace(steps[3]))
	bridge("the site has moved in")
	j.web.run(siteStandIns + j.fill.Replace(steps[4]+steps[5]))
	j.awaitTrade("after the move")
	j.requireAPI("/v1/policy", `"enforcement":"hold"`)
	j.awaitStatus("Torrents without their file: 1.", true)
	return variables, bridge
}

// loseAMachine stops node 3 in silence, beside a proxy with nginx's defaults, which shows that the silence is real.
func (j *journey) loseAMachine(members []int, hash string) {
	j.web.run(siteStandIns + `echo 'upstream plain { server 10.0.0.1:7001; server 10.0.0.2:7001; server 10.0.0.3:7001; }
		server { listen 2711; location / { proxy_set_header X-Forwarded-For $remote_addr; proxy_pass http://plain; } }' >conf.d/plain.conf; nginx -s reload`)
	eventually(j.t, func() error {
		status, body := get(j.t.Context(), "http://10.0.0.9:2711/")
		return map[bool]error{false: fmt.Errorf("the plain proxy answers %d %s", status, body)}[status == http.StatusNotFound]
	})
	stopShipped := j.crowd(journeyURL, members[3:], hash)
	j.awaitAnnounced("a crowd", func(now announced) bool { return now.downloaded[members[len(members)-1]] > 3000 })
	j.nodes[2].run(`kill -STOP $(<pid); nft -f - <<<'table ip dead { chain in { type filter hook input priority 0; ip daddr 10.0.0.3 drop; ip saddr 10.0.0.3 drop; }; }'`)
	stopPlain := j.crowd("http://10.0.0.9:2711/announce/", members[:3], hash)
	j.awaitTrade("without a machine")
	j.snatch(3, "transmission-daemon", 4)
	if plain, shipped := stopPlain(), stopShipped(); plain == 0 || shipped != 0 {
		j.t.Errorf("%d announces were not answered through the shipped configuration, and %d through a plain one", shipped, plain)
	}
}

func TestAUNIT3DSiteWatchesMovesInLosesAMachineAndLeavesAsPrinted(t *testing.T) {
	t.Parallel()
	if !inOwnNetwork(t) {
		return
	}
	const members, opening = 24, 5 << 30
	j, long := newJourney(t), &swarm.Content{Seed: 1, Size: 64 << 20}
	j.addMembers(members)
	j.exec("UPDATE users SET uploaded = %d, downloaded = %[1]d", opening)
	j.publish(1, long)
	j.exec(j.addTorrent, 9, fmt.Sprintf("%x", id20(9)), int64(torrentBytes))
	j.startOldTracker()
	// These two trade through every step.
	stopSeeder, stopLeecher := j.startClient("aria2c", 1, long, true), j.startClient("aria2c", 2, long, false, "--max-download-limit=64K")
	j.awaitTrade("on the old tracker")

	j.watch()
	variables, bridge := j.moveIn()
	var crowd []int
	for member := 5; member <= members; member++ {
		crowd = append(crowd, member)
	}
	j.loseAMachine(crowd, id20(9))

	leaving := j.inBackground("leave", variables+j.fill.Replace(printed(t, "bridge.md", "Going back")[0]))
	leaving("Now start the old tracker")
	j.startOldTracker()
	j.web.run(siteStandIns + "cp old.conf conf.d/tracker.conf; nginx -s reload")
	j.awaitTrade("back on the old tracker")
	drop := regexp.MustCompile(`DROP TABLE .*;`).FindString(leaving(";\n"))
	bridge("the site has left")
	before := j.announced()
	stopLeecher()
	stopSeeder()
	j.awaitAnnounced("the end", func(now announced) bool { return now.stopped[1] > before.stopped[1] && now.stopped[2] > 0 })

	all, want := j.announced(), []string{}
	for member := 1; member <= members; member++ {
		want = append(want, fmt.Sprint(member, opening+all.uploaded[member], opening+all.downloaded[member]))
	}
	got, err := j.rows("SELECT id, uploaded + COALESCE(held, 0), downloaded FROM users LEFT JOIN lanternhold_totals USING (id) ORDER BY id")
	held, unread := j.rows("SELECT SUM(held) FROM lanternhold_totals")
	if got != strings.Join(want, ", ") || cmp.Or(err, unread) != nil {
		t.Errorf("with %s bytes held, the site has\n%s\nand the clients have announced\n%s (%v)", held, got, strings.Join(want, ", "), cmp.Or(err, unread))
	}
	t.Logf("%s of %d bytes are held", held, all.uploaded[1])
	j.exec("%s", drop)
	j.await("SELECT COUNT(*) FROM information_schema.tables WHERE table_name LIKE 'lanternhold%'", "0")
}
