package port

import (
	"io"
	"sync"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/yield"
)

const (
	// forwardEvery spaces the batches out, since each wakes threads in both processes.
	forwardEvery = 2 * time.Millisecond
	// heartbeatEvery is the longest between two batches, which may be empty.
	heartbeatEvery = 100 * time.Millisecond
)

// Forwarder is the end of a relay that has the port.
type Forwarder struct {
	server *Server
	// requests has space for every connection, so the port never waits.
	requests chan *Exchange

	mu         sync.Mutex
	unanswered map[uint64]*Exchange
}

// NewForwarder opens a port, whose requests wait for Run.
func NewForwarder(config Config) (f *Forwarder, err error) {
	f = &Forwarder{requests: make(chan *Exchange, config.openMax()), unanswered: map[uint64]*Exchange{}}
	f.server, err = Listen(config, func(x *Exchange) { f.requests <- x })
	return f, err
}

// Run relays requests to a Relay at the far end of conn. It returns nil once that has asked it to
// close the port and every request is answered. After an error the process should end.
func (f *Forwarder) Run(conn io.ReadWriter) error {
	ended := make(chan error, 3)
	go func() { ended <- f.forward(conn) }()
	go func() {
		var reply relayedReply
		ended <- readBatches(conn, func(c *codec.Coder) {
			var header repliesHeader
			header.Code(c)
			f.server.CheckIdleEvery(header.idleCheckEvery)
			if header.throttles {
				f.server.Throttle(header.pressure)
			}
			if header.closing {
				go func() {
					f.server.Close()
					ended <- nil
				}()
			}
			for more(c) {
				reply.Code(c)
				if x := f.fill(&reply); x != nil {
					x.Finish(reply.status)
				} else {
					c.Fail("a reply to no request")
				}
			}
		})
	}()
	return <-ended
}

func (f *Forwarder) forward(to io.Writer) error {
	timer, err := yield.NewTimer()
	if err != nil {
		return err
	}
	defer timer.Close()
	w, heartbeat := batchWriter{to: to}, time.NewTimer(0)
	var lastID uint64
	var sentAt time.Time
	for {
		var x *Exchange
		select {
		case x = <-f.requests:
			if wait := forwardEvery - time.Since(sentAt); wait > 0 && !w.full() {
				timer.Sleep(wait)
			}
		case <-heartbeat.C:
		}
		w.begin()
		header, now := requestsHeader{systemClock(), f.server.Status()}, time.Now()
		header.CPU = yield.ProcessCPU()
		header.Code(&w.Coder)
		f.mu.Lock()
		for ; x != nil; x = w.next(f.requests) {
			lastID++
			f.unanswered[lastID] = x
			x.codeRequest(&w.Coder, &lastID, new(now.Sub(x.Arrived)))
			codec.Addr(&w.Coder, &x.Via.Addr)
		}
		f.mu.Unlock()
		if err := w.send(); err != nil {
			return err
		}
		sentAt = now
		heartbeat.Reset(heartbeatEvery)
	}
}

// next returns another exchange for the batch, or nil. Nobody else may receive from waiting.
func (w *batchWriter) next(waiting <-chan *Exchange) *Exchange {
	if w.full() || len(waiting) == 0 {
		return nil
	}
	return <-waiting
}

// fill returns the exchange that a reply answers, ready to be finished, or nil.
func (f *Forwarder) fill(reply *relayedReply) *Exchange {
	f.mu.Lock()
	x := f.unanswered[reply.id]
	delete(f.unanswered, reply.id)
	f.mu.Unlock()
	if x == nil {
		return nil
	}
	reply.copyTo(x)
	return x
}
