package uplink

import (
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/pki"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/frontend/port"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// startNode returns the address of a node that is in service until a request finds it cut off.
func startNode(t *testing.T, identity *pki.Identity, answer func(*port.Exchange) (status int, cutOff bool)) string {
	peers, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	var unready atomic.Bool
	hub := NewHub(Share(peers), HubConfig{
		Certificate: identity.TLS().Certificates[0], Logger: slog.New(slog.DiscardHandler),
		Credential: func(directory.SecretHash) (directory.Credential, bool) {
			return directory.Credential{Holder: directory.HolderFrontEnd, Name: "edge"}, true
		},
		Barrier: func() error { return nil }, Leased: func() bool { return true },
		Handler: func(x *port.Exchange) {
			status, cutOff := answer(x)
			unready.Store(cutOff)
			x.Finish(status)
		},
		State: func() port.NodeState {
			if unready.Load() {
				return port.NodeState{Health: port.Unready}
			}
			return port.NodeState{Health: port.InService}
		},
	})
	t.Cleanup(func() {
		hub.Close()
		must(t, peers.Close())
	})
	return peers.Addr().String()
}

// startPool returns once it is linked to all the nodes.
func startPool(t *testing.T, identity *pki.Identity, expiry func() time.Time, nodes ...string) *Pool {
	pool, err := NewPool(PoolConfig{
		Nodes: nodes, CertificateExpiry: expiry,
		Token: "secret" + directory.FrontEndPinSeparator + identity.Pin(), Logger: slog.New(slog.DiscardHandler),
	}, func(x *port.Exchange) { x.Finish(http.StatusBadGateway) })
	must(t, err)
	t.Cleanup(pool.Close)
	for ready, deadline := 0, time.Now().Add(time.Minute); ready < len(nodes); ready, _, _ = pool.Nearest() {
		if time.Sleep(time.Millisecond); time.Now().After(deadline) {
			t.Fatal("the nodes were not linked")
		}
	}
	return pool
}

func TestANodeLearnsWhichProxyPassedARequestOn(t *testing.T) {
	authority, err := pki.NewAuthority()
	must(t, err)
	identity, err := authority.Issue(1)
	must(t, err)
	via := make(chan port.Proxy, 64)
	node := startNode(t, identity, func(x *port.Exchange) (int, bool) {
		via <- x.Via
		return http.StatusOK, false
	})
	expired := func() time.Time { return time.Time{} }
	for _, expiry := range []func() time.Time{nil, expired} {
		pool := startPool(t, identity, expiry, node)
		for trusted, want := range map[string]netip.Addr{"127.0.0.0/8": netip.MustParseAddr("127.0.0.1"), "10.0.0.0/8": {}} {
			server, err := port.Listen(port.Config{Listen: "127.0.0.1:0", TrustedProxies: []netip.Prefix{netip.MustParsePrefix(trusted)}}, pool.Serve)
			must(t, err)
			reply, err := http.Get(fmt.Sprintf("http://%v/a", server.Addr()))
			must(t, err)
			must(t, reply.Body.Close())
			if server.Close(); reply.StatusCode != http.StatusOK {
				t.Fatalf("got status %d", reply.StatusCode)
			}
			if got := <-via; got != (port.Proxy{Addr: want, FrontEnd: "edge@127.0.0.1"}) {
				t.Errorf("with %s trusted, the request came through %+v", trusted, got)
			}
		}
	}
}

func TestOnlyACutOffNodesRefusalGoesToAnotherNode(t *testing.T) {
	for name, c := range map[string]struct {
		refusals, wantAttempts int64
		cutOff                 bool
		wantStatus             int
	}{
		"one is cut off":   {1, 2, true, http.StatusOK},
		"both are cut off": {2, 2, true, http.StatusServiceUnavailable},
		"one is busy":      {1, 1, false, http.StatusServiceUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			authority, err := pki.NewAuthority()
			must(t, err)
			identity, err := authority.Issue(1)
			must(t, err)
			var attempts atomic.Int64
			answer := func(*port.Exchange) (int, bool) {
				if attempts.Add(1) <= c.refusals {
					return http.StatusServiceUnavailable, c.cutOff
				}
				return http.StatusOK, false
			}
			pool := startPool(t, identity, nil, startNode(t, identity, answer), startNode(t, identity, answer))
			server, err := port.Listen(port.Config{Listen: "127.0.0.1:0"}, pool.Serve)
			must(t, err)
			defer server.Close()
			reply, err := http.Get(fmt.Sprintf("http://%v/a", server.Addr()))
			must(t, err)
			defer reply.Body.Close()
			if reply.StatusCode != c.wantStatus || attempts.Load() != c.wantAttempts {
				t.Errorf("got %d after %d attempts", reply.StatusCode, attempts.Load())
			}
		})
	}
}
