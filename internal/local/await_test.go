package local

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestTheTokenNeverGoesThroughAProxy(t *testing.T) {
	proxy := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		t.Errorf("the proxy saw %s with %q", r.URL, r.Header.Get("Authorization"))
	}))
	defer proxy.Close()
	t.Setenv("HTTP_PROXY", proxy.URL)
	t.Setenv("NO_PROXY", "")
	t.Setenv("no_proxy", "")
	node := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer node.Close()

	// Go spares loopback addresses the proxy, but not this other name for the same listener.
	url := strings.Replace(node.URL, "127.0.0.1", "0.0.0.0", 1)
	if chosen, err := http.ProxyFromEnvironment(httptest.NewRequest(http.MethodGet, url, nil)); chosen == nil {
		t.Fatalf("a default client would use no proxy either: %v", err)
	}
	if err := get(t.Context(), url, "/v1/cluster", "secret", nil); err != nil {
		t.Error(err)
	}
}
