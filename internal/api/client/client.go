// Package client calls the API port of a cluster. It moves on to the next node
// when one is down or says "try again".
package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/lanternhold/lanternhold/internal/sleep"
)

const (
	dialTimeout = 3 * time.Second
	// replyTimeout gives up on a node that took a small request and went silent.
	// A large request gets a second more for each replyBytesPerSec.
	replyTimeout     = 15 * time.Second
	replyBytesPerSec = 256 << 10
	replyBytesMax    = 256 << 20
	idleConnsPerNode = 64

	retryPauseFirst = 100 * time.Millisecond
	retryPauseMax   = 2 * time.Second
	// DefaultRetryTimeout is Client.RetryTimeout as New sets it.
	DefaultRetryTimeout = 30 * time.Second
)

// IdempotencyHeader carries one random key in all the attempts at a write.
const IdempotencyHeader = "Idempotency-Key"

// WriterHeader carries a write's fencing token.
const WriterHeader = "Lanternhold-Writer"

// ErrUnavailable is wrapped by the error of a request that no node could serve.
// The request may still have taken effect.
var ErrUnavailable = errors.New("no node could serve the request")

// Error is a node's final refusal.
type Error struct {
	Status  int
	Message string
}

func (e *Error) Error() string { return fmt.Sprintf("%s (HTTP %d)", e.Message, e.Status) }

// ForeignError is a refusal that is not the API's, such as a proxy's, or that of a TLS port to plain
// HTTP. No node has judged the request, so the next is tried.
type ForeignError struct {
	Host    string
	Status  int
	Message string
}

func (e *ForeignError) Error() string {
	return fmt.Sprintf("%s: %s (HTTP %d)", e.Host, e.Message, e.Status)
}

// StatusOf returns the HTTP status of a refusal, whoever made it, or zero.
func StatusOf(err error) int {
	if refused, ok := errors.AsType[*Error](err); ok {
		return refused.Status
	}
	if foreign, ok := errors.AsType[*ForeignError](err); ok {
		return foreign.Status
	}
	return 0
}

// Client is safe for concurrent use.
type Client struct {
	// RetryTimeout is how long a request is retried while the cluster is unavailable.
	// With zero, each node is tried once. Set it before the first request.
	RetryTimeout time.Duration

	urls      []string
	token     string
	http      *http.Client
	preferred atomic.Uint32 // the node that answered last
	behindMs  atomic.Int64  // how far this machine's clock is behind the cluster's
}

// New returns a client of the nodes at the given base URLs.
func New(urls []string, token string) (*Client, error) {
	if len(urls) == 0 {
		return nil, errors.New("no API URL was given")
	}
	c := &Client{RetryTimeout: DefaultRetryTimeout, token: strings.TrimSpace(token)}
	for _, raw := range urls {
		raw = strings.TrimRight(strings.TrimSpace(raw), "/")
		if u, err := url.Parse(raw); err != nil || (u.Scheme != "http" && u.Scheme != "https") || u.Host == "" {
			return nil, fmt.Errorf("API URL %q must look like http://HOST:PORT or https://HOST:PORT", raw)
		}
		c.urls = append(c.urls, raw)
	}
	c.http = &http.Client{
		Transport: &http.Transport{
			DialContext:         (&net.Dialer{Timeout: dialTimeout}).DialContext,
			TLSHandshakeTimeout: dialTimeout,
			MaxIdleConnsPerHost: idleConnsPerNode,
			IdleConnTimeout:     time.Minute,
		},
		// The API never redirects, and a redirect would turn a write into a read.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	return c, nil
}

// Pin makes the client ask for a server name, and accept only the given certificates,
// whatever names they bear. Call it before the first request.
func (c *Client) Pin(serverName string, certificates ...[]byte) {
	c.http.Transport.(*http.Transport).TLSClientConfig = &tls.Config{
		ServerName:         serverName,
		InsecureSkipVerify: true, // VerifyConnection takes the place of the usual checks
		VerifyConnection: func(state tls.ConnectionState) error {
			if !slices.ContainsFunc(certificates, func(pinned []byte) bool { return bytes.Equal(state.PeerCertificates[0].Raw, pinned) }) {
				return errors.New("the certificate on that port is not the configured node's")
			}
			return nil
		},
	}
}

// TryAnother has the next request begin with the next node.
func (c *Client) TryAnother() { c.preferred.Add(1) }

// Close releases idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// JSON sends in, unless it is nil, and decodes the reply into out, unless it is nil.
func (c *Client) JSON(ctx context.Context, method, path string, in, out any) error {
	var body []byte
	if in != nil {
		var err error
		if body, err = json.Marshal(in); err != nil {
			return err
		}
	}
	reply, err := c.Do(ctx, method, path, "application/json", body)
	if err != nil || out == nil {
		return err
	}
	if err := json.Unmarshal(reply, out); err != nil {
		return fmt.Errorf("the reply to %s %s is not what the API sends: %w", method, path, err)
	}
	return nil
}

// Do sends a request and returns the reply's body. Its error is an *Error, or
// wraps ErrUnavailable.
func (c *Client) Do(ctx context.Context, method, path, contentType string, body []byte) ([]byte, error) {
	var reply []byte
	err := c.Stream(ctx, method, path, contentType, body, func(r io.Reader) (err error) {
		reply, err = io.ReadAll(io.LimitReader(r, replyBytesMax+1))
		if len(reply) > replyBytesMax {
			return &Error{http.StatusBadGateway, "the reply is too large"}
		}
		return err
	})
	return reply, err
}

// Stream is Do for replies of any size. If read fails with anything but an
// *Error it is called again, with a new reply from the start.
func (c *Client) Stream(ctx context.Context, method, path, contentType string, body []byte, read func(io.Reader) error) error {
	giveUp := time.Now().Add(c.RetryTimeout)
	header := http.Header{"Authorization": {"Bearer " + c.token}}
	if body != nil {
		header.Set("Content-Type", contentType)
	}
	if method != http.MethodGet {
		header.Set(IdempotencyHeader, rand.Text())
		if writer, fenced := ctx.Value(writerKey{}).(uint64); fenced {
			header.Set(WriterHeader, fmt.Sprint(writer))
		}
	}
	for pause := retryPauseFirst; ; pause = min(2*pause, retryPauseMax) {
		failures := make(nodeFailures, len(c.urls))
		hopeless := true // until a node fails in a way that waiting may mend
		first := c.preferred.Load()
		for i := range uint32(len(c.urls)) {
			node := (first + i) % uint32(len(c.urls))
			err := c.try(ctx, method, c.urls[node]+path, header, body, read)
			if _, final := errors.AsType[*Error](err); err == nil || final {
				c.preferred.Store(node)
				return err
			}
			failures[node] = namingNode(c.urls[node], err)
			_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
			_, foreign := errors.AsType[*ForeignError](err)
			hopeless = hopeless && (untrusted || foreign || errors.Is(err, http.ErrSchemeMismatch))
		}
		if hopeless || time.Now().Add(pause).After(giveUp) {
			return fmt.Errorf("%w: %w", ErrUnavailable, failures)
		}
		if !sleep.For(ctx, pause) {
			return fmt.Errorf("%w: %w, after: %w", ErrUnavailable, ctx.Err(), failures)
		}
	}
}

type writerKey struct{}

// AsWriter returns the context of writes that are taken only while the cluster has that writer.
func AsWriter(ctx context.Context, writer uint64) context.Context {
	return context.WithValue(ctx, writerKey{}, writer)
}

type waitKey struct{}

// Waiting returns the context of a request whose reply may take a node so long to begin.
func Waiting(ctx context.Context, wait time.Duration) context.Context {
	return context.WithValue(ctx, waitKey{}, wait)
}

type silenceKey struct{}

// Hurried returns the context of a request that gives a node up sooner than usual, if its reply has not begun.
func Hurried(ctx context.Context, silence time.Duration) context.Context {
	return context.WithValue(ctx, silenceKey{}, silence)
}

var errSilent = errors.New("the node stopped answering")

func (c *Client) try(ctx context.Context, method, target string, header http.Header, body []byte, read func(io.Reader) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	wait, _ := ctx.Value(waitKey{}).(time.Duration)
	hurry, _ := ctx.Value(silenceKey{}).(time.Duration)
	silence := time.AfterFunc(cmp.Or(hurry, max(wait, replyTimeout))+time.Duration(len(body)/replyBytesPerSec)*time.Second, func() { cancel(errSilent) })
	defer silence.Stop()

	request, err := http.NewRequestWithContext(ctx, method, target, bytes.NewReader(body))
	if err != nil {
		return &Error{http.StatusBadRequest, err.Error()}
	}
	request.Header = header
	sent := time.Now()
	response, err := c.http.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	status := response.StatusCode
	if status < http.StatusMultipleChoices {
		c.followClock(response.Header, sent)
		return read(watched{response.Body, silence})
	}
	message, fromAPI := messageOf(response)
	switch {
	case status >= http.StatusInternalServerError || status == http.StatusTooManyRequests || status == http.StatusRequestTimeout:
		return fmt.Errorf("%s: %s", request.URL.Host, message)
	case !fromAPI:
		return &ForeignError{request.URL.Host, status, message}
	}
	return &Error{status, message}
}

// watched runs the timer only while it waits for bytes, since a slow reader is not the node's fault.
type watched struct {
	io.Reader
	silence *time.Timer
}

func (w watched) Read(p []byte) (int, error) {
	w.silence.Reset(replyTimeout)
	defer w.silence.Stop()
	return w.Reader.Read(p)
}

func messageOf(response *http.Response) (message string, fromAPI bool) {
	var problem struct {
		Error string `json:"error"`
	}
	if json.NewDecoder(io.LimitReader(response.Body, 1<<16)).Decode(&problem) != nil || problem.Error == "" {
		if response.StatusCode == http.StatusBadRequest && response.TLS == nil {
			return "Bad Request; if this port serves TLS, use https://", false
		}
		return http.StatusText(response.StatusCode), false
	}
	return problem.Error, true
}
