package port

import (
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/frontend/admit"
	"github.com/lanternhold/lanternhold/internal/yield"
)

const (
	// pausedAfter is the silence from which a Forwarder is taken to have been paused. It is chosen,
	// as half of the shortest time for which a request may wait.
	pausedAfter = 500 * time.Millisecond
	// coresWantedFor is how long background work gives way after a handshake was delayed. It is measured.
	coresWantedFor = 100 * time.Millisecond
	// FlushTime is ample for emptying the queues after a pause of the whole machine, which its kernel cannot time.
	FlushTime = 300 * time.Millisecond
)

// Relay is the end of a relay that has the handler. It serves one Forwarder.
type Relay struct {
	handler Handler
	// finished has space for all of the Forwarder's connections, so Finish never blocks.
	finished  chan *Exchange
	closing   chan struct{}
	pressures chan admit.Pressure
	// idleCheckEvery is a time.Duration, which goes with each batch of replies.
	idleCheckEvery atomic.Int64

	// heard is when the last batch was sent. The Forwarder was last silent from pausedAt to resumedAt.
	heard, pausedAt, resumedAt time.Time

	mu      sync.Mutex
	status  Status
	batches uint64
}

// NewRelay returns the Relay for a Forwarder that has the same config.
func NewRelay(config Config, handler Handler) *Relay {
	return &Relay{
		handler: handler, finished: make(chan *Exchange, config.openMax()), heard: time.Now(),
		closing: make(chan struct{}, 1), pressures: make(chan admit.Pressure, 1),
	}
}

// Status returns what the Forwarder's port last said.
func (r *Relay) Status() Status {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.status
}

// Heartbeats counts the Forwarder's batches, of which a running one sends several a second.
func (r *Relay) Heartbeats() uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.batches
}

// ClosePort asks the Forwarder to close its port, after which Run returns. It may be called once.
func (r *Relay) ClosePort() { r.closing <- struct{}{} }

// Throttle is Server.Throttle for the Forwarder's port. It does nothing while the last call is still on its way.
func (r *Relay) Throttle(pressure admit.Pressure) {
	select {
	case r.pressures <- pressure:
	default:
	}
}

// CheckIdleEvery is Server.CheckIdleEvery for the Forwarder's port. It takes effect with the next reply or Throttle.
func (r *Relay) CheckIdleEvery(every time.Duration) { r.idleCheckEvery.Store(int64(every)) }

// Run handles the requests from conn until that ends, and returns why it did.
func (r *Relay) Run(conn io.ReadWriter) error {
	ended := make(chan struct{})
	defer close(ended)
	go r.reply(conn, ended)
	return readBatches(conn, r.receive)
}

func (r *Relay) receive(c *codec.Coder) {
	var header requestsHeader
	header.Code(c)
	sent := time.Now()
	sent = sent.Add(header.sentAt - systemClock())
	r.noteBatch(sent, header.Status)
	for more(c) {
		x, age := decodeRequest(c, r.finished)
		if codec.Addr(c, &x.Via.Addr); c.Err() != nil {
			return
		}
		x.Arrived = sent.Add(-age)
		// What the Forwarder found on waking may have lain in the kernel all through its pause.
		if x.Arrived.Add(-x.Delay).Before(r.resumedAt.Add(FlushTime)) {
			x.Delay = max(x.Delay, x.Arrived.Sub(r.pausedAt))
		}
		r.handler(x)
	}
}

func (r *Relay) noteBatch(sent time.Time, status Status) {
	if sent.Sub(r.heard) >= pausedAfter {
		if r.heard.After(r.resumedAt.Add(FlushTime)) {
			r.pausedAt = r.heard
		}
		r.resumedAt = sent
	}
	r.heard = sent
	r.mu.Lock()
	defer r.mu.Unlock()
	if status.Delayed > r.status.Delayed {
		yield.CoresWanted(coresWantedFor)
	}
	yield.AddChildCPU(status.CPU - r.status.CPU)
	r.status = status
	r.batches++
}

func (r *Relay) reply(to io.Writer, ended <-chan struct{}) {
	w := batchWriter{to: to}
	for {
		var x *Exchange
		var header repliesHeader
		select {
		case x = <-r.finished:
		case <-r.closing:
			header.closing = true
		case header.pressure = <-r.pressures:
			header.throttles = true
		case <-ended:
			return
		}
		header.idleCheckEvery = time.Duration(r.idleCheckEvery.Load())
		w.begin()
		header.Code(&w.Coder)
		for ; x != nil; x = w.next(r.finished) {
			w.addReply(x)
		}
		if err := w.send(); err != nil {
			return // the next read fails too
		}
	}
}
