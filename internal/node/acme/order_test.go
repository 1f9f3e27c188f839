package acme

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/knownbug"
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

func TestKnownBugOneDeadNameEndsHTTPSForAll(t *testing.T) {
	both, reachable := testConfig(t), testConfig(t)
	both.Names = append(both.Names, "dead.example")
	k, err := Open(both, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	k.adopt(issued(t, both, 91*day))
	k.adopt(issued(t, reachable, 0))
	knownbug.ExpectUnsized(t, k.current().valid(), "the node prefers an expired certificate to one for the names that the authority can check")
}
