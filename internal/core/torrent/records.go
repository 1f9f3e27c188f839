package torrent

import (
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// find returns the record or alias of a peer id, or noPeer.
func (sw *swarm) find(member model.MemberID, id *model.PeerID) int32 {
	i := sw.newestOf(member)
	for i != noPeer && sw.peers[i].id != *id {
		i = sw.peers[i].older
	}
	return i
}

// latestOf returns the member's record that was heard last, or noPeer.
func (sw *swarm) latestOf(member model.MemberID) int32 {
	return sw.latestExcept(member, func(*peer) bool { return false })
}

func (sw *swarm) latestExcept(member model.MemberID, skip func(*peer) bool) int32 {
	latest := int32(noPeer)
	for i := sw.newestOf(member); i != noPeer; i = sw.peers[i].older {
		p := &sw.peers[i]
		later := latest == noPeer || p.heardAtMs > sw.peers[latest].heardAtMs
		if p.role != roleAlias && !skip(p) && later {
			latest = i
		}
	}
	return latest
}

// listensAt reports whether addr is one of p's endpoints.
func (sw *swarm) listensAt(p *peer, addr netip.AddrPort) bool {
	var buffer [2]netip.AddrPort
	return slices.Contains(sw.appendAddrs(buffer[:0], p), unmapped(addr))
}

func (sw *swarm) recordsOf(member model.MemberID) (records int) {
	for i := sw.newestOf(member); i != noPeer; i = sw.peers[i].older {
		records++
	}
	return records
}
