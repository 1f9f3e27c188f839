package disk

import (
	"context"
	"encoding/binary"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

const (
	// PadEvery is how often a sender that is still working shows it. That is far below any reader's limit on silence.
	PadEvery = 2 * time.Second
	// paddingBytes is enough to pass a proxy's buffer.
	paddingBytes = 4 << 10
)

// Padding returns a skippable zstd frame, which Unpack passes over if it comes before what Pack wrote.
func Padding() []byte {
	const skippableMagic, headBytes = 0x184D2A50, 8
	frame := make([]byte, paddingBytes)
	binary.LittleEndian.PutUint32(frame, skippableMagic)
	binary.LittleEndian.PutUint32(frame[4:], paddingBytes-headBytes)
	return frame
}

// Progress tells work that is slow from work that is stuck, which must not be padded. Any goroutine may use it.
type Progress struct{ lastAt atomic.Pointer[time.Time] }

// Note says that the work has moved.
func (p *Progress) Note() { p.lastAt.Store(new(time.Now())) }

// Check fails if the work has not moved for so long.
func (p *Progress) Check(limit time.Duration) error {
	if last := p.lastAt.Load(); last == nil || time.Since(*last) > limit {
		return fmt.Errorf("%w: the copy has made no progress for %v", fsm.ErrUnavailable, limit)
	}
	return nil
}

// WhilePadding calls pad every PadEvery for as long as work runs. If pad fails, as when the
// reader has gone, the context of work ends with that cause, which is then also the result.
func WhilePadding(ctx context.Context, pad func() error, work func(context.Context) error) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	done, padded := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(padded)
		for {
			select {
			case <-done:
				return
			case <-time.After(PadEvery):
			}
			if err := pad(); err != nil {
				fail(err)
				return
			}
		}
	}()
	err := func() error {
		defer func() { close(done); <-padded }()
		return work(ctx)
	}()
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}
