package bridge

import (
	"context"
	"errors"
	"hash/maphash"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lanternhold/lanternhold/internal/api/client"
	"github.com/lanternhold/lanternhold/internal/core/directory"
)

// A write that a bridge has given up on, or sent before it lost the lease, may still reach the tracker.
// So each write names a writer, and the tracker takes only the latest's. A bridge sets a new writer
// before its first write of a term, and after any write whose outcome it does not know.
// It decides whether a write is still wanted only once it has the writer that the write will name.

var errSuperseded = errors.New("the tracker has a newer writer, and took nothing")

// writer is this bridge's fencing token.
type writer struct {
	setting *semaphore.Weighted
	id      atomic.Uint64 // zero if the next write must set one
}

func (b *Bridge) writerID(ctx context.Context) (uint64, error) {
	if err := b.writer.setting.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer b.writer.setting.Release(1)
	if id := b.writer.id.Load(); id != 0 {
		return id, nil
	}
	id := rand.Uint64() | 1
	if err := ignoreUnknown(b.API.JSON(ctx, http.MethodPut, "/v1/writer", map[string]uint64{"id": id}, nil)); err != nil {
		return 0, err
	}
	b.writer.id.Store(id)
	return id, nil
}

// asWriter gives send the context whose writes name this bridge's writer.
func (b *Bridge) asWriter(ctx context.Context, send func(context.Context) error) error {
	id, err := b.writerID(ctx)
	if err != nil {
		return err
	}
	err = send(client.AsWriter(ctx, id))
	if isSuperseded(err) {
		err = errSuperseded
	}
	if errors.Is(err, errSuperseded) || errors.Is(err, client.ErrUnavailable) {
		b.writer.id.CompareAndSwap(id, 0)
	}
	return err
}

func isSuperseded(err error) bool {
	refusal, refused := errors.AsType[*client.Error](err)
	return refused && refusal.Message == directory.ErrSuperseded.Error()
}

// asHolder is asWriter for what only the holder of the lease may send.
func (b *Bridge) asHolder(ctx context.Context, send func(context.Context) error) error {
	if b.watching {
		return send(ctx)
	}
	return b.asWriter(ctx, func(ctx context.Context) error {
		if err := b.transact(ctx, func(*Tx) {}); err != nil {
			return err
		}
		return send(ctx)
	})
}

// subjectQueues makes the calls on one subject one at a time. Subjects share a queue by their hash.
type subjectQueues struct {
	seed   maphash.Seed
	queues [4096]subjectQueue
}

type subjectQueue struct {
	*semaphore.Weighted
	// latest is when the last to arrive of the calls that have been made did so.
	latest time.Time
}

func newSubjectQueues() *subjectQueues {
	s := &subjectQueues{seed: maphash.MakeSeed()}
	for i := range s.queues {
		s.queues[i].Weighted = semaphore.NewWeighted(1)
	}
	return s
}

func (s *subjectQueues) of(subject string) *subjectQueue {
	return &s.queues[maphash.String(s.seed, subject)%uint64(len(s.queues))]
}
