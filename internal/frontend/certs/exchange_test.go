package certs

import (
	"crypto/tls"
	"testing"
)

func TestOnlyCheapKeyExchangesAreAccepted(t *testing.T) {
	s := newSite(t)
	addr := s.startNode()
	for curve, accepted := range map[tls.CurveID]bool{
		tls.X25519MLKEM768: true, tls.X25519: true, tls.CurveP256: true, tls.CurveP384: false, tls.CurveP521: false,
	} {
		conn, err := tls.Dial("tcp", addr, &tls.Config{RootCAs: s.roots, ServerName: "tracker.test", CurvePreferences: []tls.CurveID{curve}})
		if (err == nil) != accepted {
			t.Errorf("%v: %v", curve, err)
		}
		if err == nil {
			_ = conn.Close()
		}
	}
}
