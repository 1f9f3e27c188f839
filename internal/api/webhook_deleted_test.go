package api_test

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/webhook"
)

func TestADeletedDiscordWebhookIsLeftAloneForLong(t *testing.T) {
	for _, c := range []struct {
		status  int
		body    string
		calls   int32
		deleted bool
	}{
		{http.StatusNotFound, `{"code": 10015}`, 1, true}, {http.StatusUnauthorized, `{"code": 50027}`, 1, true},
		{http.StatusNotFound, "", 2, true}, {http.StatusBadGateway, "", 2, false},
	} {
		s := start(t)
		var calls atomic.Int32
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			calls.Add(1)
			http.Error(w, c.body, c.status)
		}))
		t.Cleanup(server.Close)
		call(s, api.PutWebhook, api.NewWebhook{NameRef: api.NameRef{Name: "chat"}, URL: server.URL, Format: "discord"})
		s.want("POST /v1/members/1/pardon", `{"reason":"r"}`, 200, "")
		pause := webhook.PauseAfter(s.Service.UnblockWebhook(t.Context(), "chat"), time.Second)
		if (pause >= time.Hour) != c.deleted || calls.Load() != c.calls {
			t.Errorf("%+v brings %d calls and a pause of %v", c, calls.Load(), pause)
		}
		if c.deleted {
			s.want("GET /v1/webhooks", "", 200, "has been deleted there")
		}
	}
}
