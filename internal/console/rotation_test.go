package console_test

import (
	"net/http/httptest"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/console"
)

func TestARotationIsEndedOnANodeThatHasTheNewToken(t *testing.T) {
	site := apitest.Start(t)
	config := site.Service.Config
	config.OperatorToken = apitest.Call(t, site, api.RotateOperatorToken, api.Rotation{}).Token
	restarted := httptest.NewServer(console.New(api.New(config)))
	defer restarted.Close()
	site.URL = restarted.URL
	b := newBrowser(t, site)
	b.signIn(config.OperatorToken)
	b.want(b.open("/console/rotation", nil), 200, "A rotation is under way")
	b.want(b.open("/console/rotation", b.form("/console/rotation", "end")), 200, "The rotation has ended")
	b.want(b.open("/console/rotation", nil), 200, "No rotation is under way")
}
