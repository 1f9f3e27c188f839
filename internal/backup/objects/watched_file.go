package objects

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// hungCallsMax bounds the threads that a dead share holds.
	hungCallsMax = 256
	// syncEveryBytes keeps each sync short, so that a slow disk does not look like a dead one.
	syncEveryBytes = 2 << 20
	readBytesMax   = 256 << 10
)

var hungCalls atomic.Int32

// watch makes a call to a file system, which nothing can interrupt. So it leaves a call behind that stalls, as on a
// dead network share. That may still take effect, and must share no memory with the caller.
func watch[T any](ctx context.Context, call func() (T, error)) (none T, err error) {
	if err := ctx.Err(); err != nil {
		return none, err
	}
	if hungCalls.Load() >= hungCallsMax {
		return none, fmt.Errorf("%w %d earlier calls", ErrNoAnswer, hungCallsMax)
	}
	var result T
	var failure error
	ended, silence := make(chan struct{}), time.NewTimer(silenceMax)
	defer silence.Stop()
	go func() {
		defer close(ended)
		result, failure = call()
	}()
	select {
	case <-ended:
		return result, failure
	case <-silence.C:
		err = fmt.Errorf("%w for %v", ErrNoAnswer, silenceMax)
	case <-ctx.Done():
		err = ctx.Err()
	}
	hungCalls.Add(1)
	go func() {
		<-ended
		hungCalls.Add(-1)
	}()
	return none, err
}

func watchStep(ctx context.Context, step func() error) error {
	_, err := watch(ctx, func() (struct{}, error) { return struct{}{}, step() })
	return err
}

// watchedReader reads a file through watch. After a failure it fails for good, since the call may still use the buffer.
type watchedReader struct {
	ctx    context.Context
	file   fs.File
	buffer []byte
	err    error
}

func (r *watchedReader) Read(p []byte) (n int, _ error) {
	if r.err == nil {
		size := min(len(p), readBytesMax)
		r.buffer = slices.Grow(r.buffer[:0], size)[:size]
		n, r.err = watch(r.ctx, func() (int, error) { return r.file.Read(r.buffer) })
	}
	return copy(p, r.buffer[:n]), r.err
}

func (r *watchedReader) Close() error { return watchStep(context.WithoutCancel(r.ctx), r.file.Close) }

// watchedWriter is the same for writing. Each write is synced.
type watchedWriter struct {
	ctx  context.Context
	file *os.File
}

func (w watchedWriter) Write(p []byte) (written int, _ error) {
	for piece := range slices.Chunk(p, syncEveryBytes) {
		own := slices.Clone(piece)
		if err := watchStep(w.ctx, func() error {
			if _, err := w.file.Write(own); err != nil {
				return err
			}
			return w.file.Sync()
		}); err != nil {
			return written, err
		}
		written += len(piece)
	}
	return written, nil
}
