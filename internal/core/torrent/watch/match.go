package watch

import (
	"maps"
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// matcher implements window.Swarm.
type matcher struct {
	*swarms.Swarm
	policy *model.Policy
}

func (m matcher) Geometry() (size, pieceLength int64) { return m.Size, m.PieceLength }

// several marks a peer observation that fits more than one member.
const several = ^model.MemberID(0)

// Match goes by address and port, since some clients make up a peer id for each
// connection. Without a port the address alone must be one member's.
func (m matcher) Match(report *model.WitnessReport) []model.MemberID {
	members := make([]model.MemberID, len(report.Peers))
	if len(members) == 0 {
		return nil
	}
	// fits has the member behind each endpoint that the report names, so the work is linear in entries and records.
	fits := make(map[netip.AddrPort]model.MemberID, len(report.Peers))
	for i := range report.Peers {
		fits[report.Peers[i].Addr] = 0
	}
	note := func(sighted netip.AddrPort, member model.MemberID) {
		if known, named := fits[sighted]; named && known == 0 {
			fits[sighted] = member
		} else if named && known != member {
			fits[sighted] = several
		}
	}
	presentSinceMs := report.FromMs - window.ListedMs(m.policy)
	var addrs [2]netip.AddrPort
	for p := range m.RecordsNear(slices.SortedFunc(maps.Keys(fits), netip.AddrPort.Compare)) {
		if !p.Listed() && p.HeardAtMs < presentSinceMs {
			continue
		}
		for _, addr := range m.AppendAddrs(addrs[:0], p) {
			note(addr, p.Member)
			note(netip.AddrPortFrom(addr.Addr(), 0), p.Member)
		}
	}
	for i := range members {
		if member := fits[report.Peers[i].Addr]; member != several {
			members[i] = member
		}
	}
	return members
}
