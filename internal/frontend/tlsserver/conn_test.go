package tlsserver

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"io"
	"iter"
	"math/big"
	"net"
	"runtime"
	"slices"
	"testing"
	"time"
)

func keysOfEachKind() map[string]crypto.Signer {
	p256, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	p384, _ := ecdsa.GenerateKey(elliptic.P384(), rand.Reader)
	rsa2048, _ := rsa.GenerateKey(rand.Reader, 2048)
	_, edwards, _ := ed25519.GenerateKey(rand.Reader)
	return map[string]crypto.Signer{"P-256": p256, "P-384": p384, "RSA": rsa2048, "Ed25519": edwards}
}

// identityFor has a chain of two certificates.
func identityFor(t testing.TB, key crypto.Signer) *Identity {
	template := &x509.Certificate{SerialNumber: big.NewInt(1), NotBefore: time.Now(), NotAfter: time.Now().Add(time.Hour)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		t.Fatal(err)
	}
	identity, err := NewIdentity(tls.Certificate{Certificate: [][]byte{certificate, certificate}, PrivateKey: key}, TicketKeys{})
	if err != nil {
		t.Fatal(err)
	}
	return identity
}

// memoryConn runs the other end whenever it has nothing to read.
type memoryConn struct {
	net.Conn
	in, out  *bytes.Buffer
	runOther func() (alive bool)
}

func (c *memoryConn) Read(p []byte) (int, error) {
	for alive := true; alive && c.in.Len() == 0; {
		alive = c.runOther()
	}
	return c.in.Read(p)
}

func (c *memoryConn) Write(p []byte) (int, error)    { return c.out.Write(p) }
func (*memoryConn) Close() error                     { return nil }
func (*memoryConn) SetWriteDeadline(time.Time) error { return nil }

// visit is a client of a server that echoes one request.
type visit struct {
	*tls.Conn
	toServer   bytes.Buffer
	serverTime time.Duration
	end        func()
}

const request = "GET /announce"

func newVisit(identity *Identity, config *tls.Config) *visit {
	v, toClient := new(visit), new(bytes.Buffer)
	resume, end := iter.Pull(func(suspend func(bool) bool) {
		server := identity.Server(&memoryConn{in: &v.toServer, out: toClient, runOther: func() bool { return suspend(true) }})
		defer server.Close()
		_, _ = io.CopyN(server, server, int64(len(request))) // the client sees any failure
	})
	config.ServerName, config.InsecureSkipVerify, v.end = "tracker.test", true, end
	v.Conn = tls.Client(&memoryConn{in: toClient, out: &v.toServer, runOther: func() bool {
		began := time.Now()
		_, alive := resume()
		v.serverTime += time.Since(began)
		return alive
	}}, config)
	return v
}

func (v *visit) isAnswered() bool {
	defer v.end()
	_, _ = io.WriteString(v, request) // the read fails too
	reply, err := io.ReadAll(v)
	return err == nil && string(reply) == request
}

func TestEachKindOfKeyServesItsWholeChain(t *testing.T) {
	for kind, key := range keysOfEachKind() {
		for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
			v := newVisit(identityFor(t, key), &tls.Config{MaxVersion: version, ClientSessionCache: tls.NewLRUClientSessionCache(1)})
			err := v.Handshake()
			runtime.GC() // only the connection still needs the identity
			state := v.ConnectionState()
			if err != nil || !v.isAnswered() || len(state.PeerCertificates) != 2 {
				t.Errorf("%s, %s: %d certificates, error %v", kind, tls.VersionName(version), len(state.PeerCertificates), err)
			}
			if version == tls.VersionTLS13 && state.CurveID != tls.X25519MLKEM768 {
				t.Errorf("%s: the key exchange was %v", kind, state.CurveID)
			}
		}
	}
}

func TestWeakHandshakesAreRefused(t *testing.T) {
	identity := identityFor(t, keysOfEachKind()["RSA"])
	for name, config := range map[string]*tls.Config{
		"TLS 1.1":            {MinVersion: tls.VersionTLS10, MaxVersion: tls.VersionTLS11},
		"no forward secrecy": {MaxVersion: tls.VersionTLS12, CipherSuites: []uint16{tls.TLS_RSA_WITH_AES_128_GCM_SHA256}},
		"triple DES":         {MaxVersion: tls.VersionTLS12, CipherSuites: []uint16{tls.TLS_ECDHE_RSA_WITH_3DES_EDE_CBC_SHA}},
	} {
		if newVisit(identity, config).isAnswered() {
			t.Errorf("%s was answered", name)
		}
		if !newVisit(identity, new(tls.Config)).isAnswered() {
			t.Errorf("after %s a good client was not answered", name)
		}
	}
}

func TestADamagedRecordGetsAnAlert(t *testing.T) {
	v := newVisit(identityFor(t, keysOfEachKind()["P-256"]), new(tls.Config))
	defer v.end()
	if _, err := io.WriteString(v, request); err != nil {
		t.Fatal(err)
	}
	v.toServer.Bytes()[v.toServer.Len()-1] ^= 1
	if reply, err := io.ReadAll(v); len(reply) > 0 || err == nil {
		t.Errorf("got %q and %v", reply, err)
	}
}

// BenchmarkHandshake reports the server's share. It is the first decile, which other work disturbs least.
func BenchmarkHandshake(b *testing.B) {
	keys := keysOfEachKind()
	for _, kind := range []string{"P-256", "RSA"} {
		for _, exchange := range []tls.CurveID{tls.X25519, tls.X25519MLKEM768} {
			b.Run(kind+"/"+exchange.String(), func(b *testing.B) {
				identity := identityFor(b, keys[kind])
				var times []time.Duration
				for b.Loop() {
					v := newVisit(identity, &tls.Config{CurvePreferences: []tls.CurveID{exchange}, ClientSessionCache: tls.NewLRUClientSessionCache(1)})
					if !v.isAnswered() {
						b.Fatal("not answered")
					}
					times = append(times, v.serverTime)
				}
				slices.Sort(times)
				b.ReportMetric(float64(times[len(times)/10].Microseconds()), "server-µs")
			})
		}
	}
}
