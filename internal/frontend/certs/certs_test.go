package certs

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"io"
	"log/slog"
	"math/big"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/frontend/port"
)

type site struct {
	t                 *testing.T
	certFile, keyFile string
	roots             *x509.CertPool
	skew              atomic.Int64
}

func newSite(t *testing.T) *site {
	dir := t.TempDir()
	s := &site{t: t, certFile: filepath.Join(dir, "cert.pem"), keyFile: filepath.Join(dir, "key.pem"), roots: x509.NewCertPool()}
	s.issue(1)
	return s
}

func (s *site) issue(serial int64) {
	key, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	template := &x509.Certificate{SerialNumber: big.NewInt(serial), DNSNames: []string{"tracker.test"}, NotAfter: time.Now().Add(time.Hour)}
	cert, certErr := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	keyDER, keyErr := x509.MarshalPKCS8PrivateKey(key)
	certPEM := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert})
	s.roots.AppendCertsFromPEM(certPEM)
	if err := errors.Join(certErr, keyErr, os.WriteFile(s.certFile, certPEM, 0o600),
		os.WriteFile(s.keyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), 0o600)); err != nil {
		s.t.Fatal(err)
	}
}

func (s *site) startNode() string {
	source, err := open(s.certFile, s.keyFile, nil, slog.New(slog.DiscardHandler), func() time.Time { return time.Now().Add(time.Duration(s.skew.Load())) })
	if err != nil {
		s.t.Fatal(err)
	}
	server, err := port.Listen(port.Config{Listen: "127.0.0.1:0", TLS: source.Identity}, func(x *port.Exchange) { x.Finish(http.StatusOK) })
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(server.Close)
	return server.Addr().String()
}

func (s *site) visit(addr string, version uint16, sessions tls.ClientSessionCache) tls.ConnectionState {
	s.t.Helper()
	conn, err := tls.Dial("tcp", addr, &tls.Config{ServerName: "tracker.test", RootCAs: s.roots, ClientSessionCache: sessions, MaxVersion: version})
	if err != nil {
		s.t.Fatal(err)
	}
	defer conn.Close()
	_, _ = io.WriteString(conn, "GET / HTTP/1.0\r\n\r\n")
	if reply, err := io.ReadAll(conn); err != nil || len(reply) == 0 {
		s.t.Fatalf("got %q, %v", reply, err)
	}
	return conn.ConnectionState()
}

func TestResumption(t *testing.T) {
	s := newSite(t)
	a, b := s.startNode(), s.startNode()
	for version, acrossNodes := range map[uint16]bool{tls.VersionTLS13: true, tls.VersionTLS12: false} {
		sessions := tls.NewLRUClientSessionCache(1)
		first, again, elsewhere := s.visit(a, version, sessions), s.visit(a, version, sessions), s.visit(b, version, sessions)
		if first.DidResume || !again.DidResume || elsewhere.DidResume != acrossNodes {
			t.Errorf("%s resumed %v, %v and %v", tls.VersionName(version), first.DidResume, again.DidResume, elsewhere.DidResume)
		}
	}
}

func TestATicketOutlivesOneChangeOfKeysButNotTwo(t *testing.T) {
	s := newSite(t)
	s.skew.Store(int64(time.Until(time.Now().Truncate(ticketKeyLife).Add(ticketKeyLife / 2)))) // far from a change
	node, sessions := s.startNode(), tls.NewLRUClientSessionCache(1)
	s.visit(node, tls.VersionTLS13, sessions)
	for _, changes := range []int64{1, 1, 2} {
		s.skew.Add(changes * int64(ticketKeyLife))
		if resumed := s.visit(node, tls.VersionTLS13, sessions).DidResume; resumed != (changes == 1) {
			t.Errorf("after %d changes, resumed is %v", changes, resumed)
		}
	}
}

func TestRenewal(t *testing.T) {
	s := newSite(t)
	node := s.startNode()
	expect := func(serial int64) {
		t.Helper()
		s.skew.Add(int64(recheckEvery))
		if got := s.visit(node, tls.VersionTLS13, nil).PeerCertificates[0].SerialNumber.Int64(); got != serial {
			t.Fatalf("served certificate %d, want %d", got, serial)
		}
	}
	expect(1)
	if err := os.WriteFile(s.keyFile, []byte("half written"), 0o600); err != nil {
		t.Fatal(err)
	}
	expect(1)
	if _, err := Load(s.certFile, s.keyFile, slog.Default()); err == nil {
		t.Fatal("a broken key was loaded")
	}
	s.issue(2)
	expect(2)
}

func TestFilesWithAByteOrderMarkAreRead(t *testing.T) {
	s := newSite(t)
	for _, file := range []string{s.certFile, s.keyFile} {
		text, err := os.ReadFile(file)
		if err := errors.Join(err, os.WriteFile(file, append([]byte("\uFEFF"), text...), 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := Load(s.certFile, s.keyFile, slog.New(slog.DiscardHandler)); err != nil {
		t.Error(err)
	}
}
