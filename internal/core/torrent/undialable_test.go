package torrent_test

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestAnAddressThatNobodyCanDialReplacesNoOther(t *testing.T) {
	for madeUp, own := range map[string]string{
		"251.17.203.64": "198.51.100.7", "240.0.0.1": "10.0.0.7", "224.0.0.1": "198.51.100.7", "255.255.255.255": "198.51.100.7",
		"0.1.2.3": "198.51.100.7", "192.0.0.4": "198.51.100.7", "64:ff9b::c633:6407": "2001:db8::7", "ff02::1": "2001:db8::7", "100::1": "fd00::7",
	} {
		for _, order := range [][]string{{own, madeUp}, {madeUp, own}, {madeUp, own, madeUp}} {
			r, a := newRig(t, usualIntervalMs), seeder(1, 1)
			for _, from := range order {
				a.Addr = netip.AddrPortFrom(netip.MustParseAddr(from), 6881)
				r.echo(a)
				r.pass(100)
				a.Event = model.EventNone
			}
			got, _ := r.shownTo(netip.MustParseAddrPort("10.0.0.9:6881"))
			if want := netip.AddrPortFrom(netip.MustParseAddr(own), 6881); !slices.Equal(got, []netip.AddrPort{want}) {
				t.Errorf("after announces from %v it is listed at %v", order, got)
			}
		}
	}
}
