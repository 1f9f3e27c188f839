package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/frozen/count"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func (s level3) importPeers(peers Announces) {
	s.importing, s.earlier.listDebt = s.policy.Follows(model.MovingIn), 0
	defer func() { s.importing = false }()
	for i := range peers {
		a := &peers[i]
		sw := s.swarmOf(a.InfoHash)
		// Sites show a peer that has lapsed like one that has stopped. If its run were
		// taken for ended, a client that goes on with it could have all of it counted again.
		refused := a.CountOnly
		if a.Event == model.EventStopped && s.importing {
			a.Event, a.CountOnly = model.EventNone, true
			if sw.recordsOf(a.Member) >= UnlistedPerMemberMax && sw.find(a.Member, &a.PeerID) == noPeer {
				continue // the rest of its share is for its live peers
			}
		}
		if self := s.importPeer(sw, a); self != noPeer {
			sw.edit(self).activity.announces = 0
			if a.CountOnly && !refused {
				sw.edit(self).flags &^= flagCutOff | flagReplaced
			}
			if s.importing {
				sw.importedAtMs = s.clock.NowMs
			}
			if s.policy.Follows(model.MovingIn) {
				s.editCounter(sw.edit(self), (*count.Record).MarkImported)
			}
		}
	}
}

// importedInactive reports whether p was no longer active when it was imported. Its client may have had later
// runs at the other tracker, so p is a base for its own run, and says nothing of any other.
func (s level3) importedInactive(p *peer) bool {
	return p.onlyImported() && !p.listed() && p.activity.unlistedSec == 0 && p.flags&(flagCutOff|flagReplaced) == 0 && s.policy.Follows(model.MovingIn)
}

// importPeer makes a the base of its peer, and returns the index of the record, or noPeer. From feature
// level 3 it replaces the base of an earlier import, since the other tracker has paid the bytes between.
func (s level3) importPeer(sw *swarm, a *model.Announce) int32 {
	movesIn := s.policy.Follows(model.MovingIn)
	if movesIn && s.announcedFrom(sw, a) {
		return noPeer // the row is of an earlier life of that client
	}
	if self := sw.find(a.Member, &a.PeerID); self != noPeer {
		if !movesIn || !sw.peers[self].onlyImported() {
			return noPeer
		}
		p := sw.edit(self)
		s.learn(sw, a)
		sw.setEndpoints(p, endpoints{})
		s.counters.begin(p, a, s.clock.NowMs, &s.policy)
		p.heardAtMs, p.staleMs = s.clock.NowMs, 0
		s.join(sw, self, a, count.Summary{}, false)
		return self
	}
	if s.isRetired(sw, a) || !s.withinQuota(sw, a.Member) {
		return noPeer
	}
	s.learn(sw, a)
	return s.admit(sw, a, noPeer)
}
