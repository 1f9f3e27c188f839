package acme

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// testConfig names an authority at which nothing listens. No node of these tests leads, so none asks it.
func testConfig(t *testing.T) Config {
	return Config{Names: []string{"a.example"}, Directory: "https://localhost:1/directory", Dir: t.TempDir()}
}

func issued(t *testing.T, c Config, age time.Duration) []byte {
	key, keyPEM, err := newKey()
	if err != nil {
		t.Fatal(err)
	}
	template := &x509.Certificate{DNSNames: c.Names, NotBefore: time.Now().Add(-age), NotAfter: time.Now().Add(90*day - age)}
	for _, name := range c.Names {
		if ip := net.ParseIP(name); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		}
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		t.Fatal(err)
	}
	return slices.Concat(c.heading(), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), keyPEM)
}

// nodes is a cluster of keepers, whose links can be cut.
type nodes struct {
	keepers []*Keeper
	cut     atomic.Bool
}

func (n *nodes) seenBy(own *Keeper) Cluster {
	return Cluster{Leads: func() bool { return false }, Ask: func(question []byte) (answers [][]byte, complete bool) {
		for _, k := range n.keepers {
			if k == own || !n.cut.Load() {
				answer, _ := k.Answer(question)
				answers = append(answers, answer)
			}
		}
		return answers, len(answers) == len(n.keepers)
	}}
}

// run starts one keeper for each file, of which any may be missing.
func run(t *testing.T, cut bool, files ...[]byte) *nodes {
	n := new(nodes)
	n.cut.Store(cut)
	for _, text := range files {
		c := testConfig(t)
		if text != nil && replaceFile(c.File(), text) != nil {
			t.Fatal("the file was not written")
		}
		k, err := Open(c, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		n.keepers = append(n.keepers, k)
	}
	var running sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	t.Cleanup(func() { stop(); running.Wait() })
	for _, k := range n.keepers {
		if err := k.Prepare(ctx, n.seenBy(k)); err != nil {
			t.Fatal(err)
		}
		running.Go(func() { k.Run(ctx, n.seenBy(k)) })
	}
	return n
}

func (n *nodes) requireAll(t *testing.T, want []byte) {
	t.Helper()
	time.Sleep(2 * askEvery)
	for i, k := range n.keepers {
		if got, err := os.ReadFile(k.File()); !bytes.Equal(got, want) {
			t.Errorf("node %d has another certificate (%v)", i+1, err)
		}
	}
}

func TestAllNodesEndWithTheNewestCertificateThatSuitsThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, otherName, otherAuthority := testConfig(t), testConfig(t), testConfig(t)
		otherName.Names, otherAuthority.Directory = []string{"b.example"}, "https://localhost:2/directory"
		newest := issued(t, c, day)
		n := run(t, true, issued(t, c, 50*day), newest, nil, []byte("damaged"), issued(t, otherName, 0), issued(t, otherAuthority, 0))
		for _, k := range n.keepers[2:4] {
			if text, _ := os.ReadFile(k.File()); !IsProvisional(parse(text).leaf) {
				t.Error("a node that is cut off has no stand-in")
			}
		}
		n.cut.Store(false)
		n.requireAll(t, newest)
		if renewsAt, _ := n.keepers[0].Status(); parse(newest).leaf.NotAfter.Sub(renewsAt) != 30*day {
			t.Errorf("it is renewed at %v", renewsAt)
		}
	})
}

func TestTwoLeadersCertificatesOfOneSecondBecomeOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		both := [][]byte{issued(t, testConfig(t), 0), issued(t, testConfig(t), 0)}
		run(t, false, both...).requireAll(t, slices.MaxFunc(both, func(a, b []byte) int { return parse(a).compare(parse(b)) }))
	})
}

func TestACertificateThatCannotBeStoredIsToldOfAndTriedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := run(t, false, issued(t, testConfig(t), 70*day))
		k, renewed := n.keepers[0], issued(t, testConfig(t), 0)
		if err := os.Mkdir(k.File()+".new", 0o700); err != nil {
			t.Fatal(err)
		}
		n.seenBy(k).ask(question{Offer: renewed})
		if _, failure := k.Status(); failure == "" || os.Remove(k.File()+".new") != nil {
			t.Error("the status has no failure")
		}
		n.requireAll(t, renewed)
		if _, failure := k.Status(); failure != "" {
			t.Errorf("the status still says %s", failure)
		}
	})
}

func TestOnlyAnExpectedChallengeIsAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const path = "/.well-known/acme-challenge/"
		n := run(t, false, nil, nil)
		n.seenBy(n.keepers[0]).ask(question{Challenge: &challenge{Path: path + "a", Answer: "a.key"}})
		if k := n.keepers[1]; k.Challenge([]byte(path+"a")) != "a.key" || k.Challenge([]byte(path+"b")) != "" {
			t.Errorf("the node expects %v", k.challenges)
		}
	})
}
