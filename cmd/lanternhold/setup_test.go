package main

import (
	"cmp"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/frontend/port"
	"github.com/lanternhold/lanternhold/internal/node/config"
)

func TestBadSettingsCreateNothing(t *testing.T) {
	const authority = "https://localhost:1/directory"
	dir := t.TempDir()
	withPorts := func(flags portFlags) error {
		return (&initCommand{Replicas: 3, Dir: dir, Hosts: []string{"a"}, hostFlags: hostFlags{"data", 1, 2, 3}, portFlags: flags}).Run(t.Context())
	}
	for want, err := range map[string]error{
		"--nodes":                 (&upCommand{Dir: dir, Nodes: new(0)}).Run(t.Context()),
		"without a port":          (&initCommand{Replicas: 3, Dir: dir, Hosts: []string{"a:7003", "b", "c"}}).Run(t.Context()),
		"3 to 64 nodes":           (&initCommand{Replicas: 3, Dir: dir, Hosts: []string{"a", "b"}}).Run(t.Context()),
		`"a\r:0" is not`:          (&initCommand{Replicas: 3, Dir: dir, Hosts: []string{"a\r", "b\r", "c\r"}}).Run(t.Context()),
		"go together":             withPorts(portFlags{ACMEName: []string{"a.example"}}),
		"no address or wildcard":  withPorts(portFlags{ACMEName: []string{"*.a.example"}, ACMEDirectory: authority}),
		"the https:// URL":        withPorts(portFlags{ACMEName: []string{"a.example"}, ACMEDirectory: "letsencrypt"}),
		"is not an address":       withPorts(portFlags{ACMEName: []string{"a.example"}, ACMEDirectory: authority, ACMEEmail: "me"}),
		"announce, api or both":   withPorts(portFlags{ACMEName: []string{"a.example"}, ACMEDirectory: authority, TLSPorts: []string{"peer"}}),
		"the name at port 80":     withPorts(portFlags{ACMEName: []string{"a.example"}, ACMEDirectory: authority, TLSPorts: []string{"api"}}),
		"and so is another port":  withPorts(portFlags{ACMEName: []string{"a.example"}, ACMEDirectory: authority, PlainPort: 2}),
		"needs TLS":               withPorts(portFlags{PlainPort: 80}),
		"needs --trusted-proxies": withPorts(portFlags{proxyFlags: proxyFlags{ProxyHeader: port.RealIP}}),
		"TLS certificate main.go": withPorts(portFlags{TLSCertFile: "main.go", TLSKeyFile: "main.go"}),
		"given twice":             (&initCommand{Replicas: 3, Dir: dir, Hosts: []string{"a", "b", "a"}}).Run(t.Context()),
	} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	if files, err := os.ReadDir(dir); err != nil || len(files) > 0 {
		t.Errorf("left %v behind (%v)", files, err)
	}
}

func TestAnAddedNodeHasTheSettingsThatInitWasGiven(t *testing.T) {
	kit, flags := config.Kit(t.TempDir()), hostFlags{DataDir: "state/data", AnnouncePort: 1, APIPort: 2, PeerPort: 3}
	ports := portFlags{ACMEName: []string{"a.example"}, ACMEDirectory: "https://localhost:1/directory", TLSPorts: []string{"announce", "api"}}
	ports.TrustedProxies, ports.ProxyHeader = []config.Network{config.Network(netip.MustParsePrefix("192.0.2.0/24"))}, port.RealIP
	err := (&initCommand{Replicas: 3, Dir: string(kit), Hosts: []string{"a"}, hostFlags: flags, portFlags: ports}).Run(t.Context())
	if err := cmp.Or(err, (&addNodeCommand{Dir: string(kit), Host: "b", hostFlags: flags}).Run(t.Context())); err != nil {
		t.Fatal(err)
	}
	for number := 1; number <= 2; number++ {
		node, err := config.Load(kit.File(number))
		if err != nil {
			t.Fatal(err)
		}
		file := filepath.Join(filepath.Dir(kit.File(number)), "state/acme/certificate.pem")
		if len(node.PortSettings()) != 5 || node.Announce.PlainListen != ":80" || node.API.TLSKeyFile != file || node.Announce.TLSCertFile != file || node.ACME.File() != file {
			t.Errorf("node %d has %+v and %+v", number, node, node.ACME)
		}
	}
}

func TestARetiredMachineComesBackUnderANewID(t *testing.T) {
	kit, flags := config.Kit(t.TempDir()), hostFlags{DataDir: "data", AnnouncePort: 1, APIPort: 2, PeerPort: 3}
	if err := (&initCommand{Replicas: 3, Dir: string(kit), Hosts: []string{"a", "b", "c"}, hostFlags: flags}).Run(t.Context()); err != nil {
		t.Fatal(err)
	}
	if err := os.RemoveAll(filepath.Dir(kit.File(2))); err != nil {
		t.Fatal(err)
	}
	for _, host := range []string{"b", "d"} {
		if err := (&addNodeCommand{Dir: string(kit), Host: host, hostFlags: flags}).Run(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	want := []config.PeerAddress{{ID: 1, Address: "a:3"}, {ID: 3, Address: "c:3"}, {ID: 4, Address: "b:3"}, {ID: 5, Address: "d:3"}}
	if last, err := config.Load(kit.File(5)); err != nil || !slices.Equal(last.Peer.Nodes, want) {
		t.Fatalf("the last node is %+v: %v", last, err)
	}
}
