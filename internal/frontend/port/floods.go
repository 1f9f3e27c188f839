package port

import (
	"hash/maphash"
	"net/netip"
	"sync/atomic"
	"time"
)

// floodMemory is how long an address stays behind the others after a request from it was Limited.
const floodMemory = 10 * time.Second

// floods remembers the addresses that were lately over a rate limit. A handshake comes before
// the passkey, so an address is all that tells a flood's connections from the rest.
// Addresses that collide share a fate, which is only to wait while others do.
type floods struct {
	seed   maphash.Seed
	origin time.Time
	until  [4096]atomic.Int64 // offsets from origin
}

func newFloods() *floods { return &floods{seed: maphash.MakeSeed(), origin: time.Now()} }

func (f *floods) cell(addr netip.Addr) *atomic.Int64 {
	return &f.until[maphash.Comparable(f.seed, addr.As16())%uint64(len(f.until))]
}

func (f *floods) has(addr netip.Addr, now time.Time) bool {
	return int64(now.Sub(f.origin)) < f.cell(addr).Load()
}

// Limited notes that a request was over its member's rate limit. For a while, its address
// then gets handshakes only when no other connection waits for one.
func (x *Exchange) Limited() {
	if x.floods == nil {
		x.limited = true
		return
	}
	x.floods.cell(x.remote).Store(int64(x.Arrived.Add(floodMemory).Sub(x.floods.origin)))
}
