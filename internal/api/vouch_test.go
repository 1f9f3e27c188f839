package api_test

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// The node's directory lists both tokens, as an older disk would after their removal.
func TestOnlyTheTokenInTheNodesFileVouches(t *testing.T) {
	s := start(t)
	admin := call(s, api.PutStaff, api.StaffAccount{NameRef: api.NameRef{Name: "ada"}, Role: "admin"}).Token
	rotated := call(s, api.RotateOperatorToken, api.Rotation{}).Token
	s.CutOff.Store(true)
	for _, token := range []string{admin, rotated} {
		s.wantAs(token, "POST /v1/cluster/vouch", "", 403, "token_file")
		s.want("GET /v1/cluster", "", 200, `"needs_vouch":true`)
	}
	s.want("POST /v1/cluster/vouch", "", 200, "")
}

func TestAVouchWithANeedlessWriteOffChangesNothing(t *testing.T) {
	s := start(t)
	s.CutOff.Store(true)
	s.want("POST /v1/cluster/vouch", `{"write_off":2}`, http.StatusConflict, "node 2")
	s.want("GET /v1/cluster", "", 200, `"needs_vouch":true`)
}

// A machine that was restored whole has the former token in its file, and a directory from before the rotation.
func TestARestoredMachineTakesItsFormerTokensVouchOnlyFromItself(t *testing.T) {
	s := start(t)
	image := s.Service.Directory.Snapshot(nil)
	call(s, api.RotateOperatorToken, api.Rotation{Overlap: "1s"})
	s.wait(1)
	s.CutOff.Store(true)
	s.want("POST /v1/cluster/vouch", "", http.StatusUnauthorized, "")
	if err := s.Service.Directory.Restore(image); err != nil {
		t.Fatal(err)
	}
	onNode := context.WithValue(t.Context(), http.LocalAddrContextKey, &net.TCPAddr{IP: net.ParseIP("192.0.2.1"), Port: 8080})
	for _, c := range []struct {
		from, forwardedFor string
		want               int
	}{
		{"192.0.2.9:4000", "", http.StatusForbidden},
		{"127.0.0.1:4000", "192.0.2.9", http.StatusForbidden},
		{"192.0.2.1:4000", "", http.StatusOK},
		{"[::1]:4000", "", http.StatusOK},
	} {
		request, reply := httptest.NewRequestWithContext(onNode, http.MethodPost, api.Vouch.Path, nil), httptest.NewRecorder()
		request.RemoteAddr = c.from
		request.Header.Set("Authorization", "Bearer "+apitest.Token)
		request.Header.Set("X-Forwarded-For", c.forwardedFor)
		if handlerOf(s.Service).ServeHTTP(reply, request); reply.Code != c.want {
			t.Errorf("a vouch from %s for %q gets status %d", c.from, c.forwardedFor, reply.Code)
		}
	}
}

func TestKnownBugASilentLocalProxyPassesAVouchOn(t *testing.T) {
	s := start(t)
	node, err := url.Parse(s.URL)
	if err != nil {
		t.Fatal(err)
	}
	request, reply := httptest.NewRequestWithContext(t.Context(), http.MethodPost, api.Vouch.Path, nil), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+apitest.Token)
	(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) { r.SetURL(node) }}).ServeHTTP(reply, request)
	knownbug.ExpectUnsized(t, reply.Code != http.StatusOK, "a vouch from %s gets status %d", request.RemoteAddr, reply.Code)
}
