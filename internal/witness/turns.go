package witness

import (
	"context"
	"net/netip"
	"sync"
	"time"

	"github.com/lanternhold/lanternhold/internal/witness/wire"
)

// dialTurns lets the machine dial each endpoint once at a time. Transmission hangs up
// on an address with which it is already shaking hands, even for another torrent.
type dialTurns struct {
	mu   sync.Mutex
	busy map[netip.AddrPort]*turn
}

// turn is one dial. answered is set before done is closed.
type turn struct {
	done     chan struct{}
	answered bool
}

// dialer is wire.Dial, or calls wire.DialSmall.
type dialer func(context.Context, wire.Identity, netip.AddrPort) (*wire.Conn, error)

// dial gives up after timeout, which starts again each time that the endpoint answers
// a dial ahead of this one. So a queue neither fails a dial nor delays its failure.
func (d *dialTurns) dial(ctx context.Context, timeout time.Duration, dial dialer, self wire.Identity, to netip.AddrPort) (*wire.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(timeout, cancel)
	defer timer.Stop()
	for ahead := d.take(to); ahead != nil; ahead = d.take(to) {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-ahead.done:
		}
		if ahead.answered {
			timer.Reset(timeout)
		}
	}
	conn, err := dial(ctx, self, to)
	d.release(to, err == nil)
	return conn, err
}

// take returns nil if the turn is the caller's, and otherwise the one to wait for.
func (d *dialTurns) take(to netip.AddrPort) *turn {
	d.mu.Lock()
	defer d.mu.Unlock()
	if ahead := d.busy[to]; ahead != nil {
		return ahead
	}
	d.busy[to] = &turn{done: make(chan struct{})}
	return nil
}

func (d *dialTurns) release(to netip.AddrPort, answered bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.busy[to].answered = answered
	close(d.busy[to].done)
	delete(d.busy, to)
}
