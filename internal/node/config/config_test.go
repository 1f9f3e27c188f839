package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func issue(t *testing.T) Kit {
	t.Helper()
	kit, err := NewKit(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	err = kit.Issue(1, Node{
		DataDir: "../data", Cluster: DefaultCluster, Peer: Peer{Listen: ":1", Nodes: []PeerAddress{{ID: 1, Address: "a:1"}}},
		Announce: Announce{Port: Port{Listen: ":2"}}, API: Port{Listen: ":3"},
	})
	if err != nil {
		t.Fatal(err)
	}
	return kit
}

func TestIssuedNodeLoads(t *testing.T) {
	kit := issue(t)
	nodes, err := kit.Nodes()
	if err != nil || len(nodes) != 1 {
		t.Fatalf("%d nodes, error %v", len(nodes), err)
	}
	node := nodes[0]
	if node.Cluster != DefaultCluster || node.DataDir != filepath.Join(string(kit), "data") || node.Announce.Listen != ":2" {
		t.Errorf("loaded %+v", node)
	}
	if identity, err := node.Identity(); err != nil || identity.Node() != 1 {
		t.Errorf("identity: %v", err)
	}
	if _, err := node.Token(); err != nil {
		t.Error(err)
	}
	if _, err := NewKit(string(kit)); err == nil {
		t.Error("a second kit replaced the first one's credentials")
	}
}

func TestEditedFile(t *testing.T) {
	path := issue(t).File(1)
	clean, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct{ old, new, wantInError string }{
		{"\n", "\r\n", ""},
		{"# The node's log", "\ufeff# The node's log", ""},
		{"trusted_proxies = []", `trusted_proxies = ["10.0.0.5/32"]`, ""},
		{"log_level =", "memory_budget = 4096\nlog_level =", "memory_budget must be a size"},
		{"trusted_proxies = []", "proxy_header = 'x-real-ip'", ""},
		{"trusted_proxies = []", "proxy_header = 'Forwarded'", "is not one of"},
		{"trusted_proxies = []", `trusted_proxies = ["proxy"]`, "trusted_proxies"},
		{"data_dir =", "datadir =", "datadir"},
		{"window = '30m0s'", "window = 'soon'", "window"},
		{"interval = '30m0s'", "interval = '1ms'", "interval"},
		{"member_shards = 4", "member_shards = 0", "member_shards"},
		{"tls_key_file = ''", "tls_key_file = 'key.pem'", "tls_cert_file"},
		{"listen = ':1'", "", "peer.listen"},
		{"window = '30m0s'", "window = '0s'", "must not be zero"},
		{"'a:1'", "'[::1]:1'", ""},
		{"'a:1'", "'a'", "peer.nodes"},
		{"'a:1'", "'[a:1]:1'", "peer.nodes"},
		{"'a:1'", "'a:1'\n[[peer.nodes]]\nid = 2\naddress = 'a:1'", "given twice"},
	} {
		if !strings.Contains(string(clean), c.old) {
			t.Fatalf("the file has no %q:\n%s", c.old, clean)
		}
		if err := os.WriteFile(path, []byte(strings.ReplaceAll(string(clean), c.old, c.new)), 0o600); err != nil {
			t.Fatal(err)
		}
		_, err := Load(path)
		if (err == nil) != (c.wantInError == "") || err != nil && !strings.Contains(err.Error(), c.wantInError) {
			t.Errorf("%q: got %v, want an error with %q", c.new, err, c.wantInError)
		}
	}
}

func TestATokenFileGivesTheTokenOrIsRefused(t *testing.T) {
	const token = "twenty-letters-or-more"
	node := Node{TokenFile: filepath.Join(t.TempDir(), "token")}
	for text, usable := range map[string]bool{
		token + "\r\n":             true,
		"\ufeff" + token + "\n":    true,
		"# a comment\n" + token:    false,
		"\xff\xfe" + token:         false,
		token + "\x00":             false,
		strings.Repeat(token, 200): false,
	} {
		if err := os.WriteFile(node.TokenFile, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if got, err := node.Token(); usable && got != token || !usable && (err == nil || !strings.Contains(err.Error(), node.TokenFile)) {
			t.Errorf("%.40q gave %.40q, %v", text, got, err)
		}
	}
}
