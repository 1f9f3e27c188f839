//go:build !linux

package yield

import (
	"math"
	"time"
)

// threadClock bounds nothing where a thread's processor time cannot be read.
type threadClock struct{}

func startThreadClock() threadClock { return threadClock{} }

func (threadClock) elapsed() time.Duration { return math.MaxInt64 }
