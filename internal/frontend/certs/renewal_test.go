package certs

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"log/slog"
	"math/big"
	"os"
	"testing"
	"time"
)

type issued struct {
	*x509.Certificate
	key crypto.Signer
}

// issue makes an authority's certificate, which signs itself if by is nil.
func issue(t *testing.T, name string, by *issued, edits ...func(*issued)) *issued {
	_, key, _ := ed25519.GenerateKey(rand.Reader)
	c := &issued{&x509.Certificate{
		SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: name}, IsCA: true, BasicConstraintsValid: true,
		NotBefore: time.Now().Add(-2 * time.Hour), NotAfter: time.Now().Add(time.Hour),
	}, key}
	for _, edit := range edits {
		edit(c)
	}
	if by == nil {
		by = c
	}
	der, err := x509.CreateCertificate(rand.Reader, c.Certificate, by.Certificate, c.key.Public(), by.key)
	if err == nil {
		c.Certificate, err = x509.ParseCertificate(der)
	}
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func (s *site) install(file []*issued) (certPEM []byte) {
	for _, c := range file {
		certPEM = append(certPEM, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: c.Raw})...)
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(file[0].key)
	if err := errors.Join(err, os.WriteFile(s.certFile, certPEM, 0o600),
		os.WriteFile(s.keyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), 0o600)); err != nil {
		s.t.Fatal(err)
	}
	return certPEM
}

func TestARenewalNeedsItsWholeChain(t *testing.T) {
	type file = []*issued
	leaf := func(by *issued, edits ...func(*issued)) *issued {
		return issue(t, "tracker.test", by, append(edits, func(c *issued) { c.IsCA = false })...)
	}
	root, otherRoot := issue(t, "root", nil), issue(t, "other root", nil)
	upper, otherUpper := issue(t, "upper", root), issue(t, "other upper", otherRoot)
	lower, nextLower, otherLower := issue(t, "lower", upper), issue(t, "next lower", upper), issue(t, "other lower", otherUpper)
	nextUpper := issue(t, "next upper", root)
	belowNext := issue(t, "below next", nextUpper)
	likeUpper := func(by *issued, edit func(*issued)) *issued {
		return issue(t, "upper", by, func(c *issued) { c.key = upper.key }, edit)
	}
	expired := likeUpper(root, func(c *issued) { c.NotAfter = time.Now().Add(-time.Hour) })
	early := likeUpper(root, func(c *issued) { c.NotBefore = time.Now().Add(time.Minute) })
	upperAsRoot := likeUpper(nil, func(*issued) {})
	forClients := func(c *issued) { c.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth} }
	withKey := func(key crypto.Signer, err error) func(*issued) {
		if err != nil {
			t.Fatal(err)
		}
		return func(c *issued) { c.key = key }
	}
	withRSA := func(bits int) func(*issued) { return withKey(rsa.GenerateKey(rand.Reader, bits)) }
	withP224 := withKey(ecdsa.GenerateKey(elliptic.P224(), rand.Reader))
	garbled := &issued{Certificate: &x509.Certificate{Raw: upper.Raw[:100]}}
	whole := file{leaf(lower), lower, upper}

	// Each case runs on a machine that trusts the root, and on one that does not.
	for name, c := range map[string]struct {
		old, renewal             file
		alsoTrusted              *issued
		takenKnown, takenUnknown bool
	}{
		"whole":                                {whole, file{leaf(lower), lower, upper}, nil, true, true},
		"out of order, with the root":          {whole, file{leaf(lower), root, upper, lower}, nil, true, true},
		"without the root":                     {append(whole, root), whole, nil, true, true},
		"under new intermediates":              {whole, file{leaf(belowNext), belowNext, nextUpper}, nil, true, true},
		"one level fewer":                      {whole, file{leaf(nextUpper), nextUpper}, nil, true, true},
		"made whole":                           {whole[:2], whole, nil, true, true},
		"in place of a self-signed one":        {file{leaf(nil)}, whole, nil, true, true},
		"without a root's cross-signature":     {whole, file{leaf(lower), lower}, upperAsRoot, true, false},
		"from another authority":               {whole, file{leaf(otherLower), otherLower, otherUpper}, nil, false, true},
		"from another trusted authority":       {whole, file{leaf(otherUpper), otherUpper}, otherRoot, true, false},
		"only the first intermediate":          {whole, file{leaf(lower), lower}, nil, false, false},
		"the same, and the second is trusted":  {whole, file{leaf(lower), lower}, upper, false, false},
		"only a new first intermediate":        {whole, file{leaf(nextLower), nextLower}, nil, false, false},
		"only the first of two new ones":       {whole, file{leaf(belowNext), belowNext}, nil, false, false},
		"only the first, of a chain that grew": {file{leaf(upper), upper}, file{leaf(lower), lower}, nil, false, false},
		"the root in place of the second":      {whole, file{leaf(lower), lower, root}, nil, false, false},
		"a wrong second":                       {whole, file{leaf(lower), lower, otherUpper}, nil, false, false},
		"an expired second":                    {whole, file{leaf(lower), lower, expired}, nil, false, false},
		"a second that is not valid yet":       {whole, file{leaf(lower), lower, early}, nil, false, false},
		"a garbled second":                     {whole, file{leaf(lower), lower, garbled}, nil, false, false},
		"with RSA-2048":                        {whole, file{leaf(lower, withRSA(2048)), lower, upper}, nil, true, true},
		"with RSA-1024":                        {whole, file{leaf(lower, withRSA(1024)), lower, upper}, nil, false, false},
		"with P-224":                           {whole, file{leaf(lower, withP224), lower, upper}, nil, false, false},
		"for clients":                          {whole, file{leaf(lower, forClients), lower, upper}, nil, false, false},
	} {
		for known, want := range map[bool]bool{true: c.takenKnown, false: c.takenUnknown} {
			s, now := newSite(t), time.Now()
			s.install(c.old)
			source, err := open(s.certFile, s.keyFile, nil, slog.New(slog.DiscardHandler), func() time.Time { return now })
			if err != nil {
				t.Fatal(err)
			}
			source.roots = x509.NewCertPool()
			for _, trusted := range (file{root, c.alsoTrusted}) {
				if known && trusted != nil {
					source.roots.AddCert(trusted.Certificate)
				}
			}
			renewal := s.install(c.renewal)
			if taken := bytes.Equal(source.InUse().CertPEM, renewal); taken != want {
				t.Errorf("%s, where trust in the root is %v: taken is %v", name, known, taken)
			}
		}
	}
}
