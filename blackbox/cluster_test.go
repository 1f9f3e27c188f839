package main

import (
	"crypto/x509"
	"encoding/json"
	"flag"
	"io"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/lanternhold/lanternhold/blackbox/client"
	"github.com/lanternhold/lanternhold/internal/testcache"
)

// cluster is the processes of `lanternhold up`, as cluster.json describes them.
type cluster struct {
	t      *testing.T
	binary string
	dir    string
	Token  string
	Nodes  []process
}

// process is one node.
type process struct {
	PeerAddr    string `json:"peer_addr"`
	AnnounceURL string `json:"announce_url"`
	APIURL      string `json:"api_url"`
	DataDir     string `json:"data_dir"`
	PID         int
	Command     []string
	authorities *x509.CertPool
}

func execute(t *testing.T, words ...string) {
	t.Helper()
	if output, err := exec.Command(words[0], words[1:]...).CombinedOutput(); err != nil {
		t.Fatalf("%s: %v: %s", words[1], err, output)
	}
}

var given = flag.String("binary", "", "check this binary in place of a new build")

func build(t *testing.T) string {
	if *given != "" {
		return *given
	}
	if err := testcache.WatchBinary(); err != nil {
		t.Fatal(err)
	}
	binary := filepath.Join(t.TempDir(), "lanternhold")
	execute(t, "go", "build", "-o", binary, "../cmd/lanternhold")
	return binary
}

func newCluster(t *testing.T, binary string, flags ...string) *cluster {
	return up(t, binary, filepath.Join(t.TempDir(), "cluster"), append(flags, "--window", "2s", "--interval", "2s")...)
}

func up(t *testing.T, binary, dir string, flags ...string) *cluster {
	c := &cluster{t: t, binary: binary, dir: dir}
	c.spawn(syscall.SIGTERM, append([]string{binary, "up", "--dir", dir}, flags...)...)
	c.await("cluster.json", func() bool {
		text, err := os.ReadFile(filepath.Join(dir, "cluster.json"))
		return err == nil && json.Unmarshal(text, c) == nil
	})
	return c
}

// spawn starts a process, which gets the signal when the test ends.
func (c *cluster) spawn(end syscall.Signal, words ...string) int {
	command := exec.Command(words[0], words[1:]...)
	c.must(command.Start())
	var waiting sync.WaitGroup
	waiting.Go(func() { _ = command.Wait() }) // the check notices a node that has died by itself
	c.t.Cleanup(func() {
		_ = command.Process.Signal(end) // it may have been killed already
		waiting.Wait()
	})
	return command.Process.Pid
}

func (c *cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) await(what string, done func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Fatalf("waited a minute for %s", what)
		}
	}
}

func (c *cluster) addresses() (nodes []client.Node) {
	for _, node := range c.Nodes {
		nodes = append(nodes, client.Node{Authorities: node.authorities,
			Announce: strings.TrimPrefix(node.AnnounceURL, "http://"), API: strings.TrimPrefix(node.APIURL, "http://")})
	}
	return nodes
}

func (c *cluster) signal(node int, signal syscall.Signal) {
	c.must(syscall.Kill(c.Nodes[node].PID, signal))
}

func (c *cluster) kill(node int) { c.killProcess(c.Nodes[node].PID) }

func (c *cluster) killProcess(pid int) {
	c.must(syscall.Kill(pid, syscall.SIGKILL))
	c.await("a process to die", func() bool { return syscall.Kill(pid, 0) != nil })
}

func (c *cluster) start(node int) {
	c.Nodes[node].PID = c.spawn(syscall.SIGKILL, c.Nodes[node].Command...)
}

// configure changes settings in one section of a node's configuration file.
func (c *cluster) configure(file, section string, settings map[string]any) {
	text, err := os.ReadFile(file)
	c.must(err)
	var config map[string]any
	c.must(toml.Unmarshal(text, &config))
	maps.Copy(config[section].(map[string]any), settings)
	text, err = toml.Marshal(config)
	c.must(err)
	c.must(os.WriteFile(file, text, 0o600))
}

// copyDisk returns a copy of a stopped node's data directory.
func (c *cluster) copyDisk(node int) string {
	disk := filepath.Join(c.t.TempDir(), "disk")
	c.must(os.CopyFS(disk, os.DirFS(c.Nodes[node].DataDir)))
	return disk
}

// swapDisk gives a stopped node another data directory.
func (c *cluster) swapDisk(node int, disk string) {
	c.must(os.RemoveAll(c.Nodes[node].DataDir))
	c.must(os.Rename(disk, c.Nodes[node].DataDir))
}

// get returns the body of a node's answer, or nil unless its status is 200.
func (c *cluster) get(node int, path string) []byte {
	request, err := http.NewRequest(http.MethodGet, c.Nodes[node].APIURL+path, nil)
	c.must(err)
	request.Header.Set("Authorization", "Bearer "+c.Token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		return nil
	}
	return answer
}

// status is a node's view of the cluster.
type status struct {
	FullyReplicated bool `json:"fully_replicated"`
	Ready           bool
	CanLoseAZone    bool     `json:"can_lose_a_zone"`
	CanLoseNodes    int      `json:"can_lose_nodes"`
	WhyNot          []string `json:"why_not"`
	TorrentShards   int      `json:"torrent_shards"`
	FeatureLevel    int      `json:"feature_level"`
	Repairs         []repair
	Nodes           []struct {
		Version      string
		FeatureLevel int `json:"feature_level"`
	}
	Shards []struct {
		Name       string
		Leader     int
		ComparedAt int64 `json:"compared_at"`
		Replicas   []replicaStatus
	}
}

type repair struct{ Problem, Command string }

type replicaStatus struct {
	Node                      int
	Voter, Suspended, Differs bool
	Standing                  string
}

func (c *cluster) status(node int) (s status) {
	_ = json.Unmarshal(c.get(node, "/v1/cluster"), &s) // a silent node's status is empty
	return s
}

// reports says whether the first node's status names a problem with these words.
func (c *cluster) reports(words string) bool { return c.status(0).names(words) }

func (s status) names(words string) bool {
	return slices.ContainsFunc(s.Repairs, func(r repair) bool { return strings.Contains(r.Problem, words) })
}

// awaitReplicated asks every node, since one alone may not yet know of another's loss.
func (c *cluster) awaitReplicated() {
	for node := range c.Nodes {
		c.await("full replication", func() bool { return c.status(node).FullyReplicated })
	}
}
