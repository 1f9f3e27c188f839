package acme

import (
	"bytes"
	"cmp"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"
)

const (
	day = 24 * time.Hour
	// provisionalName tells the stand-in from a certificate that an authority has issued.
	provisionalName = "Lanternhold has no certificate yet"
)

// certificate is the content of the file: a line that names the authority, the chain and the key.
// Every node stores the same bytes, from which package certs derives the keys of session tickets.
type certificate struct {
	text   []byte
	digest string
	leaf   *x509.Certificate
}

// parse returns nil unless the text has a chain and its key.
func parse(text []byte) *certificate {
	pair, err := tls.X509KeyPair(text, text)
	if err != nil {
		return nil
	}
	return &certificate{text, fmt.Sprintf("%x", sha256.Sum256(text)), pair.Leaf}
}

func (c *Config) heading() []byte { return fmt.Appendf(nil, "# Issued by %s\n", c.Directory) }

// suitable is parse for a certificate with any of the names, from this authority. So a change of that has a new one ordered.
func (c *Config) suitable(text []byte) *certificate {
	parsed := parse(text)
	if parsed == nil || !bytes.HasPrefix(text, c.heading()) || len(parsed.among(c.Names)) == 0 {
		return nil
	}
	return parsed
}

// among returns those of some names that it has.
func (c *certificate) among(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return c.leaf.VerifyHostname(name) != nil })
}

// valid is false for nil.
func (c *certificate) valid() bool { return c != nil && time.Now().Before(c.leaf.NotAfter) }

// compare orders certificates by age, and the same on every node.
func (c *certificate) compare(other *certificate) int {
	return cmp.Or(c.leaf.NotBefore.Compare(other.leaf.NotBefore), cmp.Compare(c.digest, other.digest))
}

func (c *certificate) lifetime() time.Duration { return c.leaf.NotAfter.Sub(c.leaf.NotBefore) }

// renewsAt leaves a third of the lifetime, or half of a short one, as Let's Encrypt advises.
func (c *certificate) renewsAt() time.Time {
	if c.lifetime() < 10*day {
		return c.leaf.NotAfter.Add(-c.lifetime() / 2)
	}
	return c.leaf.NotAfter.Add(-c.lifetime() / 3)
}

// dropsNamesAt is halfway from its renewal to its end. Until then a name that fails may only have met a node that is down.
func (c *certificate) dropsNamesAt() time.Time {
	return c.leaf.NotAfter.Add(-c.leaf.NotAfter.Sub(c.renewsAt()) / 2)
}

// IsProvisional reports whether a certificate is the stand-in of a node that has none.
func IsProvisional(leaf *x509.Certificate) bool { return leaf.Subject.CommonName == provisionalName }

// writeProvisional makes one that is near its end, so that the alert for those also tells of a node that never gets its own.
func writeProvisional(path string, names []string) error {
	key, keyPEM, err := newKey()
	if err != nil {
		return err
	}
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: provisionalName}, DNSNames: names, NotBefore: time.Now().Add(-30 * day), NotAfter: time.Now().Add(6 * day),
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return err
	}
	return replaceFile(path, append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), keyPEM...))
}

// newKey is of the kind whose handshakes cost least.
func newKey() (key *ecdsa.PrivateKey, keyPEM []byte, err error) {
	if key, err = ecdsa.GenerateKey(elliptic.P256(), rand.Reader); err != nil {
		return nil, nil, err
	}
	der, err := x509.MarshalECPrivateKey(key)
	return key, pem.EncodeToMemory(&pem.Block{Type: "EC PRIVATE KEY", Bytes: der}), err
}

// replaceFile makes a file appear whole.
func replaceFile(path string, text []byte) error {
	file, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(text)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
