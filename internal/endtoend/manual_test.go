//go:build debian

package endtoend_test

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/local/localtest"
)

// printed returns the blocks of shell commands under a heading of the manual.
func printed(t *testing.T, page, heading string) (blocks []string) {
	t.Helper()
	text, err := os.ReadFile("../../docs/" + page)
	must(t, err)
	_, section, _ := strings.Cut(string(text), "\n## "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n## ")
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(section, -1) {
		blocks = append(blocks, block[1])
	}
	if len(blocks) == 0 {
		t.Fatalf("%s has no commands under %q", page, heading)
	}
	return blocks
}

// inOwnNetwork runs the test again where 10.0.0.0/24 is loopback, and reports whether this is that run. Its processes end with it.
func inOwnNetwork(t *testing.T) bool {
	const marker = "LANTERNHOLD_TEST_NETWORK"
	if os.Getenv(marker) != "" {
		return true
	}
	const enter = `ip link set lo up && ip address add 10.0.0.1/24 dev lo && mount -t tmpfs shm /dev/shm && exec "$@"`
	unshare := func(command ...string) *exec.Cmd {
		return exec.CommandContext(t.Context(), "unshare", append([]string{"--net", "--pid", "--fork", "--kill-child", "--mount-proc", "sh", "-c", enter, "sh"}, command...)...)
	}
	if output, err := unshare("true").CombinedOutput(); err != nil {
		t.Skipf("this needs a network namespace: %v: %s", err, output)
	}
	inside := unshare(os.Args[0], "-test.run", "^"+t.Name()+"$")
	inside.Env = append(os.Environ(), marker+"=1", "NO_PROXY=*", "no_proxy=*")
	if output, err := inside.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return false
}

// computer is a folder that stands for a machine's root, with the archive unpacked in it.
type computer struct {
	t    *testing.T
	root string
}

func newComputer(t *testing.T) computer {
	c := computer{t, t.TempDir()}
	deploy, err := filepath.Abs("../../deploy")
	must(t, err)
	c.run(fmt.Sprintf("mkdir -p /usr/local/bin /etc/systemd/system; ln -s %q lanternhold; cp -r %q .", localtest.Binary(t), deploy))
	t.Cleanup(c.powerOff)
	return c
}

// standIns replace the commands that need users and systemd. A service runs its unit's ExecStart.
const standIns = `set -euo pipefail
export HOME=$PWD XDG_CONFIG_HOME=$PWD PATH=/usr/local/bin:$PATH:$PWD FLAGS=
useradd() { :; }
runuser() { shift 3; "$@"; }
install() { local words=" $*"; command install ${words/ -o lanternhold/}; }
journalctl() { timeout 120 sh -c 'until grep -q "a base is complete" log; do sleep 0.1; done'; }
systemctl() {
	unit() { sed -nE "s#([= ])/(usr|etc)/#\1$PWD/\2/#g; s/^$1=//p" "/etc/systemd/system/$2.service"; }
	(set -a; for file in $(unit EnvironmentFile "$3"); do . "$file"; done; eval "exec $(unit ExecStart "$3")") >>log 2>&1 &
	echo $! >pid
}
`

var systemPath = regexp.MustCompile(`/(etc/lanternhold|etc/systemd|var/lib/lanternhold|usr/local/bin)`)

func (c computer) try(script string) (string, error) {
	command := exec.Command("bash", "-c", systemPath.ReplaceAllString(standIns+script, c.root+"$0"))
	command.Dir = c.root
	output, err := command.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%s\n%w: %s", script, err, output)
	}
	return string(output), err
}

func (c computer) run(script string) string {
	c.t.Helper()
	output, err := c.try(script)
	must(c.t, err)
	return output
}

func (c computer) powerOff() {
	c.run(`if [ -e pid ]; then kill -9 $(<pid) || :; while [ -n "$(ls /proc/$(<pid)/task/*/fd 2>/dev/null)" ]; do sleep 0.05; done; rm pid; fi`)
}

func TestTheManualInstallsReplacesAndRestoresAsPrinted(t *testing.T) {
	t.Parallel()
	if !inOwnNetwork(t) {
		return
	}
	const lost, trust = "without announce.trusted_proxies", `sed -i "s/^trusted_proxies = .*/trusted_proxies = ['10.0.0.9']/" /etc/lanternhold/node.toml` + "\n"
	own, follower, store := newComputer(t), newComputer(t), t.TempDir()
	toStore := strings.NewReplacer("s3://BUCKET/PREFIX", store).Replace
	makeKit, steps := printed(t, "install.md", "2. Make the credentials")[0], printed(t, "install.md", "3. Set up each machine")[0]
	found := regexp.MustCompile(`.* found .*`).FindString(steps)
	var nodes [3]computer
	setUp := func(i int, inPlaceOfFound string) string {
		nodes[i] = newComputer(t)
		return nodes[i].run(fmt.Sprintf(`cp -r %s/kit/node-%d node-1; sed -i "s/listen = ':/listen = '10.0.0.%[2]d:/; s#^data_dir = '#&$PWD#" node-1/node.toml`, own.root, i+1) +
			"\n" + strings.Replace(steps, found, inPlaceOfFound, 1))
	}
	awaitStatus := func(nodesThatLostSettings int) {
		t.Helper()
		eventually(t, func() error {
			status, err := nodes[0].try(printed(t, "install.md", "4. Check")[0])
			status = strings.Join(strings.Fields(status), " ")
			if err == nil && (!strings.Contains(status, "is fully replicated") || strings.Count(status, lost) != nodesThatLostSettings) {
				return fmt.Errorf("the status is: %s", status)
			}
			return err
		})
	}

	own.run(makeKit)
	for i := range nodes {
		setUp(i, trust+found)
	}
	awaitStatus(0)

	following := printed(t, "install.md", "5. Start a continuous backup")
	own.run(following[0])
	settings := strings.NewReplacer(
		"TOKEN=...", "TOKEN="+regexp.MustCompile(`lh_[^"\s]+`).FindString(nodes[0].run(following[1])),
		"age1...", own.run("cat recipient"), "SIGNING_KEY=...", "SIGNING_KEY="+own.run("cat signing.key"), "\nAWS_", "\n#",
	).Replace(toStore(following[2]))
	follower.run("mkdir -p /etc/lanternhold; cat >/etc/lanternhold/backup.env <<'END'\n" + settings + "END\n" + following[3])
	eventually(t, func() error {
		_, err := own.try(toStore(following[4]))
		return err
	})

	nodes[2].powerOff()
	setUp(2, "")
	for _, edit := range []string{"", trust} {
		awaitStatus(1)
		requireNoAnnounces(t, "10.0.0.3", lost)
		nodes[2].powerOff()
		nodes[2].run(edit + "systemctl enable --now lanternhold")
	}
	awaitStatus(0)

	// No window of the default length ends during the test, so the replay can only reach the rehearsed cluster and say so.
	rehearsal := printed(t, "backups.md", "A backup in one file")[0] + "trap 'kill $!; wait' EXIT\n" + printed(t, "backups.md", "Verifying")[0]
	if output, err := nodes[0].try(rehearsal); !strings.Contains(output, "no window has been finalized") {
		t.Errorf("the rehearsal gave %v", err)
	}

	for _, c := range append(nodes[:], follower) {
		c.powerOff()
	}
	own.run("mv kit old-kit\n" + makeKit)
	restore := "cp " + own.root + "/backup.key .\n" + toStore(printed(t, "backups.md", "Restoring")[0])
	const drop = `sed -i "1i dropped_settings = ['announce.trusted_proxies']" /etc/lanternhold/node.toml` + "\n"
	for i, before := range []string{"if (" + restore + ") 2>&1; then exit 1; fi\n" + trust, trust, drop} {
		if output := setUp(i, before+restore); strings.Contains(output, "the old cluster used announce.trusted_proxies") != (i == 0) {
			t.Errorf("restoring node %d printed:\n%s", i+1, output)
		}
	}
	awaitStatus(0)
}

func TestTheManualBacktestsAnAccessLogAsPrinted(t *testing.T) {
	t.Parallel()
	own, hash := newComputer(t), strings.Repeat("a", 20)
	site, log := fmt.Sprintf(`{"type":"torrent","info_hash":"%x","size":8000000,"piece_length":16384}`+"\n", hash), ""
	for member := 1; member <= 2; member++ {
		site += fmt.Sprintf(`{"type":"member","id":%d,"passkey":%q}`+"\n", member, passkey(member))
	}
	for i, counters := range []string{
		"event=started&uploaded=0&downloaded=0&left=0", "event=started&uploaded=0&downloaded=0&left=8000000",
		"event=stopped&uploaded=8000000&downloaded=0&left=0", "event=completed&uploaded=0&downloaded=8000000&left=0",
	} {
		log += fmt.Sprintf(`203.0.113.%d - - [08/Jan/2027:10:%02d:00 +0000] "GET /%s/announce?info_hash=%s&peer_id=-qB4630-%012[1]d&port=6881&%[5]s HTTP/1.1" 200 99 "-" "qBittorrent/4.6.3"`+"\n",
			1+i%2, i/2*20, passkey(1+i%2), hash, counters)
	}
	must(t, os.WriteFile(filepath.Join(own.root, "site.jsonl"), []byte(site), 0o600))
	must(t, os.WriteFile(filepath.Join(own.root, "access.log"), []byte(log), 0o600))
	steps := printed(t, "trying.md", "Backtest an access log")[0]
	if output := own.run(strings.Replace(steps, "--page report.html", "", 1)); !regexp.MustCompile(`1 +good +8000000 +8000000 `).MatchString(output) {
		t.Errorf("the backtest printed:\n%s", output)
	}
	unknown := strings.Replace(log[:strings.Index(log, "\n")+1], passkey(1), passkey(3), 1)
	must(t, os.WriteFile(filepath.Join(own.root, "access.log.1"), []byte(unknown), 0o600))
	if output := own.run(steps + "cat report.html"); !regexp.MustCompile(`(?s)80.00% of 5 announces.*withhold 0 B of 8.0 MB.*<svg.*unknown passkey`).MatchString(output) {
		t.Errorf("the summary and the page are:\n%s", output)
	}
}

func requireNoAnnounces(t *testing.T, host, reason string) {
	t.Helper()
	eventually(t, func() error {
		if _, body := get(t.Context(), "http://"+host+":7002/readyz"); !strings.Contains(body, reason) {
			return fmt.Errorf("/readyz says %q", body)
		}
		return nil
	})
	if status, body := get(t.Context(), "http://"+host+":7001"+peer{member: 1, hash: id20(1)}.target()); status != http.StatusServiceUnavailable {
		t.Errorf("a node without the settings answers %d %s", status, body)
	}
}
