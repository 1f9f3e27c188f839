package certs

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"log/slog"
	"math/big"
	"os"
	"strings"
	"testing"
	"time"
)

func TestAWorseCertificateDoesNotReplaceAGoodOne(t *testing.T) {
	s, now := newSite(t), time.Now()
	key, otherKey := ed25519.NewKeyFromSeed(make([]byte, 32)), ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, 32))
	issuer := &x509.Certificate{SerialNumber: big.NewInt(100), IsCA: true, BasicConstraintsValid: true, NotAfter: now.Add(time.Hour)}
	sign := func(template *x509.Certificate, by ed25519.PrivateKey) string {
		encoded, err := x509.CreateCertificate(rand.Reader, template, issuer, by.Public(), by)
		if err != nil {
			t.Fatal(err)
		}
		return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}))
	}
	install := func(serial int64, from, to time.Duration, chain string) {
		keyDER, err := x509.MarshalPKCS8PrivateKey(key)
		leaf := sign(&x509.Certificate{SerialNumber: big.NewInt(serial), NotBefore: now.Add(from), NotAfter: now.Add(to)}, key)
		if err := errors.Join(err, os.WriteFile(s.certFile, []byte(leaf+chain), 0o600),
			os.WriteFile(s.keyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	chain := sign(issuer, key)
	install(1, -time.Hour, time.Minute, chain)
	var log bytes.Buffer
	config, err := load(s.certFile, s.keyFile, slog.New(slog.NewTextHandler(&log, nil)), func() time.Time { return now })
	if err != nil {
		t.Fatal(err)
	}
	for i, c := range []struct {
		from, to       time.Duration
		chain, warning string
		served         int64
	}{
		{-time.Hour, time.Hour, "", "full chain", 1},
		{-time.Hour, time.Hour, sign(issuer, otherKey), "full chain", 1},
		{-time.Hour, -time.Minute, chain, "valid only", 1},
		{time.Minute, time.Hour, chain, "valid only", 1},
		{-time.Hour, time.Hour, chain, "", 6},
	} {
		install(int64(i+2), c.from, c.to, c.chain)
		log.Reset()
		now = now.Add(recheckEvery)
		chosen, _ := config.GetConfigForClient(&tls.ClientHelloInfo{})
		served := chosen.Certificates[0].Leaf.SerialNumber.Int64()
		if served != c.served || !strings.Contains(log.String(), c.warning) || c.warning == "" && log.Len() > 0 {
			t.Errorf("case %d: served %d and logged %q", i, served, &log)
		}
	}
}
