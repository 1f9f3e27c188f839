package frontend

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/frontend/port"
)

// fullPort returns the URL of a port at which every request is surplus.
func (f *fixture) fullPort(t *testing.T) string {
	full, err := port.Listen(port.Config{Listen: "127.0.0.1:0"}, func(x *port.Exchange) {
		x.Surplus = true
		f.server.serve(x)
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { full.Close() })
	return "http://" + full.Addr().String()
}

func TestOnlyEventsOfASurplusAreServed(t *testing.T) {
	f := start(t)
	full := f.fullPort(t)
	f.expect(announce, http.StatusOK, "8:intervali")
	for _, c := range []struct {
		target string
		status int
	}{
		{announce, http.StatusServiceUnavailable},
		{announce + "&event=completed", http.StatusOK},
		{"/scrape/" + passkey + "?info_hash=" + hashA, http.StatusServiceUnavailable},
		{announce + "&event=started", http.StatusOK},
		{announce + "&event=stopped", http.StatusOK},
	} {
		before := f.submitted.Load()
		response, err := http.Get(full + c.target)
		if err != nil {
			t.Fatal(err)
		}
		_ = response.Body.Close()
		if submitted := f.submitted.Load() > before; response.StatusCode != c.status || submitted != (c.status == http.StatusOK) {
			t.Errorf("%s: got %d, and submitted: %t", c.target, response.StatusCode, submitted)
		}
	}
}

// Transmission counts failed scrapes with failed announces, and waits longer after each.
func TestOnlyTransmissionsScrapesArePutOffWithoutAFailure(t *testing.T) {
	const failure, scrape = "d14:failure reason", "/scrape/" + passkey + "?info_hash=" + hashA
	full := start(t).fullPort(t)
	for _, c := range []struct {
		agent, target string
		status        int
		body          string
	}{
		{"Transmission/3.00", scrape, http.StatusOK, "d15:warning message26:tracker is busy, try againe"},
		{"Transmission/3.00", announce, http.StatusServiceUnavailable, failure},
		{"qBittorrent/4.6.0", scrape, http.StatusServiceUnavailable, failure},
	} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, full+c.target, nil)
		if err != nil {
			t.Fatal(err)
		}
		request.Header.Set("User-Agent", c.agent)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		body, _ := io.ReadAll(response.Body)
		if _ = response.Body.Close(); response.StatusCode != c.status || !strings.HasPrefix(string(body), c.body) {
			t.Errorf("%s asks for %s, and gets %d %s", c.agent, c.target, response.StatusCode, body)
		}
	}
}
