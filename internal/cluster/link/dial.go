package link

import (
	"context"
	"net"
	"time"
)

const (
	// roundTripMax is the longest over which a link is made. No request waits longer.
	roundTripMax = 4 * time.Second
	// A fresh dial finds a healed network sooner than TCP's own backoff would.
	dialAgainAfter = 1500 * time.Millisecond
)

// dialHedged returns the outcome of whichever attempt ends first. It begins further ones without giving up
// the earlier, which on a long route are the ones that succeed.
func dialHedged(ctx context.Context, dial func(context.Context) (net.Conn, error)) (net.Conn, error) {
	type outcome struct {
		conn net.Conn
		err  error
	}
	ctx, cancel := context.WithTimeout(ctx, roundTripMax)
	defer cancel()
	first, decided := make(chan outcome), make(chan struct{})
	defer close(decided)
	for {
		go func() {
			conn, err := dial(ctx)
			select {
			case first <- outcome{conn, err}:
			case <-decided:
				if err == nil {
					_ = conn.Close()
				}
			}
		}()
		select {
		case o := <-first:
			return o.conn, o.err
		case <-time.After(dialAgainAfter):
		}
	}
}
