package webhook

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/directory"
)

const (
	// retryAfterMax bounds a pause that the receiver asks for.
	retryAfterMax = 10 * time.Minute
	// deletedPause is long because Discord restricts an address that keeps calling a deleted webhook, which would
	// stop the cluster's others too. It is not endless, in case a proxy or an outage gave that answer.
	deletedPause = time.Hour
)

// Discord's codes for an unknown webhook, and for a wrong token.
const codeUnknownWebhook, codeInvalidToken = 10015, 50027

// meansDeleted reports whether a response says that the webhook is gone for good. A status without Discord's
// code may be about one event, unless that is a test.
func meansDeleted(hook *directory.Webhook, event *Event, response *http.Response) bool {
	if hook.Format != Discord || response.StatusCode != http.StatusNotFound && response.StatusCode != http.StatusUnauthorized {
		return false
	}
	var body struct {
		Code int `json:"code"`
	}
	_ = json.NewDecoder(io.LimitReader(response.Body, replyBytesMax)).Decode(&body) // any other body has no code
	return body.Code == codeUnknownWebhook || body.Code == codeInvalidToken || event.Event == "test"
}

// IsDeleted reports whether a failure says that the webhook is gone for good.
func IsDeleted(err error) bool {
	refusal, refused := errors.AsType[*Refusal](err)
	return refused && refusal.Deleted
}

// PauseAfter returns how long to wait after a failure: as long as the receiver asks, or else the usual time.
func PauseAfter(failure error, usual time.Duration) time.Duration {
	switch refusal, refused := errors.AsType[*Refusal](failure); {
	case refused && refusal.Deleted:
		return deletedPause
	case refused && refusal.RetryAfter > 0:
		return min(refusal.RetryAfter, retryAfterMax)
	}
	return usual
}
