package api_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/api/webhook"
)

func TestADeletedDiscordWebhookIsLeftAloneForLong(t *testing.T) {
	for status, deleted := range map[int]bool{http.StatusNotFound: true, http.StatusUnauthorized: true, http.StatusBadGateway: false} {
		s := start(t)
		var calls atomic.Int32
		s.chat(func(http.ResponseWriter, *http.Request, string) int {
			calls.Add(1)
			return status
		})
		s.want("POST /v1/webhooks/chat/test", "", 200, "")
		pause := webhook.PauseAfter(s.Service.UnblockWebhook(t.Context(), "chat"), time.Second)
		if (pause >= time.Hour) != deleted || (calls.Load() == 1) != deleted {
			t.Errorf("status %d brings %d calls and a pause of %v", status, calls.Load(), pause)
		}
		if deleted {
			s.want("GET /v1/webhooks", "", 200, "has been deleted there")
		}
	}
}
