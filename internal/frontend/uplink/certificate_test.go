package uplink

import (
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/cluster/pki"
	"github.com/lanternhold/lanternhold/internal/core/directory"
)

func TestOnlyAFrontEndsTokenGetsTheCertificateAndOnlyIfTheNodeSharesIt(t *testing.T) {
	authority, err := pki.NewAuthority()
	must(t, err)
	identity, err := authority.Issue(1)
	must(t, err)
	long := strings.Repeat("chain and key ", 1000)
	for _, c := range []struct {
		secret  string
		shares  func() []byte
		want    string
		refusal error
	}{
		{"edge", func() []byte { return []byte(long) }, long, nil},
		{"edge", func() []byte { return nil }, "", nil},
		{"edge", nil, "", errNoCertificate},
		{"revoked", func() []byte { return []byte(long) }, "", errUnknownToken},
	} {
		peers, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		pin := directory.FrontEndPinSeparator + identity.Pin()
		hub := NewHub(Share(peers), HubConfig{
			Certificate: identity.TLS().Certificates[0], PublicCertificate: c.shares, Logger: slog.New(slog.DiscardHandler), Barrier: func() error { return nil },
			Credential: func(hash directory.SecretHash) (directory.Credential, bool) {
				return directory.Credential{Holder: directory.HolderFrontEnd, Name: "edge"}, hash == directory.HashSecret("edge"+pin)
			},
		})
		text, err := FetchCertificate(t.Context(), peers.Addr().String(), c.secret+pin)
		if string(text) != c.want || (err == nil) != (c.refusal == nil) || err != nil && err.Error() != c.refusal.Error() {
			t.Errorf("the token %q gets %d bytes and %v, want %d and %v", c.secret, len(text), err, len(c.want), c.refusal)
		}
		if hub.Close(); hub.greetings != 0 || len(hub.links) != 0 {
			t.Errorf("%d greetings and %d links are left", hub.greetings, len(hub.links))
		}
		must(t, peers.Close())
	}
}

func TestAFrontEndNodeThatOffersNoProtocolIsToldToUpgrade(t *testing.T) {
	authority, err := pki.NewAuthority()
	must(t, err)
	identity, err := authority.Issue(1)
	must(t, err)
	raw, err := net.Dial("tcp", startNode(t, identity, nil))
	must(t, err)
	defer raw.Close()
	token := "secret" + directory.FrontEndPinSeparator + identity.Pin()
	secure, _, err := pinnedBy(token)
	must(t, err)
	// This end's own check has the same words, but would be that very error.
	if err := showToken(abrupt{tls.Client(raw, secure)}, token); err == nil || errors.Is(err, errOutdated) || err.Error() != errOutdated.Error() {
		t.Errorf("the node answers %v", err)
	}
}
