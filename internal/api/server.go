package api

import (
	"fmt"
	"log/slog"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/lanternhold/lanternhold/internal/api/apiport"
	"github.com/lanternhold/lanternhold/internal/api/client"
	"github.com/lanternhold/lanternhold/internal/api/held"
	"github.com/lanternhold/lanternhold/internal/api/rest"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

const (
	headerTimeout  = 10 * time.Second
	headerBytesMax = 16 << 10
	idleTimeout    = 2 * time.Minute
	writeTimeout   = 5 * time.Minute
)

// Server returns the server of the API port. The console answers under
// /console/, with its own sign-in, and members' links under held.PagePrefix.
func (s *Service) Server(console http.Handler) *http.Server {
	h := &handler{s}
	mux := http.NewServeMux()
	methods := map[string][]string{}
	for _, e := range endpoints() {
		route := e.describe()
		methods[route.Path] = append(methods[route.Path], route.Method)
		mux.HandleFunc(route.Method+" "+route.Path, func(w http.ResponseWriter, r *http.Request) { h.serve(w, r, e) })
	}
	for path, allowed := range methods {
		mux.Handle(path, h.refuse(http.StatusMethodNotAllowed, allowed))
	}
	mux.Handle("/", h.refuse(http.StatusNotFound, nil))
	mux.Handle("/console/", console)
	mux.Handle(held.PagePrefix, console)
	mux.Handle("GET /{$}", http.RedirectHandler("/console/", http.StatusFound))
	server := &http.Server{
		Handler: mux, ReadHeaderTimeout: headerTimeout, ReadTimeout: headerTimeout + bodyTimeout, WriteTimeout: writeTimeout,
		IdleTimeout: idleTimeout, MaxHeaderBytes: headerBytesMax, ErrorLog: slog.NewLogLogger(s.Logger.Handler(), slog.LevelDebug),
	}
	apiport.Limit(server, apiport.ConnectionsWithin(s.BudgetBytes))
	return server
}

// endpoint is an Operation, whatever its types.
type endpoint interface {
	describe() *spec
	answer(c call, r *http.Request, body []byte) (any, error)
}

func (s *spec) describe() *spec { return s }

func (op *Operation[Req, Resp]) answer(c call, r *http.Request, body []byte) (any, error) {
	var request Req
	// Probes and scrapers add parameters of their own, and a read without any has none to misspell.
	if _, bare := any(request).(None); !bare || op.Method != http.MethodGet {
		if err := rest.Bind(r, body, &request); err != nil {
			return nil, err
		}
	}
	if op.room != noRoom {
		c.Service = c.ReadingFor(r)
	}
	c.request = r
	if op.logged() {
		err := CheckAwaited(r)
		if err != nil {
			return nil, err
		}
		if c.key, err = keyOf(r, body); err != nil {
			return nil, err
		}
		if c.writer, err = c.writerOf(r); err != nil {
			return nil, err
		}
	}
	response, err := op.attempt(c, &request)
	return &response, err
}

// CheckAwaited comes before a write. After a pause, a node finds requests that their clients have long since given up on.
func CheckAwaited(r *http.Request) error {
	if apiport.ClientHasLeft(r) {
		return fmt.Errorf("%w: the client closed its connection before the write began", fsm.ErrUnavailable)
	}
	return nil
}

type handler struct{ *Service }

func (h *handler) serve(w http.ResponseWriter, r *http.Request, e endpoint) {
	route := e.describe()
	if route.eager && h.serveEagerly(w, r, e) {
		return
	}
	who, err := h.identify(r, route)
	if err != nil {
		h.fail(w, r, err)
		return
	}
	c := h.newCall(who)
	defer c.leave()
	var response any
	err = h.WithBody(w, r, who, route.bodyBytesMax, func(body []byte) (err error) {
		response, err = e.answer(c, r, body)
		return err
	})
	h.reply(w, r, response, err)
}

func (h *handler) reply(w http.ResponseWriter, r *http.Request, response any, err error) {
	if err != nil {
		h.fail(w, r, err)
		return
	}
	w.Header().Set(client.TimeHeader, strconv.FormatInt(h.NowMs(), 10))
	if raw, ok := response.(*http.Handler); ok {
		(*raw).ServeHTTP(w, r)
	} else {
		writeJSON(w, http.StatusOK, response)
	}
}

func (h *handler) identify(r *http.Request, route *spec) (*Principal, error) {
	if route.needs == scopePublic {
		return &Principal{}, nil
	}
	token, given := bearerOf(r)
	if !given {
		return nil, ErrUnknownToken
	}
	who, err := h.authenticateFor(route, token)
	if err != nil {
		return nil, err
	}
	apiport.Authenticated(r, string(token[:]))
	return who, route.admit(who)
}

func (h *handler) authenticateFor(route *spec, token directory.SecretHash) (*Principal, error) {
	switch {
	case !route.offline:
		return h.Authenticate(token, false)
	// The alerts must go on through an outage.
	case route.checksToken, route.needs == ScopeMetrics && h.isScraper(token):
		return h.Authenticate(token, true)
	}
	return h.AuthenticateForRepair(token)
}

func bearerOf(r *http.Request) (token directory.SecretHash, given bool) {
	secret, given := bearerSecret(r)
	return directory.HashSecret(secret), given
}

func bearerSecret(r *http.Request) (secret string, given bool) {
	scheme, secret, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	secret = strings.TrimSpace(secret)
	return secret, strings.EqualFold(scheme, "Bearer") && secret != ""
}

// refuse answers what matches no route, and says so only to a known token.
func (h *handler) refuse(status int, allowed []string) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, err := h.identify(r, &spec{needs: scopeAny, offline: true})
		if err == nil {
			w.Header()["Allow"] = allowed
			err = &statusError{status, fmt.Sprintf("there is no route %s %.100s; see /openapi.json", r.Method, r.URL.Path)}
		}
		h.fail(w, r, err)
	})
}
