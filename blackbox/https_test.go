package main

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// serveHTTPS restarts a node with a certificate on its announce port.
func (c *cluster) serveHTTPS(node int) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	c.must(err)
	host, _, err := net.SplitHostPort(c.addresses()[node].Announce)
	c.must(err)
	template := &x509.Certificate{NotAfter: time.Now().Add(24 * time.Hour), IPAddresses: []net.IP{net.ParseIP(host)}}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	c.must(err)
	secret, err := x509.MarshalPKCS8PrivateKey(key)
	c.must(err)
	certificateFile := c.writePEM("CERTIFICATE", certificate)
	c.Nodes[node].authorities, err = readAuthorities(certificateFile)
	c.must(err)

	command := c.Nodes[node].Command
	c.configure(command[slices.Index(command, "--config")+1], "announce",
		map[string]any{"tls_cert_file": certificateFile, "tls_key_file": c.writePEM("PRIVATE KEY", secret)})
	c.kill(node)
	c.start(node)
	c.awaitReplicated()
}

func (c *cluster) writePEM(kind string, content []byte) string {
	path := filepath.Join(c.t.TempDir(), "tls.pem")
	c.must(os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: content}), 0o600))
	return path
}
