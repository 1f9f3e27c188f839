package link

import "sync/atomic"

const (
	// quietPulses is how long a link that has lagged must keep up before it is trusted again.
	quietPulses = 4
	// congestionBytes is how much may wait for a lagging link before it counts as congested.
	congestionBytes = 32 << 10
)

// tcpState is the kernel's account of a connection. Only Linux gives one, so
// elsewhere no link is ever congested.
type tcpState struct {
	ackedBytes  uint64
	unsentBytes int
	// segments counts those that carried data, and resent those of them that were repeats.
	segments, resent uint64
}

// lag notices that the network is not carrying what is written to a link.
//
// Under heavy loss TCP carries a few dozen kilobytes a second. A link that went on
// taking announces would then be many seconds behind, and its heartbeats and votes
// with it. The length of the queue cannot tell this, since a healthy link takes a
// megabyte in a burst. So a link lags once its bytes have gone unacknowledged for two
// pulses, and only then is it held to congestionBytes.
type lag struct {
	// written is the socket's count of bytes at the last pulse, and at the one before.
	written [2]uint64
	// pulsesLeft is above zero while the link lags.
	pulsesLeft atomic.Int32
}

// observe is called once a pulse.
func (l *lag) observe(writtenBytes, ackedBytes uint64) {
	switch {
	case ackedBytes == 0: // The handshake was acknowledged, so this kernel does not count.
	case ackedBytes < l.written[1], l.lagging() && ackedBytes < l.written[0]:
		l.pulsesLeft.Store(quietPulses)
	case l.lagging():
		l.pulsesLeft.Add(-1)
	}
	l.written = [2]uint64{writtenBytes, l.written[0]}
}

func (l *lag) lagging() bool { return l.pulsesLeft.Load() > 0 }

// Congested reports whether the link to a node lags, and has as much waiting as it should
// have, counting the bytes that the caller is about to send. Send still takes messages,
// so the caller can hold back those that matter least.
func (m *Mesh) Congested(node uint64, comingBytes int) bool {
	p := m.pipe(node)
	if p == nil || !p.lag.lagging() {
		return false
	}
	unsentBytes := readTCP(p.socket.Conn).unsentBytes
	p.mu.Lock()
	defer p.mu.Unlock()
	return unsentBytes+len(p.queued)+comingBytes > congestionBytes
}
