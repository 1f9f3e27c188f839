package endtoend_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/local/localtest"
)

// writeCertificate writes one that expires after so long, with its key.
func writeCertificate(t *testing.T, file string, life time.Duration) {
	public, key, err := ed25519.GenerateKey(nil)
	must(t, err)
	template := &x509.Certificate{NotAfter: time.Now().Add(life)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, public, key)
	must(t, err)
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	must(t, err)
	pair := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encoded})...)
	must(t, os.WriteFile(file, pair, 0o600))
}

func TestTheStatusNamesAFrontEndNodesExpiredCertificateUntilItIsRenewed(t *testing.T) {
	t.Parallel()
	s, donor := newSite(t, &localtest.Start(t, local.Options{Cluster: quick, Nodes: 1}).Description), httptest.NewTLSServer(nil)
	defer donor.Close()
	f := s.startFrontEnd(s.addFrontEnd("edge"), donor)
	f.kill()
	install := func(life time.Duration) { writeCertificate(t, f.args[slices.Index(f.args, "--tls-cert-file")+1], life) }
	awaitNamed := func(want bool) {
		eventually(t, func() error {
			status, err := api.GetCluster.Call(t.Context(), s.api, &api.None{})
			if err == nil && (len(status.FrontEnds[0].Nodes) == 0 || strings.Contains(fmt.Sprint(status.Repairs), "edge serves an expired certificate") != want) {
				return fmt.Errorf("the status has %+v and %+v", status.FrontEnds, status.Repairs)
			}
			return err
		})
	}
	install(-time.Hour)
	f.start()
	awaitNamed(true)
	f.await("/readyz", http.StatusOK, "") // its plain port still serves
	f.kill()
	plain := slices.Index(f.args, "--plain-listen")
	f.args = slices.Delete(f.args, plain, plain+2)
	f.start()
	awaitNamed(true)
	f.await("/readyz", http.StatusServiceUnavailable, "has expired")
	install(time.Hour)
	awaitNamed(false)
	f.await("/readyz", http.StatusOK, "")
}
