package api_test

import (
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
)

// TestEachTokenOpensExactlyItsRoutes checks who is let in. This checks what they are then told.
func TestNoReplyShowsWhatAnotherScopeGuards(t *testing.T) {
	bodies := map[string]string{
		"PUT /v1/convictions": `{"paused":false}`, "PUT /v1/torrents/{info_hash}": torrentFile, "POST /v1/import": memberLine(1),
		"POST /v1/members/{id}/pardon": `{"reason":"a"}`, "POST /v1/members/{id}/dismiss": `{"reason":"a"}`,
	}
	const address, passkey, totals, policy = "192.0.2.", "00000000000000000000000000000001", `"credited"`, `"enforcement"`
	for scope, hidden := range map[string][]string{
		"read": {address}, "review": {address}, "feed": {address, policy}, "peers": {totals, policy},
		"manage": {address, totals, policy}, "moderate": {address, totals, policy},
	} {
		s := start(t)
		s.trade()
		token := call(s, api.PutToken, api.SiteToken{NameRef: api.NameRef{Name: scope}, Scopes: []string{scope}}).Token
		answered := 0
		for route := range s.routes() {
			if strings.HasPrefix(route, "DELETE") || route == "GET /openapi.json" {
				continue
			}
			target := strings.NewReplacer("{id}", "1", "{info_hash}", hash.String(), "{shard}", "0").Replace(route)
			status, reply := s.send(token, target, bodies[route])
			if status == 200 {
				answered++
			}
			for _, secret := range append(hidden, passkey) {
				if strings.Contains(reply, secret) {
					t.Errorf("%s shows %s to the scope %s", route, secret, scope)
				}
			}
		}
		if answered < 3 {
			t.Errorf("the scope %s opened %d routes", scope, answered)
		}
	}
}
