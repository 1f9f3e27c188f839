package torrent

import (
	"encoding/binary"
	"net/netip"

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
	var sighted tagSet
	peerObservations := make(map[netip.Addr][]int, len(report.Peers))
	for i := range report.Peers {
		ip := report.Peers[i].Addr.Addr()
		peerObservations[ip] = append(peerObservations[ip], i)
		raw := ip.As16()
		sighted.add(tagOf(raw[:]))
	}

	presentSinceMs := report.FromMs - window.ListedMs(m.policy)
	var addrs [2]netip.AddrPort
	for i, tags := range m.tagged() {
		if !sighted.has(tags.v4) && !sighted.has(tags.v6) {
			continue
		}
		p := &m.peers[i]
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

// tag is the last two bytes of an address.
type tag uint16

func tagOf(address []byte) tag { return tag(binary.BigEndian.Uint16(address[len(address)-2:])) }

type tagSet [1 << 16 / 64]uint64

func (s *tagSet) add(t tag)      { s[t/64] |= 1 << (t % 64) }
func (s *tagSet) has(t tag) bool { return s[t/64]&(1<<(t%64)) != 0 }

// tags are those of one peer's addresses.
type tags struct{ v4, v6 tag }

func (e *endpoints) tags() tags { return tags{tagOf(e.v4[:4]), tagOf(e.v6[:16])} }

// tagged returns the tags of each record. They let a report pass over a large swarm
// without reading its records, which are 26 times their size.
func (sw *swarm) tagged() []tags {
	for i := len(sw.tags); i < len(sw.peers); i++ {
		e := sw.endpointsOf(&sw.peers[i])
		sw.tags = append(sw.tags, e.tags())
	}
	return sw.tags
}
