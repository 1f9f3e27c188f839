package api_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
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
