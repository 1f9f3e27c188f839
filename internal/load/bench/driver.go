package bench

import (
	"bytes"
	"crypto/tls"
	"net"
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
	nodes []netip.AddrPort
	tls   *tls.Config
	idle  []chan net.Conn // by node
	// inFlight has a token for each announce to a node from the default address. All workers share it.
	inFlight []chan struct{}

	mu    sync.Mutex
	ended []endedShot
}

// idlePerNodeMax bounds one worker's kept-alive connections to one node. With
// fewer than are in flight after a stall, those it closed would use up the local ports.
const idlePerNodeMax = inFlightPerNodeMax

// inFlightPerNodeMax is under half of Linux's local ports. Beyond that half each connect searches them
// all, and a generator never catches up. An announce that waits for its turn is late on its own clock.
const inFlightPerNodeMax = 13_500

func newDialDriver(nodes []netip.AddrPort, inFlight []chan struct{}, config *tls.Config) *dialDriver {
	d := &dialDriver{nodes: nodes, inFlight: inFlight, tls: config}
	for range nodes {
		d.idle = append(d.idle, make(chan net.Conn, idlePerNodeMax))
	}
	return d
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
	if !from.IsValid() {
		d.inFlight[s.node] <- struct{}{}
		defer func() { <-d.inFlight[s.node] }()
	}
	conn, err := d.connect(*s, from)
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
		select {
		case d.idle[s.node] <- conn:
			return result
		default:
		}
	}
	_ = conn.Close()
	return result
}

func (d *dialDriver) connect(s shot, from netip.Addr) (net.Conn, error) {
	if s.keepAlive {
		select {
		case conn := <-d.idle[s.node]:
			return conn, nil
		default:
		}
	}
	dialer := net.Dialer{Timeout: replyTimeout, KeepAlive: -1}
	if from.IsValid() {
		dialer.LocalAddr = &net.TCPAddr{IP: from.AsSlice()}
	}
	conn, err := dialer.Dial("tcp", d.nodes[s.node].String())
	if err == nil && d.tls != nil {
		conn = tls.Client(conn, d.tls)
	}
	return conn, err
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

func (d *dialDriver) close() {
	for _, idle := range d.idle {
		for range len(idle) {
			_ = (<-idle).Close()
		}
	}
}
