package swarm

import (
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestOnlyEagerPeersGoToTheNextNodeAfterARefusal(t *testing.T) {
	const pause = 200 * time.Millisecond
	for retry, pauses := range map[Retry]bool{RetryEager: false, RetryStock: true} {
		var attempts atomic.Int32
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if attempts.Add(1) == 1 {
				w.WriteHeader(http.StatusServiceUnavailable)
			}
			_, _ = io.WriteString(w, "d8:intervali5ee")
		}))
		defer node.Close()
		rule := retryRules[retry]
		// A peer that must not pause is given one that would outlast the test.
		rule.firstPause = map[bool]time.Duration{true: pause, false: time.Hour}[pauses]
		tracker := tracker{urls: []string{node.URL, node.URL}, retry: rule, start: time.Now(), timeline: new(Timeline), log: slog.New(slog.DiscardHandler)}
		m := &member{http: httpFrom(netip.MustParseAddr("127.0.0.1"), rule.timeout)}
		m.passkey = func() model.Passkey { return new(Venue).Passkey(1) }
		if _, err := tracker.announce(t.Context(), m, new(model.Announce), newLatency()); err != nil {
			t.Fatal(err)
		}
		if took := time.Since(tracker.start); attempts.Load() != 2 || pauses && took < pause/2 {
			t.Errorf("%s: %d attempts in %v", retry, attempts.Load(), took)
		}
	}
}

func TestTimelinesMergeByPeriod(t *testing.T) {
	var all, one Timeline
	all.add(-time.Second, acknowledgedAfter(promptWithin))
	one.add(time.Second, acknowledgedAfter(promptWithin+1))
	one.add(2*periodLength, Period{Failed: 10})
	all.merge(&one)
	var text strings.Builder
	if err := all.Write(&text); err != nil {
		t.Fatal(err)
	}
	const want = "0s 0 50.00% 0 5s 0 0.00% 0 10s 0 0.00% 2"
	if got := strings.Join(strings.Fields(text.String()), " "); !strings.HasSuffix(got, want) {
		t.Errorf("got %q, want it to end in %q", got, want)
	}
}
