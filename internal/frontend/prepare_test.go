package frontend

import (
	"io"
	"net/http"
	"net/netip"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/frontend/port"
)

// An exchange is reused for requests that are prepared and for some that are not.
func TestAPreparedRequestIsServedOnce(t *testing.T) {
	f := start(t)
	f.expect(announce, http.StatusOK, "8:intervali")
	unknown := strings.NewReplacer(hashA, hashB, "0123", "ffff").Replace(announce)
	door, err := port.Listen(port.Config{Listen: "127.0.0.1:0"}, func(x *port.Exchange) {
		if strings.HasSuffix(string(x.Target), "&prepared") {
			f.server.prepare([]*port.Exchange{{Target: []byte(unknown), From: netip.IPv6Loopback()}, x, {Target: []byte("/")}})
		}
		f.server.serve(x)
	})
	if err != nil || f.Barrier(fsm.Directory) != nil {
		t.Fatal(err)
	}
	defer door.Close()
	for i, c := range []struct{ target, want string }{
		{announce + "&prepared", "8:intervali"},
		{strings.Replace(announce, "uploaded=0", "uploaded=-1", 1), "uploaded: "},
		{"/" + passkey + "/scrape?info_hash=" + hashA + "&prepared", "d5:files"},
		{strings.Replace(announce, "port=6881", "port=x", 1) + "&prepared", "port: "},
		{announce, "8:intervali"},
		{unknown + "&prepared", "this passkey is not valid"},
	} {
		response, err := http.Get("http://" + door.Addr().String() + c.target)
		if err != nil {
			t.Fatal(err)
		}
		body, _ := io.ReadAll(response.Body)
		if _ = response.Body.Close(); !strings.Contains(string(body), c.want) {
			t.Errorf("request %d got %q, want %q", i, body, c.want)
		}
	}
}
