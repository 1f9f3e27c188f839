package torrent

import (
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// matcher implements window.Swarm.
type matcher struct {
	*swarm
	policy *model.Policy
}

func (m matcher) Geometry() (size, pieceLength int64) { return m.size, m.pieceLength }

// several marks a peer observation that fits more than one member.
const several = ^model.MemberID(0)

// Match goes by address and port, since some clients make up a peer id for each
// connection. Without a port the address alone must be one member's.
func (m matcher) Match(report *model.WitnessReport) []model.MemberID {
	members := make([]model.MemberID, len(report.Peers))
	if len(members) == 0 {
		return nil
	}
	sighted := make([]netip.AddrPort, len(report.Peers))
	peerObservations := make(map[netip.Addr][]int, len(report.Peers))
	for i := range report.Peers {
		ip := report.Peers[i].Addr.Addr()
		peerObservations[ip] = append(peerObservations[ip], i)
		sighted[i] = report.Peers[i].Addr
	}
	slices.SortFunc(sighted, netip.AddrPort.Compare)

	presentSinceMs := report.FromMs - window.ListedMs(m.policy)
	var addrs [2]netip.AddrPort
	for p := range m.recordsNear(slices.Compact(sighted)) {
		if !p.listed() && p.heardAtMs < presentSinceMs {
			continue
		}
		for _, addr := range m.appendAddrs(addrs[:0], p) {
			for _, j := range peerObservations[addr.Addr()] {
				switch port := report.Peers[j].Addr.Port(); {
				case port != 0 && port != addr.Port():
				case members[j] == 0:
					members[j] = p.member
				case members[j] != p.member:
					members[j] = several
				}
			}
		}
	}
	for i, member := range members {
		if member == several {
			members[i] = 0
		}
	}
	return members
}
