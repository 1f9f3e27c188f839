package frontend

import (
	"net/http"
	"testing"

	"github.com/lanternhold/lanternhold/internal/frontend/port"
)

func TestOnlyEventsOfASurplusAreServed(t *testing.T) {
	f := start(t)
	full, err := port.Listen(port.Config{Listen: "127.0.0.1:0"}, func(x *port.Exchange) {
		x.Surplus = true
		f.server.serve(x)
	})
	if err != nil {
		t.Fatal(err)
	}
	defer full.Close()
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
		response, err := http.Get("http://" + full.Addr().String() + c.target)
		if err != nil {
			t.Fatal(err)
		}
		_ = response.Body.Close()
		if submitted := f.submitted.Load() > before; response.StatusCode != c.status || submitted != (c.status == http.StatusOK) {
			t.Errorf("%s: got %d, and submitted: %t", c.target, response.StatusCode, submitted)
		}
	}
}
