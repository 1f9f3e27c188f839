package throttle

import "time"

// Dropping SYNs is given up after a standstill of giveUpAfter. If the clients' round trip is itself beyond usualMax,
// that may be a full buffer on a link that has narrowed for a while, so it takes giveUpOnBufferAfter.
const giveUpAfter, giveUpOnBufferAfter = 4 * time.Second, 10 * time.Second

// standstill is the backstop for round trips beyond usualMax, which no check puts up with. A queue of that length
// grows or drains. If the clients' round trip does neither, the other nodes are gone or the route is that long.
type standstill struct {
	// The clients' round trip has been within stalledAt of around for length.
	around, length time.Duration
}

// note counts no time without a handshake, since a queue that grows fast lets none finish.
func (s *standstill) note(r Reading) {
	switch {
	case r.ClientTrip == 0:
	case max(r.ClientTrip, r.NodeTrip) <= usualMax || (r.ClientTrip-s.around).Abs() >= stalledAt:
		*s = standstill{around: r.ClientTrip}
	default:
		s.length += r.Elapsed
	}
}

// futile reports whether dropping SYNs has had its time to help.
func (s *standstill) futile() bool {
	if s.around > usualMax {
		return s.length >= giveUpOnBufferAfter
	}
	return s.length >= giveUpAfter
}
