package reply

import (
	"net/netip"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestAnAddressThatNobodyCanDialIsInNoList(t *testing.T) {
	for address, listed := range map[string]bool{
		"251.17.203.64": false, "224.0.0.1": false, "0.0.0.0": false, "192.0.0.2": false, "64:ff9b::1": false, "ff02::1": false, "::": false,
		"223.255.255.1": true, "1.0.0.1": true, "192.0.2.1": true, "198.18.0.1": true, "10.0.0.1": true, "127.0.0.1": true,
		"2001:db8::1": true, "2a01::1": true, "fd00::1": true, "fe80::1": true, "::1": true, "200::1": true,
	} {
		r, peer := model.AnnounceReply{PeerIDs: make([]byte, peerIDBytes)}, append(netip.MustParseAddr(address).AsSlice(), 0x1a, 0xe1)
		if len(peer) == peer4Bytes {
			r.Peers4 = peer
		} else {
			r.Peers6 = peer
		}
		if DropWithheld(&r); (len(r.Peers4)+len(r.Peers6) > 0) != listed || (len(r.PeerIDs) > 0) != listed {
			t.Errorf("%s leaves %+v", address, r)
		}
	}
}
