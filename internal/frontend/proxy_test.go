package frontend

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestAnAddressThatTooManyMembersShareIsTakenForAProxy(t *testing.T) {
	own := func(member int) string { return fmt.Sprintf("203.0.%d.%d", member/250, member%250) }
	sharing := func(every int, shared string) func(int) string {
		return func(member int) string {
			if member%every == 0 {
				return shared
			}
			return own(member)
		}
	}
	for name, site := range map[string]struct {
		members int
		address func(member int) string
		crowded bool
	}{
		"a published port":              {300, sharing(1, "172.17.0.1"), true},
		"a small site's nginx":          {10, sharing(1, "127.0.0.1"), true},
		"a published port's IPv6":       {300, sharing(4, "172.17.0.1"), true},
		"a public balancer":             {300, sharing(1, "198.51.100.1"), true},
		"three private balancers":       {300, func(member int) string { return fmt.Sprint("10.0.0.", member%3) }, true},
		"members at home":               {300, own, false},
		"half of them on one seedbox":   {300, sharing(2, "198.51.100.1"), false},
		"a VPN with an address each":    {200, func(member int) string { return fmt.Sprint("10.8.0.", member) }, false},
		"three friends on one computer": {3, sharing(1, "127.0.0.1"), false},
	} {
		var c census
		crowded, now := false, time.Unix(1, 0)
		for i := range 3000 {
			member := 1 + i%site.members
			now = now.Add(10 * time.Millisecond)
			crowded = c.crowds(model.MemberID(member), netip.MustParseAddr(site.address(member)), now) || crowded
		}
		if crowded != site.crowded {
			t.Errorf("%s: crowded is %v", name, crowded)
		}
		for member := range 3000 {
			now = now.Add(10 * time.Millisecond)
			c.crowds(model.MemberID(member), netip.MustParseAddr(own(member)), now)
		}
		if c.crowds(1, netip.MustParseAddr(site.address(0)), now) {
			t.Errorf("%s: the address stays crowded once the proxy is mended", name)
		}
	}
}
