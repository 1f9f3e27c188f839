package api_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
)

// documented is what the OpenAPI document says of one route.
type documented struct{ Summary, Description string }

// needs finds the scope in a route's description.
var needs = regexp.MustCompile(`Needs (?:the scope )?(\w+)(?: or (\w+))?`)

// paths returns the routes of the OpenAPI document, by path and then by method.
func (s site) paths() map[string]map[string]documented {
	var document struct {
		Paths map[string]map[string]documented
	}
	_, text := s.send(apitest.Token, "GET /openapi.json", "")
	if err := json.Unmarshal([]byte(text), &document); err != nil || len(document.Paths) < 30 {
		s.Fatalf("%v in %.200s", err, text)
	}
	return document.Paths
}

// routes maps each route of the OpenAPI document to what it says of access.
func (s site) routes() map[string]string {
	routes := map[string]string{}
	for path, methods := range s.paths() {
		for method, operation := range methods {
			routes[strings.ToUpper(method)+" "+path] = operation.Description
		}
	}
	return routes
}

func TestEachTokenOpensExactlyItsRoutes(t *testing.T) {
	s := start(t)
	staff := func(role string) string {
		return call(s, api.PutStaff, api.StaffAccount{NameRef: api.NameRef{Name: role}, Role: role}).Token
	}
	holders := map[string]string{
		"":                 "",
		"wrong":            "",
		apitest.Token:      "any read peers manage feed metrics backup review moderate admin",
		staff("viewer"):    "any read review",
		staff("moderator"): "any read review peers moderate",
		call(s, api.AddHost, api.NewHost{Name: "w"}).Token:                                                                 "witness",
		call(s, api.PutToken, api.SiteToken{NameRef: api.NameRef{Name: "site"}, Scopes: []string{"feed", "manage"}}).Token: "any feed manage",
	}
	for route, access := range s.routes() {
		named := needs.FindStringSubmatch(access)
		scope, or := named[1], cmp.Or(named[2], named[1])
		if public := route == "GET /healthz" || route == "GET /readyz"; public != (scope == "no") {
			t.Errorf("%s: %s", route, access)
		}
		for token, scopes := range holders {
			status, _ := s.send(token, regexp.MustCompile(`\{\w+\}`).ReplaceAllString(route, "999"), "")
			opens := scope == "no" || strings.Contains(scopes, scope) || strings.Contains(scopes, or)
			if refused := status == 401 || status == 403; refused == opens || status == 500 {
				t.Errorf("%s, which needs %q, answers %d to a token with %q", route, scope, status, scopes)
			}
		}
	}
}

func TestWithoutAQuorumOnlyRepairsWork(t *testing.T) {
	s := start(t)
	viewer := call(s, api.PutStaff, api.StaffAccount{NameRef: api.NameRef{Name: "ada"}, Role: "viewer"}).Token
	admin := call(s, api.PutStaff, api.StaffAccount{NameRef: api.NameRef{Name: "bo"}, Role: "admin"}).Token
	scraper := call(s, api.PutToken, api.SiteToken{NameRef: api.NameRef{Name: "prometheus"}, Scopes: []string{"metrics"}}).Token
	s.CutOff.Store(true)
	s.wantAs(admin, "GET /debug/pprof/heap", "", 503, "token_file")
	for _, route := range []string{"GET /v1/members/1", "GET /v1/members/3", "GET /v1/members/1/verdicts", "GET /v1/policy", "GET /readyz"} {
		s.want(route, "", 503, "try again")
	}
	s.wantAs("perhaps-a-new-token", "GET /v1/cluster", "", 503, "")
	s.wantAs("", "GET /healthz?probe=1", "", 200, "")
	s.wantAs(viewer, "GET /v1/cluster", "", 503, "token_file")
	s.wantAs(viewer, "GET /openapi.json", "", 503, "token_file")
	s.wantAs(admin, "GET /metrics", "", 503, "token_file")
	s.wantAs(scraper, "GET /metrics", "", 200, "")
	s.want("GET /v1/cluster", "", 200, `"can_lose_a_node":false`)
	s.want("GET /v1/cluster", "", 200, "lanternhold cluster vouch --config '/etc/lanternhold/node.toml'")
	s.want("POST /v1/cluster/vouch", "", 200, "")
	s.want("GET /v1/cluster", "", 200, `"can_lose_a_node":true`)
	s.want("GET /v1/audit-log?last=1", "", 200, `"action":"cluster.vouch"`)
}

func TestAReadSeesWhatItsNodeHadYetToLearn(t *testing.T) {
	s := start(t)
	request := api.SiteToken{NameRef: api.NameRef{Name: "gazelle"}, Scopes: []string{"read"}}
	token := call(s, api.PutToken, request).Token
	s.Lag.Store(new(func() { s.want("PATCH /v1/members/1", `{"disabled":true}`, 200, "") }))
	s.wantAs(token, "GET /v1/members/1", "", 200, `"disabled":true`)
	s.Lag.Store(new(func() { call(s, api.PutToken, request) }))
	s.wantAs(token, "GET /v1/members/1", "", 401, "")
}

func TestTheAuditLogNamesTheActorAndHoldsNoSecret(t *testing.T) {
	s := start(t)
	request := api.SiteToken{NameRef: api.NameRef{Name: "gazelle"}, Scopes: []string{"manage"}}
	old, token := call(s, api.PutToken, request).Token, call(s, api.PutToken, request).Token
	passkey := strings.Repeat("s3cr", 8)
	s.wantAs(old, "PATCH /v1/members/1", `{"disabled":true}`, 401, "")
	s.wantAs(token, "PATCH /v1/members/1", fmt.Sprintf(`{"passkey":%q,"can_leech":false}`, passkey), 200, `"can_leech":false`)
	s.wantAs(token, "PATCH /v1/members/2", fmt.Sprintf(`{"passkey":%q}`, passkey), 400, "passkey: already belongs to member 1")

	entries := call(s, api.AuditLog, api.LogListing{}).Entries
	last := entries[len(entries)-1]
	if len(entries) != 5 || last.Actor != "site:gazelle" || last.Target != "/v1/members/1" || !strings.Contains(last.Detail, `"can_leech":false`) {
		t.Errorf("got %+v", entries)
	}
	for _, route := range []string{"GET /v1/audit-log", "GET /v1/tokens", "GET /v1/members"} {
		if _, reply := s.send(apitest.Token, route, ""); strings.Contains(reply, passkey) || strings.Contains(reply, token) {
			t.Errorf("%s shows a secret: %s", route, reply)
		}
	}
	call(s, api.DeleteToken, request.NameRef)
	s.wantAs(token, "PATCH /v1/members/1", `{}`, 401, "")
}
