package endtoend_test

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/local/freeport"
	"github.com/lanternhold/lanternhold/internal/local/localtest"
	"github.com/lanternhold/lanternhold/internal/sleep"
)

// frontEnd is the process of a front-end node.
type frontEnd struct {
	t                        *testing.T
	announce, plain, monitor string
	args                     []string
	log                      string
	process                  *exec.Cmd
}

func (s *site) operate(args ...string) string {
	return run(s.t, append(args, "--api", strings.Join(s.APIURLs(), ","), "--token", s.Token)...)
}

func (s *site) addFrontEnd(name string) (token string) {
	return regexp.MustCompile(`lh_frontend_\S+`).FindString(s.operate("front-end", "add", name))
}

// startFrontEnd serves HTTPS with the donor's certificate, and plain HTTP beside it.
func (s *site) startFrontEnd(token string, donor *httptest.Server) *frontEnd {
	free, err := freeport.Addrs("127.0.0.1", 3)
	must(s.t, err)
	dir := s.t.TempDir()
	pair := writePair(s.t, dir, donor)
	f := &frontEnd{t: s.t, announce: "https://" + free[0], plain: "http://" + free[1], monitor: "http://" + free[2], log: filepath.Join(dir, "log"), args: []string{
		"front-end-node", "--token", token, "--listen", free[0], "--plain-listen", free[1], "--monitor", free[2], "--tls-cert-file", pair, "--tls-key-file", pair,
	}}
	for _, node := range s.Nodes {
		f.args = append(f.args, "--nodes", node.PeerAddr)
	}
	f.start()
	s.t.Cleanup(f.kill)
	return f
}

func (f *frontEnd) start() {
	log, err := os.Create(f.log)
	must(f.t, err)
	defer log.Close()
	f.process = exec.Command(localtest.Binary(f.t), f.args...)
	f.process.Stderr = log
	must(f.t, f.process.Start())
}

func (f *frontEnd) kill() {
	_ = f.process.Process.Kill()
	_ = f.process.Wait()
}

func (f *frontEnd) await(path string, status int, text string) {
	f.t.Helper()
	eventually(f.t, func() error {
		if got, body := get(f.t.Context(), f.monitor+path); got != status || !strings.Contains(body, text) {
			return fmt.Errorf("%s: %d %q", path, got, body)
		}
		return nil
	})
}

func (f *frontEnd) awaitLog(text string) {
	f.t.Helper()
	eventually(f.t, func() error {
		log, err := os.ReadFile(f.log)
		if err == nil && !strings.Contains(string(log), text) {
			err = fmt.Errorf("the log lacks %q:\n%s", text, log)
		}
		return err
	})
}

func TestAFrontEndNodesTokenOpensOnlyAnnouncesUntilItIsRevoked(t *testing.T) {
	t.Parallel()
	donor := httptest.NewTLSServer(nil)
	donor.Close()
	cluster := localtest.Start(t, local.Options{Cluster: quick, Nodes: 1})
	s := newSite(t, &cluster.Description)
	s.register(1, id20(1))
	token := s.addFrontEnd("edge")
	contains := func(text, want string) {
		t.Helper()
		if !regexp.MustCompile(want).MatchString(text) {
			t.Errorf("%q is not in:\n%s", want, text)
		}
	}
	contains(s.operate("cluster", "status"), "edge is linked to no node")
	f := s.startFrontEnd(token, donor)
	f.await("/healthz", http.StatusOK, "")
	f.await("/readyz", http.StatusOK, "")
	contains(s.operate("cluster", "status"), `edge +127.0.0.1 +1\n`)

	through := &site{t: t, Description: &local.Description{Nodes: []local.Node{{AnnounceURL: f.plain}}}}
	seed := func(uploaded int) string {
		return peer{member: 1, hash: id20(1), uploaded: int64(uploaded), seq: uploaded}.target()
	}
	contains(through.answer(0, 9, seed(1)), "interval")
	contains(through.answer(0, 9, "/"+passkey(1)+"/scrape?info_hash="+id20(1)), "8:completei1e")
	contains(s.operate("peers", "find", "127.0.0.9"), "127.0.0.9:1001")
	s.operate("peers", "ban", "127.0.0.9/32", "--reason", "Abuse")
	contains(through.answer(0, 9, seed(2)), "address is banned")
	contains(s.operate("member", "announces", "1"), "address_banned")

	for _, path := range []string{"/openapi.json", "/metrics", "/v1/cluster", "/v1/members/1", "/v1/backup", "/v1/front-ends"} {
		_, err := newSite(t, &local.Description{Token: token, Nodes: s.Nodes}).api.Do(t.Context(), http.MethodGet, path, "", nil)
		contains(fmt.Sprint(err), "the token is missing or wrong")
	}
	replication, err := tls.Dial("tcp", s.Nodes[0].PeerAddr, &tls.Config{InsecureSkipVerify: true})
	must(t, err)
	defer replication.Close()
	_, err = io.ReadAll(replication)
	contains(fmt.Sprint(err), "certificate required")
	secret, _, _ := strings.Cut(token, ".")
	s.startFrontEnd(secret+"."+strings.Repeat("12", 32), donor).awaitLog("not a node of the cluster")

	contains(s.operate("front-end", "revoke", "edge", "--json"), `"everywhere": ?true`)
	if status, body := get(t.Context(), f.plain+seed(3)); status != http.StatusServiceUnavailable {
		t.Errorf("after the revocation, an announce gets %d %q", status, body)
	}
	f.await("/readyz", http.StatusServiceUnavailable, "")
	f.awaitLog("wrong or was revoked")
}

// echoingSeeder follows redirects and echoes tracker ids, and moves on only when an announce is acknowledged.
type echoingSeeder struct {
	peer
	trackerID string
	acks      atomic.Int64
}

var trackerIDPattern = regexp.MustCompile(`10:tracker id(\d+):`)

func (c *echoingSeeder) run(t *testing.T, via *http.Client, base string, stopping *atomic.Bool) {
	for sleep.For(t.Context(), 100*time.Millisecond) {
		status, body := getWith(t.Context(), via, base+c.target()+c.trackerID)
		if !acknowledged(status, body) {
			if status != 0 && status != http.StatusServiceUnavailable {
				t.Errorf("member %d: %d %q", c.member, status, body)
			}
			continue
		}
		if at := trackerIDPattern.FindStringSubmatchIndex(body); at != nil {
			var size int
			_, _ = fmt.Sscan(body[at[2]:at[3]], &size) // those are digits
			c.trackerID = "&trackerid=" + escapeHash(body[at[1]:at[1]+size])
		}
		if c.acks.Add(1); stopping.Load() {
			return
		}
		c.uploaded, c.event = c.uploaded+int64(1000+c.member), ""
	}
}

func TestBytesCountOnceThroughAFrontEndNodeWhileNodesFailAndShardsSplit(t *testing.T) {
	t.Parallel()
	donor := httptest.NewTLSServer(nil)
	donor.Close()
	settings := quick
	settings.Interval *= 30 // no record is forgotten during an outage
	cluster := localtest.Start(t, local.Options{Cluster: settings, Nodes: 3})
	s := newSite(t, &cluster.Description)
	seeders := make([]echoingSeeder, 12)
	s.register(len(seeders), id20(0), id20(1), id20(2), id20(3))
	f := s.startFrontEnd(s.addFrontEnd("edge"), donor)
	awaitLinks := func(count int) {
		f.await("/metrics", http.StatusOK, fmt.Sprintf("lanternhold_front_end_nodes_ready %d", count))
	}
	awaitLinks(3)

	var stopping atomic.Bool
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for i := range seeders {
		seeders[i].peer = peer{member: i + 1, hash: id20(i % 4), event: "started"}
		running.Go(func() { seeders[i].run(t, donor.Client(), f.announce, &stopping) })
	}
	for step, fault := range []func(){
		func() {},
		func() { cluster.KillNode(0) },
		func() { must(t, cluster.StartNode(0)); must(t, cluster.AwaitReplicated(t.Context())); awaitLinks(3) },
		func() { must(t, syscall.Kill(cluster.Nodes[1].PID, syscall.SIGSTOP)); awaitLinks(2) },
		func() { must(t, syscall.Kill(cluster.Nodes[1].PID, syscall.SIGCONT)); awaitLinks(3) },
		func() { s.operate("cluster", "split", "--torrent-shards", "6") },
		func() { f.kill(); f.start() },
	} {
		fault()
		var wanted []int64
		for i := range seeders {
			wanted = append(wanted, seeders[i].acks.Load()+2)
		}
		eventually(t, func() error {
			for i := range seeders {
				if seeders[i].acks.Load() < wanted[i] {
					return fmt.Errorf("member %d gets no acknowledgement after step %d", i+1, step)
				}
			}
			return nil
		})
	}
	stopping.Store(true)
	running.Wait()
	for i := range seeders {
		if seeders[i].trackerID == "" {
			t.Errorf("member %d got no tracker id", i+1)
		}
		s.awaitMember(i+1, func(m api.Member) bool { return m.Claimed == seeders[i].uploaded })
	}
}
