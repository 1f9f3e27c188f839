package acme

import (
	"errors"
	"fmt"
	"io"
	"log"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/letsencrypt/pebble/v2/ca"
	"github.com/letsencrypt/pebble/v2/db"
	"github.com/letsencrypt/pebble/v2/va"
	"github.com/letsencrypt/pebble/v2/wfe"

	"github.com/lanternhold/lanternhold/internal/local/freeport"
)

func TestAnAuthoritysPauseIsKeptAlsoOverARestart(t *testing.T) {
	for header, want := range map[string]time.Duration{
		"":      firstPause,
		"5":     firstPause,
		"10800": 3 * time.Hour,
		time.Now().Add(2 * time.Hour).UTC().Format(http.TimeFormat): 2 * time.Hour,
		"99999999": askedPauseMax,
	} {
		authority := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Retry-After", header)
			w.Header().Set("Content-Type", "application/problem+json")
			w.WriteHeader(http.StatusTooManyRequests)
			_, _ = fmt.Fprint(w, `{"type": "urn:ietf:params:acme:error:rateLimited", "status": 429}`)
		}))
		c := testConfig(t)
		c.Directory = authority.URL
		for _, life := range []string{"first", "restarted"} {
			k, err := Open(c, slog.New(slog.DiscardHandler))
			if err != nil {
				t.Fatal(err)
			}
			if k.isDue(t.Context()) {
				k.order(t.Context(), Cluster{})
			}
			if got := time.Until(k.orders.nextAt); got > want || got < want-10*time.Second {
				t.Errorf("after a Retry-After of %q, the %s process waits %v", header, life, got)
			}
			authority.Close()
		}
	}
}

// authority is Pebble, the ACME test server. Its names are addresses, so that it asks no resolver.
type authority struct {
	*Keeper
	// dead is the name that does not lead to the keeper.
	dead atomic.Value
}

const mainName, spareName = "127.0.0.1", "127.0.0.2"

func startAuthority(t *testing.T) *authority {
	t.Setenv("PEBBLE_VA_NOSLEEP", "1")
	t.Setenv("PEBBLE_AUTHZREUSE", "0")
	t.Setenv("PEBBLE_WFE_NONCEREJECT", "0")
	a, c := new(authority), testConfig(t)
	c.Names = []string{spareName, mainName}
	addrs, err := freeport.Addrs(mainName, 1)
	if err != nil {
		t.Fatal(err)
	}
	port := netip.MustParseAddrPort(addrs[0]).Port()
	for _, name := range c.Names {
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if a.dead.Load() != name {
				_, _ = fmt.Fprint(w, a.Challenge([]byte(r.URL.Path)))
			}
		}))
		_ = server.Listener.Close()
		if server.Listener, err = net.Listen("tcp", fmt.Sprint(name, ":", port)); err != nil {
			t.Fatal(err)
		}
		server.Start()
		t.Cleanup(server.Close)
	}
	store, logger := db.NewMemoryStore(), log.New(io.Discard, "", 0)
	issuer := ca.New(logger, store, "", "ecdsa", 0, 1, map[string]ca.Profile{"default": {ValidityPeriod: uint64((90 * day).Seconds())}})
	front := wfe.New(logger, store, va.New(logger, int(port), int(port), true, "", store), issuer, []string{"pebble.invalid"}, true, false, 0, 0)
	server, usual := httptest.NewTLSServer(front.Handler()), http.DefaultTransport
	http.DefaultTransport = server.Client().Transport // t.Setenv has ruled out parallel tests
	t.Cleanup(func() { http.DefaultTransport = usual; server.Close() })
	c.Directory = server.URL + wfe.DirectoryPath
	if a.Keeper, err = Open(c, slog.New(slog.DiscardHandler)); err != nil {
		t.Fatal(err)
	}
	return a
}

func TestADeadNameIsLeftOutBeforeTheCertificateExpiresAndTakenBackLater(t *testing.T) {
	a := startAuthority(t)
	both, onlyMain := a.Names, []string{mainName}
	for _, step := range []struct {
		what string
		// has and age describe the node's certificate before the order.
		has     []string
		age     time.Duration
		dead    string
		want    []string
		renewed bool
	}{
		{"the first order", nil, 0, spareName, onlyMain, true},
		{"a renewal that has time", both, 61 * day, spareName, both, false},
		{"a renewal that has none", both, 76 * day, spareName, onlyMain, true},
		{"another try for the name", onlyMain, day, spareName, onlyMain, false},
		{"the renewal without it", onlyMain, 61 * day, spareName, onlyMain, true},
		{"a try while the other name fails", onlyMain, day, mainName, onlyMain, false},
		{"the name's return", onlyMain, day, "", both, true},
	} {
		a.dead.Store(step.dead)
		a.held, a.orders = nil, orders{}
		if c := a.Config; step.has != nil {
			c.Names = step.has
			a.adopt(issued(t, c, step.age))
		}
		before := a.current()
		if !a.isDue(t.Context()) {
			t.Fatalf("%s is not due", step.what)
		}
		a.order(t.Context(), (&nodes{keepers: []*Keeper{a.Keeper}}).seenBy(a.Keeper))
		held := a.current()
		if _, failure := a.Status(); held == nil || !strings.Contains(failure, step.dead) || (failure == "") != (step.dead == "") {
			t.Fatalf("after %s the node has a certificate: %t, and its failure is %q", step.what, held != nil, failure)
		}
		if got := held.among(a.Names); !slices.Equal(got, step.want) || (held != before) != step.renewed {
			t.Errorf("after %s the certificate is for %v, and is new: %t", step.what, got, held != before)
		}
	}
}

func TestAFailedOrderIsTriedAgainInTimeToLeaveANameOut(t *testing.T) {
	k, err := Open(testConfig(t), slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	k.adopt(issued(t, k.Config, 75*day-10*time.Minute))
	k.orders.pause = longestPause
	if k.noteFailure(errors.New("a name is dead")); time.Until(k.orders.nextAt) > 11*time.Minute {
		t.Errorf("the next order is in %v", time.Until(k.orders.nextAt))
	}
}
