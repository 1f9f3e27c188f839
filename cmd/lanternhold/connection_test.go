package main

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/pelletier/go-toml/v2"

	"github.com/lanternhold/lanternhold/internal/node/config"
)

// A node of an earlier release shows only the public certificate.
func TestAConfigPinsTheCertificatesInItsFiles(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	kit, flags := config.Kit(t.TempDir()), hostFlags{DataDir: "data", AnnouncePort: 1, APIPort: 2, PeerPort: 3}
	must((&initCommand{Replicas: 3, Dir: string(kit), Hosts: []string{"a", "b", "c"}, hostFlags: flags}).Run(t.Context()))
	nodes, err := kit.Nodes()
	must(err)
	for i, shown := range []struct {
		name     string
		accepted bool
	}{{"the node's own certificate", true}, {"the public one", true}, {"another node's", false}} {
		certificate, err := tls.LoadX509KeyPair(nodes[i].IdentityFile, nodes[i].IdentityFile)
		must(err)
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
		server.TLS = &tls.Config{Certificates: []tls.Certificate{certificate}}
		server.StartTLS()
		defer server.Close()

		// The second node's identity stands in for the first one's public certificate.
		settings := *nodes[0]
		settings.API = config.Port{Listen: server.Listener.Addr().String(), TLSCertFile: nodes[1].IdentityFile, TLSKeyFile: nodes[1].IdentityFile}
		text, err := toml.Marshal(settings)
		must(err)
		must(os.WriteFile(kit.File(1), text, 0o600))

		c, err := dialNode(kit.File(1))
		must(err)
		c.RetryTimeout = 0
		err = c.JSON(t.Context(), http.MethodGet, "/x", nil, nil)
		if (err == nil) != shown.accepted || err != nil && !strings.Contains(err.Error(), "not the configured node's") {
			t.Errorf("the port shows %s: %v", shown.name, err)
		}
		c.Close()
	}
}
