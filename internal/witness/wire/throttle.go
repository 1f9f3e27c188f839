package wire

import (
	"maps"
	"net"
	"net/netip"
	"sync"
	"time"
)

const (
	// utpMemory is how long the library keeps a connection and its buffers, even after it has ended.
	utpMemory = 2 * time.Minute
	// In that time, one host may open utpOpeningsMax connections, and send utpUnreadBytesMax that nobody reads.
	// Both are far above a seedbox's use, whose buffers hold at most a pipeline each.
	utpOpeningsMax    = 1024
	utpUnreadBytesMax = 16 << 20
	utpSyn            = 4
)

// Throttle bounds the memory that each remote host can tie up in uTP connections, over all of a machine's ports.
// Past its limits that host's datagrams are dropped. The zero value is ready.
type Throttle struct {
	mu      sync.Mutex
	hosts   map[netip.Addr]*utpUse
	sweptAt time.Time
}

// utpUse is one host's use since a time.
type utpUse struct {
	since                 time.Time
	openings, unreadBytes int
}

// HostOf is the same for all the addresses from which one host may call. An IPv6 host changes its address within a /64.
func HostOf(addr netip.Addr) netip.Addr {
	if addr.Is6() {
		return netip.PrefixFrom(addr, 64).Masked().Addr()
	}
	return addr
}

// use is called with mu held.
func (t *Throttle) use(addr netip.Addr, now time.Time) *utpUse {
	if now.Sub(t.sweptAt) > utpMemory/8 {
		maps.DeleteFunc(t.hosts, func(_ netip.Addr, use *utpUse) bool { return now.Sub(use.since) > utpMemory })
		t.sweptAt = now
	}
	if t.hosts == nil {
		t.hosts = map[netip.Addr]*utpUse{}
	}
	host := HostOf(addr)
	if t.hosts[host] == nil {
		t.hosts[host] = &utpUse{since: now}
	}
	return t.hosts[host]
}

// admit reports whether a datagram may go to the library.
func (t *Throttle) admit(from netip.Addr, packet []byte, now time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	use := t.use(from, now)
	if len(packet) > 0 && packet[0]>>4 == utpSyn {
		if use.openings == utpOpeningsMax {
			return false
		}
		use.openings++
	}
	payloadBytes := max(0, len(packet)-utpHeaderBytes)
	if use.unreadBytes+payloadBytes > utpUnreadBytesMax {
		return false
	}
	use.unreadBytes += payloadBytes
	return true
}

// throttledConn tells the throttle what is read. Each byte makes up for two, since a lossy line sends some twice.
type throttledConn struct {
	net.Conn
	from     netip.Addr
	throttle *Throttle
}

func (c throttledConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.throttle.mu.Lock()
	defer c.throttle.mu.Unlock()
	use := c.throttle.use(c.from, time.Now())
	use.unreadBytes = max(0, use.unreadBytes-2*n)
	return n, err
}
