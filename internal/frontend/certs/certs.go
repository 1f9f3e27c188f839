// Package certs turns an operator's certificate files into a TLS configuration
// that follows renewals and resumes sessions on any node.
package certs

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"time"

	"github.com/lanternhold/lanternhold/internal/frontend/tlsserver"
)

const (
	// recheckEvery is how often a handshake looks for changed files.
	recheckEvery = 5 * time.Second
	// ticketKeyLife is how long one key seals new session tickets. It opens them
	// for as long again, which is many announce intervals.
	ticketKeyLife = 24 * time.Hour
)

// Load reads a PEM certificate chain and its key. Handshakes pick up new files
// within a few seconds; while those are unusable, expired or without their chain, the
// old pair keeps serving.
//
// A resumed handshake skips the signature, and a client's next announce may reach
// any node. So nodes that hold the same private key derive the same TLS 1.3 ticket
// keys from it. That keeps forward secrecy, since a TLS 1.3 resumption makes a new
// key exchange. A TLS 1.2 one does not, so its ticket keys are random and local.
func Load(certFile, keyFile string, logger *slog.Logger) (*tls.Config, error) {
	return load(certFile, keyFile, logger, time.Now)
}

func load(certFile, keyFile string, logger *slog.Logger, now func() time.Time) (*tls.Config, error) {
	s, err := open(certFile, keyFile, nil, logger, now)
	if err != nil {
		return nil, err
	}
	return s.Config(), nil
}

// Open is Load for a process that takes over from another. inherited, unless nil, is the old
// pair, which keeps serving while the files are unusable.
func Open(certFile, keyFile string, inherited *Pair, logger *slog.Logger) (*Source, error) {
	return open(certFile, keyFile, inherited, logger, time.Now)
}

func open(certFile, keyFile string, inherited *Pair, logger *slog.Logger, now func() time.Time) (*Source, error) {
	s := &Source{certFile: certFile, keyFile: keyFile, logger: logger, now: now}
	if inherited == nil {
		return s, s.read()
	}
	return s, s.use(*inherited) // the first handshake looks at the files
}

// Config returns a configuration that follows the source.
func (s *Source) Config() *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS12, GetConfigForClient: s.configFor}
}

// InUse returns the pair that a handshake would be served.
func (s *Source) InUse() Pair {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.recheck()
	return s.pair
}

// Expiry returns when the certificate that a configuration from Load now serves expires, or its intermediate.
func Expiry(loaded *tls.Config) time.Time {
	pair := servedBy(loaded)
	served, err := parseChain(pair.Certificate)
	if err != nil {
		return pair.Leaf.NotAfter
	}
	return served.expiry(nil)
}

// Lifetime returns for how long that certificate was issued.
func Lifetime(loaded *tls.Config) time.Duration {
	leaf := servedBy(loaded).Leaf
	return leaf.NotAfter.Sub(leaf.NotBefore)
}

func servedBy(loaded *tls.Config) *tls.Certificate {
	serving, _ := loaded.GetConfigForClient(new(tls.ClientHelloInfo)) // configFor never fails
	return &serving.Certificates[0]
}

// Pair is a certificate chain and its key.
type Pair struct{ CertPEM, KeyPEM []byte }

// Source follows the two files of a certificate.
type Source struct {
	certFile, keyFile string
	logger            *slog.Logger
	now               func() time.Time
	roots             *x509.CertPool // nil for this machine's

	mu       sync.Mutex
	checked  time.Time
	pair     Pair
	parsed   tls.Certificate
	chain    chain
	identity *tlsserver.Identity
	epoch    int64 // of its ticket keys
}

// Identity returns what a handshake should be served now.
func (s *Source) Identity() *tlsserver.Identity {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.recheck()
	return s.identity
}

func (s *Source) configFor(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	return s.Identity().ConfigFor(hello)
}

func (s *Source) recheck() {
	if now := s.now(); now.Sub(s.checked) >= recheckEvery {
		s.checked = now
		err := s.read()
		if s.epoch != s.currentEpoch() {
			err = errors.Join(err, s.serve(s.pair, s.parsed))
		}
		if err != nil {
			s.logger.Warn("keeping the old TLS certificate", "error", err)
		}
	}
}

func (s *Source) read() error {
	certPEM, err := os.ReadFile(s.certFile)
	if err != nil {
		return fmt.Errorf("TLS certificate: %w", err)
	}
	keyPEM, err := os.ReadFile(s.keyFile)
	if err != nil {
		return fmt.Errorf("TLS key: %w", err)
	}
	if s.identity != nil && bytes.Equal(certPEM, s.pair.CertPEM) && bytes.Equal(keyPEM, s.pair.KeyPEM) {
		return nil
	}
	return s.use(Pair{certPEM, keyPEM})
}

func (s *Source) use(encoded Pair) error {
	// Package pem passes over a block behind a byte order mark, and files that are joined keep theirs.
	mark := []byte("\uFEFF")
	pair, err := tls.X509KeyPair(bytes.ReplaceAll(encoded.CertPEM, mark, nil), bytes.ReplaceAll(encoded.KeyPEM, mark, nil))
	if err != nil {
		return fmt.Errorf("TLS certificate %s with key %s: %w", s.certFile, s.keyFile, err)
	}
	certificates, err := parseChain(pair.Certificate)
	if err == nil {
		err = certificates.check(s.chain, s.roots, s.now())
	} else {
		certificates = chain{pair.Leaf}
	}
	if err != nil {
		err = fmt.Errorf("TLS certificate %s: %w", s.certFile, err)
		if s.chain != nil && s.now().Before(s.chain.expiry(s.roots)) {
			return err
		}
		s.logger.Warn("clients will refuse the TLS certificate, and there is no better one", "error", err)
	}
	if err := s.serve(encoded, pair); err != nil {
		return err
	}
	s.chain = certificates
	return nil
}

// serve puts a pair to use, with this epoch's ticket keys.
func (s *Source) serve(encoded Pair, parsed tls.Certificate) error {
	epoch := s.currentEpoch()
	identity, err := tlsserver.NewIdentity(parsed, encoded.ticketKeys(epoch))
	if err != nil {
		return fmt.Errorf("TLS certificate %s: %w", s.certFile, err)
	}
	s.pair, s.parsed, s.epoch, s.identity = encoded, parsed, epoch, identity
	return nil
}

func (s *Source) currentEpoch() int64 { return s.now().Unix() / int64(ticketKeyLife.Seconds()) }

func (p Pair) ticketKeys(epoch int64) (keys tlsserver.TicketKeys) {
	// The next epoch's key is for tickets from a node whose clock is ahead.
	for i, epoch := range [len(keys)]int64{epoch, epoch - 1, epoch + 1} {
		mac := hmac.New(sha256.New, bytes.TrimSpace(p.KeyPEM))
		_, _ = fmt.Fprintf(mac, "lanternhold session tickets %d", epoch) // a hash never fails
		keys[i] = [32]byte(mac.Sum(nil))
	}
	return keys
}
