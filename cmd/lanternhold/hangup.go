package main

import (
	"context"
	"os/signal"
	"syscall"
)

// untilHangup is for a command that has files to remove if it is cut short. A hangup then stops it as an interrupt
// does, except under nohup. Further ones are ignored until release, since a closed terminal may send two.
func untilHangup(ctx context.Context) (_ context.Context, release context.CancelFunc) {
	if signal.Ignored(syscall.SIGHUP) {
		return context.WithCancel(ctx)
	}
	return signal.NotifyContext(ctx, syscall.SIGHUP)
}
