package endtoend_test

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/local/freeport"
	"github.com/lanternhold/lanternhold/internal/local/localtest"
)

func TestAPlainPortBesideHTTPSCountsAlikeAndClosesWithIt(t *testing.T) {
	t.Parallel()
	dir, donor := t.TempDir(), httptest.NewTLSServer(nil)
	donor.Close()
	first := localtest.Start(t, local.Options{Dir: dir, Cluster: quick, Nodes: 1})
	secureAddr := strings.TrimPrefix(first.Nodes[0].AnnounceURL, "http://")
	first.Stop()

	free, err := freeport.Addrs("127.0.0.1", 1)
	must(t, err)
	serveTLS(t, dir, "announce", donor, fmt.Sprintf("plain_listen = '%s'\n", free[0]))

	cluster := localtest.Start(t, local.Options{Dir: dir})
	s := newSite(t, &cluster.Description)
	s.register(1, id20(1))
	for i, base := range []string{"https://" + secureAddr, "http://" + free[0], "https://" + secureAddr} {
		eventually(t, func() error {
			if status, body := getWith(t.Context(), donor.Client(), base+peer{member: 1, hash: id20(1), uploaded: int64(1000 * i)}.target()); !acknowledged(status, body) {
				return fmt.Errorf("%s: %d %q", base, status, body)
			}
			return nil
		})
		s.awaitMember(1, func(m api.Member) bool { return m.Claimed == int64(1000*i) })
	}
	cluster.Stop()
	for _, addr := range []string{secureAddr, free[0]} {
		if conn, err := net.Dial("tcp", addr); err == nil {
			t.Errorf("%s is still open (closing: %v)", addr, conn.Close())
		}
	}
}

// serveTLS gives a port of the first node in dir the donor's certificate, and more settings.
func serveTLS(t *testing.T, dir, port string, donor *httptest.Server, more string) (configFile, pairFile string) {
	pairFile, configFile = writePair(t, dir, donor), filepath.Join(dir, "node-1", "node.toml")
	text, err := os.ReadFile(configFile)
	must(t, err)
	text = regexp.MustCompile(`(?m)^tls_.*\n`).ReplaceAll(text, nil)
	section := "[" + port + "]\n"
	settings := fmt.Sprintf("%s%stls_cert_file = '%s'\ntls_key_file = '%[3]s'\n", section, more, pairFile)
	must(t, os.WriteFile(configFile, []byte(strings.Replace(string(text), section, settings, 1)), 0o600))
	return configFile, pairFile
}

// writePair writes the donor's certificate and key to one file in dir.
func writePair(t *testing.T, dir string, donor *httptest.Server) (pairFile string) {
	key, err := x509.MarshalPKCS8PrivateKey(donor.TLS.Certificates[0].PrivateKey)
	must(t, err)
	pair := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: donor.Certificate().Raw})
	pairFile = filepath.Join(dir, "pair.pem")
	must(t, os.WriteFile(pairFile, append(pair, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...), 0o600))
	return pairFile
}
