package uplink

import (
	"context"
	"crypto/tls"
	"time"

	"github.com/lanternhold/lanternhold/internal/sleep"
)

// A front-end node whose own certificate has expired says so by the protocol that it offers in a link's handshake.
// It dials again whenever that changes.
const (
	expiredProtocol  = "lanternhold-expired"
	expiryCheckEvery = time.Second
)

// linkTLS returns the configuration for a new link, and calls end once that is out of date.
func (p *Pool) linkTLS(ctx context.Context, end func()) *tls.Config {
	if p.config.CertificateExpiry == nil {
		return p.tls
	}
	hasExpired := func() bool { return time.Now().After(p.config.CertificateExpiry()) }
	secure, expired := p.tls.Clone(), hasExpired()
	if expired {
		secure.NextProtos = []string{expiredProtocol}
	}
	p.running.Go(func() {
		for sleep.For(ctx, expiryCheckEvery) {
			if hasExpired() != expired {
				end()
			}
		}
	})
	return secure
}
