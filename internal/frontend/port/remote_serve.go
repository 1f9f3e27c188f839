package port

import (
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/codec"
)

const (
	// remoteSilenceMax is how long a node keeps the link of a silent port. It is chosen.
	remoteSilenceMax = 5 * time.Second
	// remoteDelayMax is longer than any grace, and keeps sums of times from overflowing.
	remoteDelayMax = 365 * 24 * time.Hour
)

// remoteRelay is the node's end of a link. unanswered never exceeds the capacity of finished, so Finish never blocks.
type remoteRelay struct {
	conn       net.Conn
	frontEnd   string // tells the port from others
	handler    Handler
	state      func() (NodeState, error)
	origin     time.Time
	finished   chan *Exchange
	unanswered atomic.Int64
	// portAhead is the last batch's sentAt less this clock on its arrival, or nil.
	portAhead atomic.Pointer[time.Duration]
}

// ServeRemote handles the requests of a RemoteLink until conn ends, and closes that. It calls state before
// it acts on a batch and before it sends one, and an error from there ends the link.
func ServeRemote(conn net.Conn, frontEnd string, handler Handler, state func() (NodeState, error)) error {
	// The port forgets a request that is overdue, so it may count fewer than this end does.
	r := &remoteRelay{conn: conn, frontEnd: frontEnd, handler: handler, state: state, origin: time.Now(), finished: make(chan *Exchange, 2*remoteRequestsMax)}
	ended, stop := make(chan error, 2), make(chan struct{})
	var running sync.WaitGroup
	running.Go(func() { ended <- r.reply(stop) })
	running.Go(func() { ended <- errors.Join(r.extendDeadline(), readBatches(conn, r.receive)) })
	err := <-ended
	close(stop)
	_ = conn.Close()
	running.Wait()
	return err
}

func (r *remoteRelay) extendDeadline() error {
	return r.conn.SetDeadline(time.Now().Add(remoteSilenceMax))
}

func (r *remoteRelay) receive(c *codec.Coder) {
	_, refusal := r.state()
	if err := errors.Join(refusal, r.extendDeadline()); err != nil {
		c.Fail("%v", err)
		return
	}
	var header remoteRequestsHeader
	header.Code(c)
	now := time.Now()
	clock := now.Sub(r.origin)
	r.portAhead.Store(new(header.sentAt - clock))
	for more(c) {
		x, arrived := decodeRequest(c, r.finished)
		x.Via.FrontEnd = r.frontEnd
		codec.Addr(c, &x.Via.Addr)
		switch {
		case c.Err() != nil:
		case !x.From.IsValid() || max(len(x.in), len(x.ProxyFault)) > HeadBytesMax:
			c.Fail("a request that no port would pass on")
		case r.unanswered.Add(1) > int64(cap(r.finished)):
			c.Fail("too many unanswered requests")
		default:
			// The way here counts toward the request's age, but not toward the waits by which this node sheds.
			x.From, x.Arrived, x.Delay = x.From.Unmap(), now, boundDelay(x.Delay)+boundDelay(clock-arrived)
			r.handler(x)
		}
	}
}

func boundDelay(delay time.Duration) time.Duration { return min(max(delay, 0), remoteDelayMax) }

func (r *remoteRelay) reply(stop <-chan struct{}) error {
	w, heartbeat := batchWriter{to: r.conn}, time.NewTimer(0)
	for {
		var x *Exchange
		select {
		case x = <-r.finished:
		case <-heartbeat.C:
		case <-stop:
			return nil
		}
		state, err := r.state()
		if err != nil {
			return err
		}
		header := remoteRepliesHeader{sentAt: time.Since(r.origin), NodeState: state}
		if ahead := r.portAhead.Load(); ahead != nil {
			header.echo = header.sentAt + *ahead
		}
		w.begin()
		header.Code(&w.Coder)
		for ; x != nil; x = w.next(r.finished) {
			w.addReply(x)
			r.unanswered.Add(-1)
		}
		if err := w.send(); err != nil {
			return err
		}
		heartbeat.Reset(heartbeatEvery)
	}
}
