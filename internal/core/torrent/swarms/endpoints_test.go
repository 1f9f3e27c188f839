package swarms

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
)

// The slow twin keeps, for each family, an endpoint and the time at which it was heard.
func TestAPeerStaysAtItsWidestAddressUntilThatFallsSilent(t *testing.T) {
	const listedMs = 100
	var addrs []netip.AddrPort
	for _, text := range []string{"127.0.0.1:1", "172.17.0.1:1", "10.0.0.2:2", "198.51.100.1:1", "198.51.100.2:2", "[fd00::1]:1", "[2001:db8::1]:1", "[2001:db8::2]:2"} {
		addrs = append(addrs, netip.MustParseAddrPort(text))
	}
	random, kept := rand.New(rand.NewPCG(1, 2)), 0
	for range 500 {
		sw := &Swarm{peers: make([]Peer, 1)}
		var want [2]netip.AddrPort
		var heardAtMs [2]int64
		for nowMs := int64(0); nowMs < 1000; {
			addr, sinceMs, family := addrs[random.IntN(len(addrs))], random.Int64N(60), 0
			if nowMs += sinceMs; addr.Addr().Is6() {
				family = 1
			}
			for i := range want {
				if nowMs-heardAtMs[i] > listedMs {
					want[i] = netip.AddrPort{}
				}
			}
			if !want[family].IsValid() || ScopeOf(addr.Addr()) >= ScopeOf(want[family].Addr()) {
				want[family], heardAtMs[family] = addr, nowMs
			} else {
				kept++
			}
			sw.Locate(0, addr, sinceMs, listedMs, ScopeOf)
			valid := slices.DeleteFunc(slices.Clone(want[:]), func(addr netip.AddrPort) bool { return !addr.IsValid() })
			if got := sw.AppendAddrs(nil, &sw.peers[0]); !slices.Equal(got, valid) {
				t.Fatalf("after %v it is at %v, want %v", addr, got, valid)
			}
		}
	}
	if kept == 0 {
		t.Error("no narrower address came")
	}
}
