package frontend

import (
	"net/http"
	"testing"

	"github.com/lanternhold/lanternhold/internal/frontend/port"
	"github.com/lanternhold/lanternhold/internal/knownbug"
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
func TestKnownBugRefusedScrapesKeepTransmissionAway(t *testing.T) {
	f := start(t)
	full := f.fullPort(t)
	response, err := http.Get(full + "/scrape/" + passkey + "?info_hash=" + hashA)
	if err != nil {
		t.Fatal(err)
	}
	_ = response.Body.Close()
	knownbug.ExpectUnsized(t, response.StatusCode == http.StatusOK, "a scrape that cannot be served gets status %d", response.StatusCode)
}
