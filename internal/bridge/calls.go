package bridge

import (
	"bufio"
	"bytes"
	"context"
	"crypto/subtle"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/lanternhold/lanternhold/internal/api/client"
	"github.com/lanternhold/lanternhold/internal/sleep"
)

const (
	// callBytesMax allows for Gazelle's lists of passkeys and hashes, which it sends in the URL.
	callBytesMax    = 4 << 20
	callsMax        = 1024
	callReadTimeout = 10 * time.Second
	// callTimeout holds a call through an election. UNIT3D gives up after 30 s.
	callTimeout = 25 * time.Second
)

// Call is a request of the site without its secret.
type Call struct {
	Method   string `json:"method"`
	Resource string `json:"resource"`
	Query    []byte `json:"query"`
	Body     []byte `json:"body"`
	// Report is set if it changes nothing, so that any bridge may answer it.
	Report bool `json:"report"`
}

// Reply is the answer to a call.
type Reply struct {
	Status int
	Body   []byte
}

// BadCall says what is wrong with a call.
func BadCall(format string, args ...any) error {
	return &client.Error{Status: http.StatusBadRequest, Message: fmt.Sprintf(format, args...)}
}

// ErrNotFound answers a call for something that there is not, or one with a wrong key.
var ErrNotFound = &client.Error{Status: http.StatusNotFound, Message: "not found"}

// silentSite stands in for the Caller of a site that makes no calls.
type silentSite struct{}

func (silentSite) CallsAdvice() string { return "" }

func (silentSite) Admit(*http.Request) (Call, bool) { return Call{Report: true}, true }

func (silentSite) Answer(context.Context, *Call) (Reply, error) { return Reply{}, ErrNotFound }

// wrongKeysEvery is the least time between two warnings of calls with a wrong key.
const wrongKeysEvery = time.Minute

type wrongKeys struct {
	mu       sync.Mutex
	unlogged int
	loggedAt time.Time
}

// note logs nothing of the request, since a wrong secret may be nearly right.
func (w *wrongKeys) note(log *slog.Logger, from net.Addr) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.unlogged++; time.Since(w.loggedAt) >= wrongKeysEvery {
		log.Warn("calls are refused for a wrong secret or path; compare --site-key, and Gazelle's --report-key, with the site's settings", "calls", w.unlogged, "from", from)
		w.unlogged, w.loggedAt = 0, time.Now()
	}
}

// KeyMatches compares a call's secret in constant time.
func KeyMatches(given, key string) bool {
	return subtle.ConstantTimeCompare([]byte(given), []byte(key)) == 1
}

// serveCalls answers one request on each connection. An http.Server will not do, since
// Gazelle may send no Host header, and reads neither chunks nor a connection that stays open.
func (b *Bridge) serveCalls(ctx context.Context, listener net.Listener) error {
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	var calls sync.WaitGroup
	defer calls.Wait()
	calls.Go(func() { b.backlog.watch(ctx) })
	slots := make(chan struct{}, callsMax)
	for {
		conn, err := listener.Accept()
		if ctx.Err() != nil {
			return nil
		}
		if err != nil {
			b.Warn(ctx, "a call could not be accepted", err)
			sleep.For(ctx, time.Second)
			continue
		}
		slots <- struct{}{}
		calls.Go(func() {
			defer func() { <-slots }()
			b.serveCall(context.WithoutCancel(ctx), conn)
		})
	}
}

func (b *Bridge) serveCall(ctx context.Context, conn net.Conn) {
	defer conn.Close()
	_ = conn.SetReadDeadline(time.Now().Add(callReadTimeout)) // a failure shows in the read
	_ = conn.SetWriteDeadline(time.Now().Add(callReadTimeout + 2*callTimeout))
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var reply Reply
	var header http.Header
	request, err := http.ReadRequest(bufio.NewReader(io.LimitReader(conn, callBytesMax)))
	if errors.Is(err, io.EOF) {
		return // it only looked whether anyone listens
	}
	var body []byte
	if err == nil {
		body, err = io.ReadAll(request.Body)
	}
	switch {
	case err != nil:
		err = BadCall("this is no HTTP request of at most %d bytes", callBytesMax)
	case b.backlog.possible() && isClosed(conn):
		err = errGivenUp
	default:
		if probe, answered := b.monitor(ctx, request); answered {
			reply, header = probe, http.Header{"Content-Type": {"text/plain; version=0.0.4"}}
		} else if call, admitted := b.caller.Admit(request); admitted {
			b.tallies.calls.Add(1)
			call.Method, call.Query, call.Body = request.Method, []byte(request.URL.RawQuery), body
			reply, err = b.answer(b.awaitedUntil(ctx, func() bool { return isClosed(conn) }), &call)
		} else {
			b.wrongKeys.note(b.Log, conn.RemoteAddr())
			err = ErrNotFound
		}
	}
	reply = b.replyTo(context.WithoutCancel(ctx), reply, err)
	if err != nil && reply.Status == http.StatusServiceUnavailable {
		b.tallies.failedCalls.Add(1)
	}
	response := http.Response{
		StatusCode: reply.Status, ProtoMajor: 1, ProtoMinor: 1, Close: true, Header: header,
		ContentLength: int64(len(reply.Body)), Body: io.NopCloser(bytes.NewReader(reply.Body)),
	}
	_ = response.Write(conn) // a site that has gone needs no answer
}

// replyTo returns what the site is told of a call's result.
func (b *Bridge) replyTo(ctx context.Context, reply Reply, err error) Reply {
	if errors.Is(err, errGivenUp) {
		b.ReconcileSoon()
	}
	if !errors.Is(err, ErrNotFound) {
		b.Warn(ctx, "a call of the site failed", err)
	}
	if refusal, refused := errors.AsType[*client.Error](err); refused {
		return Reply{refusal.Status, []byte(refusal.Message)}
	}
	if err != nil {
		return Reply{http.StatusServiceUnavailable, []byte("try again")}
	}
	return reply
}
