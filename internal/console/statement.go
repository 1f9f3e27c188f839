package console

import (
	"net/http"
	"net/url"
	"slices"
	"sync"

	"golang.org/x/time/rate"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/held"
	"github.com/lanternhold/lanternhold/internal/api/rest"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A member's link opens the one page that is not for staff. It takes no cookie, and names no address outside held.PagePrefix.

// A member may load so many pages on one node. The counts start again once there are viewersMax.
const viewsPerSec, viewsBurst, viewersMax = 1, 30, 10_000

type viewers struct {
	mu       sync.Mutex
	byMember map[model.MemberID]*rate.Limiter
}

func (v *viewers) allow(member model.MemberID) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.byMember[member] == nil {
		if v.byMember == nil || len(v.byMember) == viewersMax {
			v.byMember = map[model.MemberID]*rate.Limiter{}
		}
		v.byMember[member] = rate.NewLimiter(viewsPerSec, viewsBurst)
	}
	return v.byMember[member].Allow()
}

// statementPage has a statement or a problem.
type statementPage struct {
	held.Statement
	// Groups has the rows that share their sentences together, in order of their largest.
	Groups  [][]held.Row
	Problem string
}

func (c *console) serveStatements(mux *http.ServeMux) {
	limits := new(viewers)
	mux.HandleFunc("GET "+held.PagePrefix+"style.css", func(w http.ResponseWriter, r *http.Request) {
		http.ServeFileFS(w, r, files, "static/console.css")
	})
	mux.HandleFunc("GET "+held.PagePrefix+"{ticket...}", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Referrer-Policy", "no-referrer")
		w.Header().Set("X-Robots-Tag", "noindex")
		status, page := c.statement(r, limits)
		if err := (&visit{console: c, w: w, r: r}).render(status, "statement", page); err != nil {
			status, message := c.service.Explain(err)
			http.Error(w, message, status)
		}
	})
}

func (c *console) statement(r *http.Request, limits *viewers) (status int, page statementPage) {
	member, err := c.service.OpenLink(r.PathValue("ticket"))
	if err != nil {
		status, page.Problem = c.service.Explain(err)
		return status, page
	}
	if !limits.allow(member) {
		return http.StatusTooManyRequests, statementPage{Problem: "This page was loaded too often. Try again in a minute."}
	}
	// Chats and mail add parameters of their own to a link.
	paged, paging := r.Clone(r.Context()), peerPaging{}
	paged.URL.RawQuery = url.Values{"after": {r.URL.Query().Get("after")}}.Encode()
	if err = rest.Bind(paged, nil, &paging); err == nil {
		page.Statement, err = c.service.StatementByLink(r, &api.HoldListing{MemberRef: api.MemberRef{ID: member}, After: paging.After})
	}
	if err != nil {
		if status, page.Problem = c.service.Explain(err); status >= http.StatusInternalServerError {
			page.Problem = "The tracker cannot answer just now. Try again in a minute."
		}
		return status, page
	}
	for _, row := range page.Rows {
		i := slices.IndexFunc(page.Groups, func(group []held.Row) bool { return group[0].Code == row.Code && group[0].Release == row.Release })
		if i < 0 {
			i, page.Groups = len(page.Groups), append(page.Groups, nil)
		}
		page.Groups[i] = append(page.Groups[i], row)
	}
	return http.StatusOK, page
}
