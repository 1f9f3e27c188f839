package wire

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
)

// Budget is the rates that a download must all keep to. Without any it is unlimited.
type Budget []*rate.Limiter

// NewLimiter returns a rate for a Budget. Its burst of a twentieth of a second covers the scheduler's delays.
func NewLimiter(bytesPerSec int64) *rate.Limiter {
	return rate.NewLimiter(rate.Limit(bytesPerSec), max(BlockBytes, int(bytesPerSec/20)))
}

// ReserveBlock pays for one block, and returns how long to wait before asking for it.
func (b Budget) ReserveBlock() (delay time.Duration) {
	for _, limiter := range b {
		// The limiter is shared, and a stale time would earn its tokens twice.
		delay = max(delay, limiter.ReserveN(time.Now(), BlockBytes).Delay())
	}
	return delay
}

// Prepay waits until so many bytes are paid for. It fails if ctx would end first.
func (b Budget) Prepay(ctx context.Context, bytes int64) error {
	var paying errgroup.Group
	for _, limiter := range b {
		paying.Go(func() (err error) {
			for left, burst := bytes, int64(limiter.Burst()); left > 0 && err == nil; left -= burst {
				err = limiter.WaitN(ctx, int(min(left, burst)))
			}
			return err
		})
	}
	return paying.Wait()
}
