package api

import (
	"encoding/json"
	"errors"
	"net/http"
	"time"

	"github.com/lanternhold/lanternhold/internal/api/rest"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/trace"
)

type statusError struct {
	status  int
	message string
}

func (e *statusError) Error() string { return e.message }

// Explain returns the HTTP status of an operation's error, and a message that is
// safe to show. An unexpected error is logged and masked.
func (s *Service) Explain(err error) (status int, message string) {
	if refusal, ok := errors.AsType[*fsm.Refusal](err); ok {
		statuses := map[fsm.RefusalKind]int{
			fsm.Invalid: http.StatusBadRequest, fsm.NotFound: http.StatusNotFound,
			fsm.Conflict: http.StatusConflict, fsm.Forbidden: http.StatusForbidden,
		}
		return statuses[refusal.Kind], refusal.Message
	}
	if known, ok := errors.AsType[*statusError](err); ok {
		return known.status, known.message
	}
	_, badField := errors.AsType[*rest.FieldError](err)
	_, badLine := errors.AsType[*trace.Error](err)
	switch {
	case badField || badLine:
		return http.StatusBadRequest, err.Error()
	case errors.Is(err, ErrUnknownToken):
		return http.StatusUnauthorized, err.Error()
	case errors.Is(err, fsm.ErrUnavailable):
		return http.StatusServiceUnavailable, err.Error()
	}
	s.Logger.Error("API request failed", "error", err)
	return http.StatusInternalServerError, "internal error; the node's log has the cause"
}

func (h *handler) fail(w http.ResponseWriter, r *http.Request, err error) {
	status, message := h.Explain(err)
	switch status {
	case http.StatusUnauthorized:
		w.Header().Set("WWW-Authenticate", "Bearer")
	case http.StatusServiceUnavailable:
		w.Header().Set("Retry-After", "1")
	}
	// The pattern, unlike the path or the message, holds nothing that the caller wrote.
	h.Logger.Debug("API request refused", "route", r.Pattern, "status", status)
	writeJSON(w, status, &map[string]string{"error": message})
}

func writeJSON(w http.ResponseWriter, status int, pointer any) {
	rest.FillLists(pointer)
	body, err := json.Marshal(pointer)
	if err != nil {
		status, body = http.StatusInternalServerError, []byte(`{"error":"the reply has no JSON form"}`)
	}
	writeBody(w, status, "application/json", append(body, '\n'))
}

func writeBody(w http.ResponseWriter, status int, mediaType string, body []byte) {
	// A reader that stalls keeps its place in a room. Without support for deadlines the server's own still holds.
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(bodyTimeout + time.Duration(len(body)/bodyBytesPerSecMin)*time.Second))
	w.Header().Set("Content-Type", mediaType)
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.WriteHeader(status)
	_, _ = w.Write(body) // a caller that has gone needs no reply
}

const typeBinary = "application/octet-stream"

// binary is a reply of raw bytes.
func binary(body []byte, err error) (http.Handler, error) {
	return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { writeBody(w, http.StatusOK, typeBinary, body) }), err
}
