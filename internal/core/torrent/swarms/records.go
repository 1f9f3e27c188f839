package swarms

import (
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Find returns the record or alias of a peer id, or NoPeer.
func (sw *Swarm) Find(member model.MemberID, id *model.PeerID) int32 {
	i := sw.NewestOf(member)
	for i != NoPeer && sw.At(i).ID != *id {
		i = sw.At(i).Older
	}
	return i
}

// LatestOf returns the member's record that was heard last, or NoPeer.
func (sw *Swarm) LatestOf(member model.MemberID) int32 {
	return sw.LatestExcept(member, func(*Peer) bool { return false })
}

// LatestExcept is LatestOf without some records.
func (sw *Swarm) LatestExcept(member model.MemberID, skip func(*Peer) bool) int32 {
	latest := int32(NoPeer)
	for i := sw.NewestOf(member); i != NoPeer; i = sw.At(i).Older {
		p := sw.At(i)
		later := latest == NoPeer || p.HeardAtMs > sw.At(latest).HeardAtMs
		if p.Role != RoleAlias && !skip(p) && later {
			latest = i
		}
	}
	return latest
}

// ListensAt reports whether addr is one of p's endpoints.
func (sw *Swarm) ListensAt(p *Peer, addr netip.AddrPort) bool {
	var buffer [2]netip.AddrPort
	return slices.Contains(sw.AppendAddrs(buffer[:0], p), Unmapped(addr))
}

// RecordsOf counts a member's records.
func (sw *Swarm) RecordsOf(member model.MemberID) (records int) {
	for i := sw.NewestOf(member); i != NoPeer; i = sw.At(i).Older {
		records++
	}
	return records
}

// Any reports whether some record passes a test.
func (sw *Swarm) Any(test func(*Peer) bool) bool {
	for i := range sw.End() {
		if test(sw.At(i)) {
			return true
		}
	}
	return false
}

// WasPaidBy reports whether any of a member's records has paid. A client that restarts gets a new one.
func (sw *Swarm) WasPaidBy(member model.MemberID) bool {
	for i := sw.NewestOf(member); i != NoPeer; i = sw.At(i).Older {
		if sw.At(i).Flags&FlagShownSeeders != 0 {
			return true
		}
	}
	return false
}

// HeardSince reports whether any of a member's records has been heard since a time.
func (sw *Swarm) HeardSince(member model.MemberID, atMs int64) bool {
	latest := sw.LatestOf(member)
	return latest != NoPeer && sw.At(latest).HeardAtMs >= atMs
}

// LeecherOf returns the member's newest listed leecher, or NoPeer.
func (sw *Swarm) LeecherOf(member model.MemberID) int32 {
	i := sw.NewestOf(member)
	for i != NoPeer && sw.roleAt(i) != RoleLeecher {
		i = sw.At(i).Older
	}
	return i
}

// LatestPeer returns the member's listed peer that was heard last, or nil.
func (sw *Swarm) LatestPeer(member model.MemberID) (latest *Peer) {
	for p := range sw.ListedPeers(member) {
		if latest == nil || p.HeardAtMs > latest.HeardAtMs {
			latest = p
		}
	}
	return latest
}
