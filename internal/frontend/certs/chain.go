package certs

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/rsa"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"time"
)

// chain is the certificates of one file, the server's own first.
type chain []*x509.Certificate

func parseChain(encoded [][]byte) (certificates chain, _ error) {
	for _, der := range encoded {
		certificate, err := x509.ParseCertificate(der)
		if err != nil {
			return nil, err
		}
		certificates = append(certificates, certificate)
	}
	return certificates, nil
}

var errIncomplete = errors.New("the certificate of an authority above it is missing or out of date; give the full chain")

// check finds what clients would refuse. It cannot know which roots they trust, so it goes by roots, where nil
// means this machine's, and by the chain in use, if there is one.
func (c chain) check(inUse chain, roots *x509.CertPool, now time.Time) error {
	leaf := c[0]
	if !current(leaf, now) {
		return fmt.Errorf("it is valid only from %s to %s", leaf.NotBefore.Format(time.RFC3339), leaf.NotAfter.Format(time.RFC3339))
	}
	if uses := leaf.ExtKeyUsage; len(uses) > 0 && !slices.Contains(uses, x509.ExtKeyUsageServerAuth) && !slices.Contains(uses, x509.ExtKeyUsageAny) {
		return errors.New("it is not for servers")
	}
	if hasShortKey(leaf) {
		return errors.New("its key is too short; use ECDSA P-256, or RSA of at least 2048 bits")
	}
	path := c.path(now)
	switch {
	case len(path) == 1 && len(c) > 1:
		return errIncomplete
	case inUse == nil || c.trusted(roots, now):
		return nil
	case len(path) == 1 && len(inUse) > 1, path.stopsShortOf(inUse.path(now)):
		return errIncomplete
	case inUse.trusted(roots, now):
		return errors.New("unlike the one in use, it leads to no root that this machine trusts; give the full chain, or restart the node if its root is new here")
	}
	return nil
}

// path follows the signatures up from the server's certificate, as far as the file allows.
func (c chain) path(now time.Time) chain {
	path := chain{c[0]}
	for {
		next := slices.IndexFunc(c, func(issuer *x509.Certificate) bool {
			return !slices.Contains(path, issuer) && current(issuer, now) && path.top().CheckSignatureFrom(issuer) == nil
		})
		if next < 0 {
			return path
		}
		path = append(path, c[next])
	}
}

// expiry returns when the last path to one of the roots ends. A chain that never had one goes by its lowerExpiry.
func (c chain) expiry(roots *x509.CertPool) time.Time {
	end := c.lowerExpiry()
	for _, issuer := range c[1:] {
		if at := issuer.NotAfter; at.Before(end) && c.trusted(roots, at) && !c.trusted(roots, at.Add(time.Second)) {
			end = at
		}
	}
	return end
}

// lowerExpiry returns when the server's certificate ends, or the last intermediate that signed it. Those further up
// do not count, since a client that trusts their keys ignores them.
func (c chain) lowerExpiry() time.Time {
	var ends []time.Time
	for _, issuer := range c[1:] {
		if !isRoot(issuer) && c[0].CheckSignatureFrom(issuer) == nil {
			ends = append(ends, issuer.NotAfter)
		}
	}
	if len(ends) == 0 || slices.ContainsFunc(ends, c[0].NotAfter.Before) {
		return c[0].NotAfter
	}
	return slices.MaxFunc(ends, time.Time.Compare)
}

func (c chain) top() *x509.Certificate { return c[len(c)-1] }

// stopsShortOf reports whether a path lacks an intermediate, to judge by an earlier one: it ends below one of
// that path's intermediates, or it has fewer and ends at another authority.
func (c chain) stopsShortOf(earlier chain) bool {
	top := c.top()
	if isRoot(top) {
		return false
	}
	intermediates := slices.DeleteFunc(slices.Clone(earlier[1:]), isRoot)
	return slices.ContainsFunc(intermediates, func(issuer *x509.Certificate) bool { return top.CheckSignatureFrom(issuer) == nil }) ||
		len(c)-1 < len(intermediates) && !bytes.Equal(top.RawIssuer, earlier.top().RawIssuer)
}

// trusted reports whether a client with these roots would accept the chain. An intermediate among them does not count.
func (c chain) trusted(roots *x509.CertPool, now time.Time) bool {
	options := x509.VerifyOptions{Roots: roots, Intermediates: x509.NewCertPool(), CurrentTime: now}
	for _, issuer := range c[1:] {
		options.Intermediates.AddCert(issuer)
	}
	paths, _ := c[0].Verify(options) // there are none after an error
	return slices.ContainsFunc(paths, func(path []*x509.Certificate) bool { return len(path) > 1 && isRoot(chain(path).top()) })
}

func hasShortKey(c *x509.Certificate) bool {
	switch key := c.PublicKey.(type) {
	case *rsa.PublicKey:
		return key.N.BitLen() < 2048
	case *ecdsa.PublicKey:
		return key.Params().BitSize < 256
	}
	return false
}

func isRoot(c *x509.Certificate) bool { return bytes.Equal(c.RawSubject, c.RawIssuer) }

func current(c *x509.Certificate, now time.Time) bool {
	return !now.Before(c.NotBefore) && !now.After(c.NotAfter)
}
