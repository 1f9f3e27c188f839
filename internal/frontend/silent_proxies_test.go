package frontend

import (
	"net/netip"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/frontend/port"
)

func TestAProxyIsJudgedByItsLatestMembers(t *testing.T) {
	var p silentProxies
	now, sound, broken := time.Unix(1, 0), port.Proxy{Addr: netip.MustParseAddr("10.0.0.1")}, port.Proxy{Addr: netip.MustParseAddr("10.0.0.2")}
	expect := func(why string, proxy port.Proxy, member model.MemberID, want bool) {
		t.Helper()
		if got := p.distrusts(proxy, passage{member, false, now}); got != want {
			t.Fatalf("%s: distrusted is %t", why, got)
		}
	}
	p.distrusts(sound, passage{1, true, now})
	expect("one member's word against another's", sound, 4, true)
	for range 100 {
		p.distrusts(sound, passage{1, true, now})
		p.distrusts(sound, passage{0, true, now})
		expect("one member and strangers have the header stripped", sound, 2, false)
	}
	for member := range model.MemberID(1000) {
		p.distrusts(broken, passage{10 + member, true, now})
	}
	for range 100 {
		expect("one member writes the header itself", broken, 3, true)
		expect("so does a passkey that this node has yet to learn", broken, 0, true)
	}
	expect("another proxy", sound, 2, false)
	expect("the same address at a front-end node", port.Proxy{Addr: broken.Addr, FrontEnd: "edge"}, 2, false)
	for member := range model.MemberID(sampleMembers) {
		expect("the proxy was mended", broken, 3+member, member < sampleMembers/2)
	}
	now = now.Add(sampleLifetime + time.Second)
	if expect("much later", broken, 3, false); p.any.Load() {
		t.Errorf("these are still kept: %v", p.samples)
	}
}

func TestOtherNodesReportsOfAProxyWeighAsOneMember(t *testing.T) {
	var p silentProxies
	now, proxy := time.Unix(1, 0), port.Proxy{Addr: netip.MustParseAddr("10.0.0.1")}
	expect := func(why string, member model.MemberID, want bool) {
		t.Helper()
		if got := p.distrusts(proxy, passage{member, false, now}); got != want {
			t.Fatalf("%s: distrusted is %t", why, got)
		}
	}
	p.hear(proxy, passage{1, true, now})
	expect("the member that was nameless there", 1, false)
	p.hear(proxy, passage{2, true, now})
	for range 10 {
		p.hear(proxy, passage{1, true, now})
		expect("a member cannot displace another's report", 1, true)
	}
	for member := range model.MemberID(100) {
		p.hear(proxy, passage{10 + member, true, now})
		expect("this node's settings are right, and another's are not", 1+2*(member%2+1), false)
	}
}
