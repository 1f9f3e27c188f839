package api

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/trace"
)

const (
	// A body may be silent for bodyTimeout, and may fall that far behind bodyBytesPerSecMin.
	bodyTimeout        = 10 * time.Second
	bodyBytesPerSecMin = 256 << 10
	// A body of up to freeBodyBytes is part of what its connection may cost.
	freeBodyBytes = 4 << 10

	// Working on a body takes up to about so much memory for each of its bytes and JSON values.
	workPerByte, workPerValue = 3, 400
	// workBytesMax is the most that one request counts for. Package trace bounds its parsers by itself.
	workBytesMax = 224 << 20
	// workWait is how long a body waits for memory to be worked on in. Clients wait 15 s for a reply.
	workWait = 8 * time.Second
)

// bodyClass is the memory for one class of bodies. held is for their bytes, which senders can keep waiting,
// and work is for what is made of them, which is taken only once a body is whole.
type bodyClass struct{ held, work *shares }

// bodyClasses keeps imports from crowding reports out, and witness machines from crowding the site out.
type bodyClasses struct{ small, large, largeOfWitnesses bodyClass }

func newBodyClasses(budgetBytes int64) *bodyClasses {
	work := newShares(max(512<<20, budgetBytes/8))
	return &bodyClasses{
		small: bodyClass{newShares(128 << 20), newShares(max(256<<20, budgetBytes/16))},
		large: bodyClass{newShares(256 << 20), work}, largeOfWitnesses: bodyClass{newShares(128 << 20), work},
	}
}

var errTooManyBodies = fmt.Errorf("%w: too many large requests at once", fsm.ErrUnavailable)

// WithBody reads a request's body and passes it to use, within the principal's share of this node's memory.
func (s *Service) WithBody(w http.ResponseWriter, r *http.Request, who *Principal, bytesMax int64, use func(body []byte) error) error {
	size := r.ContentLength
	switch coding := r.Header.Get("Content-Encoding"); {
	case size == 0:
		return use(nil)
	case size > bytesMax:
		return bodyError(&http.MaxBytesError{Limit: bytesMax})
	case coding != "" && coding != "identity":
		return &statusError{http.StatusUnsupportedMediaType, "Content-Encoding: send the body uncompressed"}
	case size < 0:
		size = bytesMax
	}
	source := &pacedBody{body: http.MaxBytesReader(w, r.Body, bytesMax), control: http.NewResponseController(w), dueAt: time.Now()}
	body, err := readOn(nil, source, min(size, freeBodyBytes))
	if err != nil {
		return err
	}
	if len(body) <= freeBodyBytes {
		return use(body)
	}
	// A body that proves small counts as that, whatever its header said.
	class, classBytesMax := s.bodies.small, min(size, jsonBodyBytesMax)
	for {
		release := class.held.tryTake(who.Name, classBytesMax)
		if release == nil {
			return errTooManyBodies
		}
		defer release()
		if body, err = readOn(body, source, classBytesMax); err != nil {
			return err
		}
		if int64(len(body)) <= classBytesMax {
			break
		}
		if classBytesMax = min(size, 2*classBytesMax); r.ContentLength > 0 {
			classBytesMax = size // one without a length takes its room as it comes
		}
		if class = s.bodies.large; who.host != 0 {
			class = s.bodies.largeOfWitnesses
		}
	}
	waiting, cancel := context.WithTimeout(r.Context(), workWait)
	defer cancel()
	release := class.work.take(waiting, who.Name, min(workBytesMax, workPerByte*int64(len(body))+workPerValue*int64(trace.ValuesAtMost(body))))
	if release == nil {
		return errTooManyBodies
	}
	defer release()
	return use(body)
}

// readOn appends to body until the source ends, or body has one byte more than bytesMax.
func readOn(body []byte, source io.Reader, bytesMax int64) ([]byte, error) {
	rest := bytesMax + 1 - int64(len(body))
	buffer := bytes.NewBuffer(slices.Grow(body, int(rest)+bytes.MinRead))
	_, err := buffer.ReadFrom(io.LimitReader(source, rest))
	return buffer.Bytes(), bodyError(err)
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
