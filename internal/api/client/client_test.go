package client

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// node answers with the given statuses in turn, and then keeps to the last. On
// success it echoes the body.
func node(t *testing.T, statuses ...int) (url string, calls *atomic.Int64) {
	calls = new(atomic.Int64)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		status := statuses[min(int(calls.Add(1)), len(statuses))-1]
		w.WriteHeader(status)
		if status != http.StatusOK {
			body = []byte(`{"error":"no"}`)
		}
		_, _ = w.Write(body)
	}))
	t.Cleanup(server.Close)
	return server.URL + "/", calls
}

func newClient(t *testing.T, urls ...string) *Client {
	c, err := New(urls, "token")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

func TestItRetriesMovesOnAndStaysWithTheNodeThatAnswered(t *testing.T) {
	busy, busyCalls := node(t, 503)
	recovering, _ := node(t, 503, 200)
	c := newClient(t, busy, recovering)
	for range 3 {
		if reply, err := c.Do(t.Context(), http.MethodPost, "/x", "text/plain", []byte("body")); err != nil || string(reply) != "body" {
			t.Fatalf("got %q, %v", reply, err)
		}
	}
	if busyCalls.Load() != 2 {
		t.Errorf("the busy node was asked %d times", busyCalls.Load())
	}
}

func TestARefusalIsFinalAndAnOutageIsNot(t *testing.T) {
	refusing, _ := node(t, 404)
	busy, busyCalls := node(t, 503)
	err := newClient(t, refusing, busy).JSON(t.Context(), http.MethodGet, "/x", nil, nil)
	if refusal, ok := errors.AsType[*Error](err); !ok || *refusal != (Error{404, "no"}) || busyCalls.Load() > 0 {
		t.Errorf("got %v after %d retries", err, busyCalls.Load())
	}
	impatient := newClient(t, busy)
	impatient.RetryTimeout = 0
	if err := impatient.JSON(t.Context(), http.MethodGet, "/x", nil, nil); !errors.Is(err, ErrUnavailable) || busyCalls.Load() != 1 {
		t.Errorf("got %v after %d tries", err, busyCalls.Load())
	}
}

func TestAnOutageNamesEachNodesError(t *testing.T) {
	first, _ := node(t, 503)
	second, _ := node(t, 200)
	c := newClient(t, first, second)
	c.RetryTimeout = 0
	err := c.Stream(t.Context(), http.MethodGet, "/x", "", nil, func(io.Reader) error { return io.ErrUnexpectedEOF })
	host := func(url string) string { return strings.Trim(url, "htp:/") }
	if want := host(first) + ": no; " + host(second) + ": unexpected EOF"; !errors.Is(err, io.ErrUnexpectedEOF) || !strings.HasSuffix(err.Error(), want) {
		t.Errorf("got %v, want %s", err, want)
	}
}

func TestAPinAcceptsOnlyItsCertificate(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer server.Close()
	for accepted, certificate := range map[bool][]byte{true: server.Certificate().Raw, false: []byte("another")} {
		c := newClient(t, server.URL)
		c.RetryTimeout = 0
		c.Pin("node", certificate)
		if err := c.JSON(t.Context(), http.MethodGet, "/x", nil, nil); (err == nil) != accepted {
			t.Errorf("want accepted %v, got %v", accepted, err)
		}
	}
}

func TestTLSMistakesAreNamedAtOnce(t *testing.T) {
	secure := httptest.NewTLSServer(http.NotFoundHandler())
	defer secure.Close()
	open, _ := node(t, 200)
	for url, want := range map[string]string{
		secure.URL: "certificate", strings.Replace(secure.URL, "https", "http", 1): "use https://", strings.Replace(open, "http", "https", 1): "gave HTTP response",
	} {
		c := newClient(t, url)
		c.RetryTimeout = time.Hour
		if err := c.JSON(t.Context(), http.MethodGet, "/x", nil, nil); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", url, err, want)
		}
	}
}

func TestARefusalThatIsNotTheAPIsIsNoAnswer(t *testing.T) {
	secure := httptest.NewTLSServer(http.NotFoundHandler())
	defer secure.Close()
	plainToSecure := strings.Replace(secure.URL, "https:", "http:", 1)
	working, _ := node(t, 200)
	if err := newClient(t, plainToSecure, working).JSON(t.Context(), http.MethodGet, "/x", nil, nil); err != nil {
		t.Errorf("with a working node to go on to: %v", err)
	}
	err := newClient(t, plainToSecure).JSON(t.Context(), http.MethodGet, "/x", nil, nil)
	if _, final := errors.AsType[*Error](err); final || !errors.Is(err, ErrUnavailable) || !strings.Contains(err.Error(), "use https://") {
		t.Errorf("with none: %v", err)
	}
}
