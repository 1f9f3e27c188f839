package frontend

import (
	"slices"
	"sync"

	"github.com/lanternhold/lanternhold/internal/frontend/fetch"
)

// ending is the outcome of one attempt at an announce.
type ending struct {
	request *request
	answer  []byte
	err     error
}

// endings gathers outcomes, which the cluster gives in a burst but one by one, so that their requests can be fetched together.
// The first starts a goroutine, which Go runs next on that processor, and so usually once the burst is over.
type endings struct {
	mu             sync.Mutex
	waiting, spare []ending
	start          func() // handle, bound once
}

func newEndings() *endings {
	e := new(endings)
	e.start = e.handle
	return e
}

// add does not touch the request.
func (e *endings) add(r *request, answer []byte, err error) {
	e.mu.Lock()
	e.waiting = append(e.waiting, ending{r, answer, err})
	first := len(e.waiting) == 1
	e.mu.Unlock()
	if first {
		go e.start()
	}
}

// handle takes all that wait. Later ones get a goroutine of their own, so one that waits for a lock holds up no more than its burst.
func (e *endings) handle() {
	e.mu.Lock()
	taken := e.waiting
	e.waiting, e.spare = e.spare, nil
	e.mu.Unlock()
	for batch := range slices.Chunk(taken, fetch.BatchMax) {
		for i := range batch {
			fetch.Value(batch[i].request)
			fetch.Bytes(batch[i].answer)
		}
		for i := range batch {
			fetch.Value(batch[i].request.exchange)
		}
		for i := range batch {
			batch[i].request.exchange.FetchBody()
		}
		for _, end := range batch {
			end.request.attemptEnded(end.answer, end.err)
		}
	}
	clear(taken)
	e.mu.Lock()
	defer e.mu.Unlock()
	e.spare = taken[:0]
}
