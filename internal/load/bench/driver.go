package bench

import (
	"bytes"
	"crypto/tls"
	"net/netip"
	"sync"
	"time"
)

const (
	// replyTimeout is a little above the 10 s within which a tracker must answer.
	replyTimeout  = 12 * time.Second
	replyBytesMax = 4096
	// tick is the longest that a due announce waits for its worker. It counts as latency.
	tick = time.Millisecond
)

// shot is one announce in flight.
type shot struct {
	peer      int
	node      int
	scheduled time.Time
	resent    bool
	keepAlive bool
	proxied   bool
	ticket    string // of the redirect that it follows
	trackerID string // of its acknowledgement
}

// driver carries one worker's announces.
type driver interface {
	// send starts an announce. It keeps no reference to request.
	send(s shot, from netip.Addr, request []byte)
	// collect waits up to a tick, and reports the announces that have ended.
	collect(report func(shot, answer))
	close()
}

type endedShot struct {
	shot   shot
	answer answer
}

// dialDriver gives each announce a goroutine and a net.Conn. It does TLS, and works on any system.
type dialDriver struct {
	pools []*pool // by node
	tls   *tls.Config

	mu    sync.Mutex
	ended []endedShot
}

func (d *dialDriver) send(s shot, from netip.Addr, request []byte) {
	request = bytes.Clone(request)
	go func() {
		result := d.exchange(&s, from, request)
		d.mu.Lock()
		defer d.mu.Unlock()
		d.ended = append(d.ended, endedShot{s, result})
	}()
}

var replyBuffers = sync.Pool{New: func() any { return new([replyBytesMax]byte) }}

func (d *dialDriver) exchange(s *shot, from netip.Addr, request []byte) answer {
	pool := d.pools[s.node]
	if !from.IsValid() {
		pool.inFlight <- struct{}{}
		defer func() { <-pool.inFlight }()
		if time.Since(s.scheduled) > replyTimeout {
			return lost
		}
	}
	conn, err := pool.connect(s.keepAlive, from, d.tls)
	if err != nil {
		return lost
	}
	buf, _ := replyBuffers.Get().(*[replyBytesMax]byte)
	defer replyBuffers.Put(buf)
	_ = conn.SetDeadline(time.Now().Add(replyTimeout)) // a closed connection fails the write too
	_, err = conn.Write(request)
	result := lost
	// Reading to the end lets the server close first, which keeps our ports free.
	for filled := 0; err == nil && filled < len(buf) && (result == lost || !s.keepAlive); {
		var n int
		n, err = conn.Read(buf[filled:])
		if filled += n; result == lost {
			result = s.classify(buf[:filled])
		}
	}
	if err == nil && result != lost {
		pool.keep(conn)
		return result
	}
	if _ = conn.Close(); s.keepAlive && result == lost {
		pool.closeIdle() // they would fail too, one announce after another
	}
	return result
}

func (d *dialDriver) collect(report func(shot, answer)) {
	time.Sleep(tick)
	d.mu.Lock()
	done := d.ended
	d.ended = nil
	d.mu.Unlock()
	for _, e := range done {
		report(e.shot, e.answer)
	}
}

// close leaves the kept connections to the next run.
func (d *dialDriver) close() {}
