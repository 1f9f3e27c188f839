package swarms

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
)

func TestTheAddressIndexFindsEveryRecordThatAWalkFinds(t *testing.T) {
	random := rand.New(rand.NewPCG(4, 9))
	anyEndpoint := func() netip.AddrPort {
		ip := netip.AddrFrom4([4]byte{10, 0, byte(random.IntN(8)), byte(random.IntN(256))})
		if random.IntN(3) == 0 {
			ip = netip.AddrFrom16([16]byte{0: 0x20, 5: byte(random.IntN(100)), 15: 1})
		}
		return netip.AddrPortFrom(ip, uint16(random.IntN(3)))
	}
	sw := &Swarm{peers: make([]Peer, addressesIndexedFrom-10)}
	var matches, yields int
	const steps = 10_000
	for step := range steps {
		i := int32(random.IntN(len(sw.peers)))
		switch random.IntN(10) {
		case 0:
			sw.peers, i = append(sw.peers, Peer{}), int32(len(sw.peers))
		case 1:
			sw.SetEndpoints(&sw.peers[random.IntN(len(sw.peers))], Endpoints{})
		}
		sw.Hear(i, anyEndpoint(), random.Int64N(100), 90)

		wanted := anyEndpoint()
		near := slices.Collect(sw.RecordsNear([]netip.AddrPort{wanted}))
		yields += len(near)
		var addrs [2]netip.AddrPort
		for j := range sw.peers {
			for _, addr := range sw.AppendAddrs(addrs[:0], &sw.peers[j]) {
				if addr.Addr() != wanted.Addr() || wanted.Port() != 0 && addr.Port() != wanted.Port() {
					continue
				}
				matches++
				if !slices.Contains(near, &sw.peers[j]) {
					t.Fatalf("step %d: a lookup of %v missed record %d, at %v", step, wanted, j, addr)
				}
			}
		}
	}
	if matches < steps/4 || yields > 10*steps {
		t.Errorf("%d lookups yielded %d records, of which %d matched", steps, yields, matches)
	}
}

func TestManyEndpointsAtOneAddressVisitEachRecordOnce(t *testing.T) {
	shared, sw := netip.MustParseAddr("192.0.2.1"), &Swarm{peers: make([]Peer, 2*addressesIndexedFrom)}
	var sighted []netip.AddrPort
	for i := range sw.peers {
		sw.Hear(int32(i), netip.AddrPortFrom(shared, uint16(1+i%2)), 1, 90)
		sighted = append(sighted, netip.AddrPortFrom(shared, uint16(i)))
	}
	if visited := slices.Collect(sw.RecordsNear(sighted)); len(visited) != len(sw.peers) {
		t.Errorf("%d visits to %d records", len(visited), len(sw.peers))
	}
}
