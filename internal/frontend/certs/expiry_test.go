package certs

import (
	"log/slog"
	"testing"
	"time"
)

func TestACertificateExpiresWithItsIntermediate(t *testing.T) {
	lasts := func(life time.Duration) func(*issued) {
		return func(c *issued) { c.NotAfter = time.Now().Add(life) }
	}
	crossSigned := issue(t, "root", issue(t, "old root", nil), lasts(-time.Minute))
	intermediate := issue(t, "intermediate", crossSigned, lasts(30*time.Minute))
	s := newSite(t)
	s.install([]*issued{issue(t, "server", intermediate), intermediate, crossSigned})
	loaded, err := Load(s.certFile, s.keyFile, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	if got := Expiry(loaded); !got.Equal(intermediate.NotAfter) {
		t.Errorf("it expires at %v, and its intermediate at %v", got, intermediate.NotAfter)
	}
}

func TestAnExpiredUpperIntermediateCountsAndBlocksNoRenewal(t *testing.T) {
	root, s, now := issue(t, "root", nil), newSite(t), time.Now()
	upper := issue(t, "upper", root, func(c *issued) { c.NotAfter = now.Add(time.Minute) })
	lower := issue(t, "lower", upper)
	s.roots.AddCert(root.Certificate)
	s.install([]*issued{issue(t, "server", lower), lower, upper})
	source, err := open(s.certFile, s.keyFile, nil, slog.New(slog.DiscardHandler), func() time.Time { return now })
	if err != nil {
		t.Fatal(err)
	}
	if got := source.chain.expiry(s.roots); !got.Equal(upper.NotAfter) {
		t.Errorf("it expires at %v, and its upper intermediate at %v", got, upper.NotAfter)
	}
	source.roots, now = s.roots, now.Add(2*time.Minute)
	if renewed := s.install([]*issued{issue(t, "server", issue(t, "private root", nil))}); string(source.InUse().CertPEM) != string(renewed) {
		t.Error("the expired chain stays in use")
	}
}
