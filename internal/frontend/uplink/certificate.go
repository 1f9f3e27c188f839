package uplink

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"time"
)

// A front-end node asks for the cluster's public certificate on a connection of its own, by the protocol that it offers.
// After the greetings the node sends another, with the chain and the key.
const (
	certificateProtocol = "lanternhold-certificate"
	certificateBytesMax = 256 << 10
)

var errNoCertificate = errors.New("this node gives front-end nodes no certificate; that needs front_ends = true under [acme] in its node.toml")

// FetchCertificate asks one node. The text is empty while the cluster has none yet.
func FetchCertificate(ctx context.Context, address, token string) ([]byte, error) {
	secure, _, err := pinnedBy(token)
	if err != nil {
		return nil, err
	}
	raw, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	defer raw.Close()
	defer context.AfterFunc(ctx, func() { _ = raw.Close() })()
	secure.NextProtos = []string{certificateProtocol}
	conn := abrupt{tls.Client(raw, secure)}
	if err := cmp.Or(showToken(conn, token), conn.SetDeadline(time.Now().Add(greetingTimeout))); err != nil {
		return nil, errors.New(causeOf(err))
	}
	sent, err := readText(conn, certificateBytesMax)
	if err != nil {
		return nil, errors.New(causeOf(err))
	}
	return []byte(sent), nil
}

func (h *Hub) sendCertificate(conn abrupt, refusal error) error {
	if refusal == nil && h.config.PublicCertificate == nil {
		refusal = errNoCertificate
	}
	if refusal != nil {
		return errors.Join(refusal, greet(conn, refusal.Error()))
	}
	if err := greet(conn, ""); err != nil {
		return err
	}
	return greet(conn, string(h.config.PublicCertificate()))
}
