package webhook

import (
	"errors"
	"net/http"
	"time"
)

const (
	// retryAfterMax bounds a pause that the receiver asks for.
	retryAfterMax = 10 * time.Minute
	// deletedPause is long because Discord restricts an address that keeps calling a deleted webhook, which would
	// stop the cluster's others too. It is not endless, in case a proxy or an outage gave that answer.
	deletedPause = time.Hour
)

// meansDeleted reports whether a receiver's status says that the webhook, or its token, is gone for good.
func meansDeleted(format string, status int) bool {
	return format == Discord && (status == http.StatusNotFound || status == http.StatusUnauthorized)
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
