// Package console is the staff's web console. Its pages are rendered on the
// server from the API's own operations, run no script, and are served from the binary.
package console

import (
	"bytes"
	"embed"
	"errors"
	"html/template"
	"io/fs"
	"net/http"
	"strings"
	"sync"

	"github.com/lanternhold/lanternhold/internal/api"
)

//go:embed pages static
var files embed.FS

const (
	home         = "/console/"
	formBytesMax = 256 << 10
	// contentPolicy allows the style sheet and the icon, and nothing else.
	contentPolicy = "default-src 'none'; style-src 'self'; img-src 'self'; form-action 'self'; frame-ancestors 'none'; base-uri 'none'"
)

type console struct {
	service    *api.Service
	seals      sealer
	templates  map[string]*template.Template
	pages      http.Handler
	sendings   *sendings
	previewing *sync.Mutex
}

// New returns the handler of everything under /console/, and of members' links.
func New(service *api.Service) http.Handler {
	c := &console{service: service, seals: newSealer(service.OperatorToken), sendings: new(sendings), previewing: new(sync.Mutex)}
	c.templates = c.parsePages()
	mux := http.NewServeMux()
	c.pages = mux
	for pattern, handle := range map[string]func(*visit) error{
		"GET /console/{$}":                  (*visit).cases,
		"GET /console/cases/{id}":           (*visit).caseFile,
		"GET /console/circles":              (*visit).circles,
		"GET /console/ghosts":               (*visit).ghosts,
		"GET /console/members/{id}":         (*visit).member,
		"GET /console/members/{id}/holds":   (*visit).holds,
		"GET /console/members/{id}/pardon":  (*visit).pardon,
		"GET /console/members/{id}/replay":  (*visit).replay,
		"GET /console/members/{id}/export":  (*visit).export,
		"GET /console/torrents/{info_hash}": (*visit).swarm,
		"GET /console/witnesses":            (*visit).witnesses,
		"GET /console/witnesses/{id}":       (*visit).revocation,
		"GET /console/log":                  (*visit).auditLog,
		"GET /console/log/all":              (*visit).auditLog,
		"GET /console/log/changes":          (*visit).auditLog,
		"GET /console/report":               (*visit).report,
		"GET /console/find":                 (*visit).find,

		"GET /console/members/{id}/announces":     (*visit).announces,
		"POST /console/members/{id}/announces":    (*visit).trace,
		"GET /console/members/{id}/peers":         (*visit).memberPeers,
		"GET /console/torrents/{info_hash}/peers": (*visit).torrentPeers,
		"GET /console/peers":                      (*visit).findPeers,
		"GET /console/bans":                       (*visit).bans,
		"POST /console/bans":                      (*visit).addBan,
		"POST /console/bans/{id}/lift":            (*visit).liftBan,

		"POST /console/decide":                     (*visit).decide,
		"POST /console/members/{id}/addresses":     (*visit).address,
		"POST /console/torrents/{info_hash}/watch": (*visit).watch,
		"POST /console/witnesses/{id}/mode":        (*visit).setHostMode,
		"POST /console/witnesses/{id}/caps":        (*visit).setHostCaps,
		"POST /console/witnesses/{id}/revoke":      (*visit).revoke,
		"POST /console/convictions":                (*visit).pause,
		"POST /console/enforcement":                (*visit).setPolicy,

		"GET /console/members/{id}/hidden-downloads":  (*visit).hiddenDownloads,
		"POST /console/members/{id}/hidden-downloads": (*visit).decideHidden,

		"/console/": (*visit).notFound,
	} {
		mux.Handle(pattern, c.signedIn(handle, servesNobody))
	}
	for _, pages := range []map[string]func(*visit) error{toolPages, supportPages} {
		for pattern, handle := range pages {
			mux.Handle(pattern, c.signedIn(handle, servesNobody))
		}
	}
	c.serveStatements(mux)
	// These work without a quorum, which is when the cluster page is needed most.
	mux.Handle("GET /console/cluster", c.signedIn((*visit).cluster, servesOperator))
	mux.Handle("POST /console/sign-out", c.signedIn((*visit).signOut, servesAnySession))
	mux.Handle("GET "+signInPath, http.MaxBytesHandler(http.HandlerFunc(c.signInPage), 0))
	mux.Handle("POST "+signInPath, http.MaxBytesHandler(http.HandlerFunc(c.signIn), signInBytesMax))
	mux.Handle("GET /console/static/{file}", http.StripPrefix(home, http.FileServerFS(files)))

	protected := http.NewCrossOriginProtection().Handler(mux)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", contentPolicy)
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Referrer-Policy", "same-origin")
		w.Header().Set("Cache-Control", "no-store")
		if r.Method == http.MethodPost { // a browser cannot ask for that page again when its user goes back
			w.Header().Set("Cache-Control", "private, no-cache")
		}
		protected.ServeHTTP(w, r)
	})
}

// parsePages joins each page with the shared parts, whose names start with "part_".
func (c *console) parsePages() map[string]*template.Template {
	labels := template.FuncMap{"memberLabel": c.memberLabel, "torrentLabel": c.torrentLabel, "leadUp": c.leadUp, "deleted": c.deleted}
	shared := template.Must(template.New("").Funcs(formats).Funcs(labels).ParseFS(files, "pages/part_*.html"))
	names, _ := fs.Glob(files, "pages/*.html") // the pattern is well formed
	pages := map[string]*template.Template{}
	for _, path := range names {
		if name := strings.TrimSuffix(strings.TrimPrefix(path, "pages/"), ".html"); !strings.HasPrefix(name, "part_") {
			pages[name] = template.Must(template.Must(shared.Clone()).ParseFS(files, path))
		}
	}
	return pages
}

// visit is one request. Its exported fields are for the templates.
type visit struct {
	*console
	w       http.ResponseWriter
	r       *http.Request
	sending *sending // nil unless r is a form

	Who    *api.Principal // nil before sign-in
	CSRF   string
	Path   string
	Notice string
	Alert  string
	Failed *failedForm // or nil
	// Next is the page that a visitor wanted before signing in.
	Next  string
	Rules api.Rules
	Data  any
}

func (c *console) signedIn(handle func(*visit) error, rule outageRule) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r = r.WithContext(r.Context()) // a copy, whose body may be replaced
		v := &visit{console: c, w: w, r: r, Path: r.URL.Path, Notice: c.takeNotice(w, r), Failed: failedFormOf(r)}
		if r.Method == http.MethodGet {
			v.console = &console{c.service.ReadingFor(r), c.seals, c.templates, c.pages, c.sendings, c.previewing}
		}
		err := v.resume(rule)
		if err == nil {
			err = v.withForm(func() (err error) {
				if v.Rules, err = run(v, api.GetRules, &api.None{}); err != nil {
					return err
				}
				return v.handleOnce(handle)
			})
		}
		switch {
		case errors.Is(err, api.ErrUnknownToken):
			http.Redirect(w, r, signInFor(r), http.StatusSeeOther)
		case errors.Is(err, api.ErrUnconfirmedToken):
			v.askForToken(http.StatusServiceUnavailable, operatorOnly)
		case err != nil && v.isOwnForm():
			v.failForm(err)
		case err != nil:
			v.fail(err)
		}
	})
}

func run[Req, Resp any](v *visit, op *api.Operation[Req, Resp], request *Req) (response Resp, _ error) {
	if op.Method != http.MethodGet {
		if err := api.CheckAwaited(v.r); err != nil {
			return response, err
		}
		if key := v.r.PostFormValue("once"); key != "" {
			return op.RunOnce(v.service, v.Who, v.CSRF+key, request)
		}
	}
	return op.Run(v.service, v.Who, request)
}

// Ago says how long ago a time was.
func (v *visit) Ago(atMs int64) string { return duration(max(0, v.service.NowMs()-atMs)) + " ago" }

func (v *visit) show(page string, data any) error {
	if v.Failed != nil {
		v.Alert = v.Failed.Message
		return v.render(v.Failed.Status, page, data)
	}
	return v.render(http.StatusOK, page, data)
}

func (v *visit) render(status int, page string, data any) error {
	v.Data = data
	var body bytes.Buffer
	if err := v.templates[page].ExecuteTemplate(&body, "layout", v); err != nil {
		return err
	}
	v.w.Header().Set("Content-Type", "text/html; charset=utf-8")
	v.w.WriteHeader(status)
	_, _ = body.WriteTo(v.w) // a browser that has gone needs no page
	return nil
}

type problem struct {
	Status  int
	Message string
}

func (v *visit) fail(cause error) {
	status, message := v.service.Explain(cause)
	if v.Failed != nil {
		status, message = v.Failed.Status, v.Failed.Message
	}
	if err := v.render(status, "problem", problem{status, message}); err != nil {
		http.Error(v.w, message, status)
	}
}
