package identity

import (
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/account"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
)

// AnnouncedFrom reports whether a listed peer of a's member has announced here from a's endpoint.
func (s *Registry) AnnouncedFrom(sw *swarms.Swarm, a *model.Announce) bool {
	for p := range sw.ListedPeers(a.Member) {
		if !p.OnlyImported() && (!s.precedesLoad(p) || p.ID.IsTransmission()) && a.Addr.Port() != 0 && sw.ListensAt(p, a.Addr) {
			return true
		}
	}
	return false
}

// EndRenames is for a member that has been at another tracker, which may have paid the rise to its next peer id.
func (s *Registry) EndRenames(sw *swarms.Swarm, member model.MemberID) {
	var k account.Account
	for i := sw.NewestOf(member); i != swarms.NoPeer; i = sw.At(i).Older {
		if p := sw.At(i); p.Role != swarms.RoleAlias && !p.OnlyImported() {
			if s.swarms.LoadAccount(p, &k); k.Counter.HandOnNothing() {
				s.swarms.SaveAccount(sw.Edit(i), &k)
			}
		}
	}
}

// RecordToImport returns no record for a row of a peer that has announced here, or that is past its member's quota.
func (s *Registry) RecordToImport(sw *swarms.Swarm, a *model.Announce, inactive bool) Sender {
	who := Sender{Swarm: sw, Self: swarms.NoPeer}
	if s.AnnouncedFrom(sw, a) {
		return who // the row is of an earlier life of that client
	}
	found, records := s.Search(sw, a), sw.RecordsOf(a.Member)
	switch {
	case found.Self != swarms.NoPeer:
		if sw.At(found.Self).OnlyImported() {
			who.Self, who.Earlier.Exists = found.Self, true
		}
	case found.Cold && !found.Retired.OnlyImported, found.parked, mayHaveForgotten(sw, a):
	case inactive && records >= UnlistedPerMemberMax: // the rest of its share is for its live peers
	case records == 0 || records < s.recordsMax() && s.quotaOf(a.Member) == Ample:
		who.Self, _ = s.Place(sw, a, false) // it has room, so it refuses nothing
	}
	return who
}

// WouldLowerBase reports whether a's peer was imported with higher counters, which the other tracker has paid.
func (s *Registry) WouldLowerBase(a *model.Announce) bool {
	if !s.Owns(a.InfoHash) {
		return false
	}
	var k account.Account
	sw := s.swarms.FindOrAdd(a.InfoHash)
	switch found := s.Search(sw, a); {
	case found.Self != swarms.NoPeer:
		s.swarms.LoadAccount(sw.At(found.Self), &k)
	case !found.Cold || !found.Retired.Account || k.Decode(found.Retired.Counted) != nil:
		return false
	}
	return k.Heritage.Present && (a.Uploaded < k.Heritage.Paid.Up || a.Downloaded < k.Heritage.Paid.Down)
}
