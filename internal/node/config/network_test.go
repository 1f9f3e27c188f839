package config

import (
	"net/netip"
	"testing"
)

func TestANetworkMayBeABareAddress(t *testing.T) {
	for text, want := range map[string]string{
		"10.0.0.5": "10.0.0.5/32", "10.0.0.0/8": "10.0.0.0/8", "::1": "::1/128", "fe80::1%eth0": "fe80::1/128",
		"::ffff:10.0.0.5": "10.0.0.5/32", "::ffff:10.0.0.0/104": "10.0.0.0/8", "": "", "10.0.0.5:80": "", "10.0.0.5/33": "",
	} {
		var got Network
		if err := got.UnmarshalText([]byte(text)); (err != nil) != (want == "") || err == nil && netip.Prefix(got).String() != want {
			t.Errorf("%q gave %v, %v", text, netip.Prefix(got), err)
		}
	}
}
