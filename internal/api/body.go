package api

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

const (
	// A body may be silent for bodyTimeout, and may fall that far behind bodyBytesPerSecMin.
	bodyTimeout        = 10 * time.Second
	bodyBytesPerSecMin = 256 << 10
	// bodyBytesHeldMax bounds the large bodies that are in memory at once. A
	// request past it is told to try again.
	bodyBytesHeldMax = 256 << 20
)

func (h *handler) readBody(w http.ResponseWriter, r *http.Request, bytesMax int64) (body []byte, release func(), err error) {
	size := r.ContentLength
	switch coding := r.Header.Get("Content-Encoding"); {
	case size == 0:
		return nil, func() {}, nil
	case size > bytesMax:
		return nil, nil, bodyError(&http.MaxBytesError{Limit: bytesMax})
	case coding != "" && coding != "identity":
		return nil, nil, &statusError{http.StatusUnsupportedMediaType, "Content-Encoding: send the body uncompressed"}
	case size < 0:
		size = bytesMax
	}
	source := &pacedBody{body: http.MaxBytesReader(w, r.Body, bytesMax), control: http.NewResponseController(w), dueAt: time.Now()}
	// A body that proves small is free, whatever its header said, so that imports
	// cannot crowd witness reports out.
	if body, err = io.ReadAll(io.LimitReader(source, jsonBodyBytesMax+1)); err != nil || len(body) <= jsonBodyBytesMax {
		return body, func() {}, bodyError(err)
	}
	if !h.bodies.TryAcquire(size) {
		return nil, nil, fmt.Errorf("%w: too many large requests at once", fsm.ErrUnavailable)
	}
	buffer := bytes.NewBuffer(slices.Grow(body, int(max(0, r.ContentLength))))
	if _, err = buffer.ReadFrom(source); err != nil {
		h.bodies.Release(size)
		return nil, nil, bodyError(err)
	}
	return buffer.Bytes(), func() { h.bodies.Release(size) }, nil
}

// pacedBody fails once its sender is silent or too slow, whatever length it declared.
type pacedBody struct {
	body    io.Reader
	control *http.ResponseController
	dueAt   time.Time // when the slowest allowed sender would have sent what has come
}

func (p *pacedBody) Read(buffer []byte) (int, error) {
	// Without support for deadlines the server's own ReadTimeout still holds.
	_ = p.control.SetReadDeadline(time.Now().Add(bodyTimeout + min(0, time.Until(p.dueAt))))
	n, err := p.body.Read(buffer)
	p.dueAt = p.dueAt.Add(time.Duration(n) * time.Second / bodyBytesPerSecMin)
	return n, err
}

func bodyError(err error) error {
	switch over, isOver := errors.AsType[*http.MaxBytesError](err); {
	case err == nil:
		return nil
	case isOver:
		return &statusError{http.StatusRequestEntityTooLarge, fmt.Sprintf("body: is larger than %d bytes", over.Limit)}
	case errors.Is(err, os.ErrDeadlineExceeded):
		return &statusError{http.StatusRequestTimeout, "body: arrived too slowly"}
	}
	return invalid("body", "was cut short")
}
