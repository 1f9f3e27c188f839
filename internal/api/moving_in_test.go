package api_test

import (
	"net/http"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestAMoveIntoAClusterThatHasCountedBytesIsRefused(t *testing.T) {
	const route, begin = "PATCH /v1/settings", `{"moving_in":true,"loading":true}`
	s := start(t)
	s.announce(model.Announce{Member: 1, Key: 1, Event: model.EventStarted})
	s.want(route, begin, http.StatusOK, `"loading":true`)
	s.want(route, `{"moving_in":false}`, http.StatusOK, `"loading":false`)
	s.trade()
	s.want(route, begin, http.StatusConflict, "move into a new cluster")
	s.want("GET /v1/policy", "", http.StatusOK, `"moving_in":false`)
	s.Engine.Directory().StartMovingIn()
	s.Engine.Directory().NoteRestore(1)
	s.want(route, begin, http.StatusConflict, "move into a new cluster")
	s.want(route, `{"moving_in":true,"loading":true,"earlier_totals_applied":true}`, http.StatusOK, `"loading":true`)
	s.want(route, begin, http.StatusOK, `"loading":true`)
}
