package main

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

// delayVariable names the built benchmarks/delay, in a test that runs inside its own namespaces.
const delayVariable = "LANTERNHOLD_TEST_DELAY"

const zoneCount = 3

var unshare = []string{"unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"}

func hasNamespaces() bool { return os.Getenv(delayVariable) != "" }

// ranInNamespaces runs the test again in network and process namespaces of its own, from which nothing else can be
// reached and in which nothing outlives it. It returns false in that run, and where it cannot make them.
func ranInNamespaces(t *testing.T) bool {
	if hasNamespaces() {
		return false
	}
	const probe = "mount -t tmpfs none /run && ip netns add probe && ip tuntap add mode tun && ip link add type veth && ip link add type bridge"
	if output, err := exec.Command(unshare[0], append(unshare[1:], "sh", "-c", probe)...).CombinedOutput(); err != nil {
		t.Logf("the zones share the loopback, since namespaces take Linux, root and iproute2: %v: %s", err, output)
		return false
	}
	delay := filepath.Join(t.TempDir(), "delay")
	execute(t, "go", "build", "-o", delay, "../benchmarks/delay")
	inside := exec.Command(unshare[0], append(unshare[1:], os.Args[0], "-test.v", "-test.run", "^"+t.Name()+"$", "-zones", "-binary", build(t))...)
	inside.Env, inside.Stdout, inside.Stderr = append(os.Environ(), delayVariable+"="+delay), t.Output(), t.Output()
	if err := inside.Run(); err != nil {
		t.Error(err)
	}
	return true
}

// zoneOf deals nodes to zones in turn, as `lanternhold up` does. Both are numbered from 0.
func zoneOf(node int) int { return node % zoneCount }

func zoneName(zone int) string { return string(rune('A' + zone)) }

// siteOf names a zone's namespace, and its device toward the other zones.
func siteOf(zone int) string { return fmt.Sprint("site", zone+1) }

func (c *cluster) ip(format string, values ...any) {
	c.t.Helper()
	execute(c.t, strings.Fields("ip "+fmt.Sprintf(format, values...))...)
}

// newZonedCluster puts each zone in a namespace, where it can. The links between zones then have the
// given round trips, such as "1-2=30ms", and clients reach every node by a bridge that has no delay.
func newZonedCluster(t *testing.T, nodes, replicas int, links ...string) *cluster {
	if !hasNamespaces() {
		return newCluster(t, build(t), "--nodes", fmt.Sprint(nodes), "--zones", fmt.Sprint(zoneCount), "--replicas", fmt.Sprint(replicas))
	}
	c := &cluster{t: t, binary: build(t), dir: filepath.Join(t.TempDir(), "cluster"), Nodes: make([]process, nodes)}
	c.layNetwork(links)
	var zones, hosts []string
	for node := range nodes {
		zones, hosts = append(zones, zoneName(zoneOf(node))), append(hosts, fmt.Sprintf("10.99.%d.%d", node, zoneOf(node)+1))
	}
	execute(t, append([]string{c.binary, "init", "--dir", c.dir, "--data-dir", "data", "--window", "2s", "--interval", "2s",
		"--zones", strings.Join(zones, ","), "--replicas", fmt.Sprint(replicas)}, hosts...)...)
	token, err := os.ReadFile(filepath.Join(c.dir, "token"))
	c.must(err)
	c.Token = strings.TrimSpace(string(token))
	for node, host := range hosts {
		c.foundInSite(node, host)
	}
	c.awaitReplicated()
	return c
}

func (c *cluster) layNetwork(links []string) {
	execute(c.t, "mount", "-t", "tmpfs", "none", "/run")
	c.spawn(syscall.SIGKILL, append([]string{os.Getenv(delayVariable)}, links...)...)
	c.ip("link set lo up")
	c.ip("link add name clients up address 02:00:00:00:00:01 type bridge")
	c.ip("address add 10.98.0.100/24 dev clients")
	for zone := range zoneCount {
		c.await("a site's device", func() bool { _, err := net.InterfaceByName(siteOf(zone)); return err == nil })
		for _, step := range []string{
			"netns add %[1]s", "link set %[1]s netns %[1]s", "-n %[1]s link set %[1]s txqueuelen 10000 up", "-n %[1]s link set lo up",
			"link add name to-%[1]s up master clients type veth peer name eth0 netns %[1]s", "-n %[1]s link set eth0 up",
		} {
			c.ip(step, siteOf(zone))
		}
	}
}

func (c *cluster) foundInSite(node int, peerHost string) {
	folder, space, host := filepath.Join(c.dir, fmt.Sprint("node-", node+1)), siteOf(zoneOf(node)), fmt.Sprint("10.98.0.", node+1)
	config := filepath.Join(folder, "node.toml")
	c.ip("-n %s address add %s/16 dev %[1]s", space, peerHost)
	c.ip("-n %s address add %s/24 dev eth0", space, host)
	for section, address := range map[string]string{"announce": host + ":7001", "api": host + ":7002", "peer": peerHost + ":7003"} {
		c.configure(config, section, map[string]any{"listen": address})
	}
	execute(c.t, c.binary, "found", "--config", config)
	c.Nodes[node] = process{
		AnnounceURL: "http://" + host + ":7001", APIURL: "http://" + host + ":7002", DataDir: filepath.Join(folder, "data"),
		Command: []string{"ip", "netns", "exec", space, c.binary, "node", "--config", config},
	}
	c.start(node)
}
