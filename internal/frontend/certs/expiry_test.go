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
