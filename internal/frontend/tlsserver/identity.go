// Package tlsserver is the server's side of TLS on the announce port. It is crypto/tls, or with the
// build tag libssl a C library that has OpenSSL's interface. Either library does the whole protocol.
package tlsserver

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/tls"
	"io"
	"net"
	"slices"
)

// keyExchanges leaves out P-384 and P-521, which cost 6 and 20 times as much as X25519. A client
// that opens with one is asked for another. The post-quantum hybrid stays, since passkeys are long-lived.
var keyExchanges = []tls.CurveID{tls.X25519MLKEM768, tls.X25519, tls.CurveP256}

// Conn is the part of a tls.Conn that the port uses. It is for one goroutine at a time, and must be closed.
type Conn interface {
	net.Conn
	Handshake() error
	CloseWrite() error
	NetConn() net.Conn
}

// TicketKeys open TLS 1.3 session tickets, and the first also seals them. A TLS 1.2 resumption
// makes no new key exchange, so each Identity has a random key for those.
type TicketKeys [3][32]byte

// Identity is a certificate with its keys. It never changes.
type Identity struct {
	modern, legacy *tls.Config
	library
}

// NewIdentity fails if the library cannot use the certificate.
func NewIdentity(pair tls.Certificate, keys TicketKeys) (*Identity, error) {
	i := new(Identity)
	if err := i.prepare(pair, keys); err != nil {
		return nil, err
	}
	if key, ok := pair.PrivateKey.(*ecdsa.PrivateKey); ok {
		pair.PrivateKey = deterministicSigner{key}
	}
	i.modern = &tls.Config{MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{pair}, CurvePreferences: keyExchanges}
	i.modern.SetSessionTicketKeys(keys[:])
	i.legacy = &tls.Config{MinVersion: tls.VersionTLS12, Certificates: []tls.Certificate{pair}, CurvePreferences: keyExchanges}
	return i, nil
}

// ConfigFor is a GetConfigForClient for crypto/tls, in any build. It never fails.
func (i *Identity) ConfigFor(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	if slices.Contains(hello.SupportedVersions, tls.VersionTLS13) {
		return i.modern, nil
	}
	return i.legacy, nil
}

// deterministicSigner has the library derive its nonces as RFC 6979 does, which is quicker than its
// default. That is weaker only where one message is signed twice, and all that a server signs in a
// handshake includes its own fresh random number.
type deterministicSigner struct{ *ecdsa.PrivateKey }

func (s deterministicSigner) Sign(_ io.Reader, digest []byte, options crypto.SignerOpts) ([]byte, error) {
	return s.PrivateKey.Sign(nil, digest, options)
}
