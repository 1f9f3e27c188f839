package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/frozen/count"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/identity"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
)

func (s level3) importPeers(peers Announces) {
	s.frame.Importing, s.earlier.listDebt = s.frame.Policy.Follows(model.MovingIn), 0
	defer func() { s.frame.Importing = false }()
	for i := range peers {
		a := &peers[i]
		sw := s.swarms.FindOrAdd(a.InfoHash)
		// Sites show a peer that has lapsed like one that has stopped. If its run were
		// taken for ended, a client that goes on with it could have all of it counted again.
		refused := a.CountOnly
		if a.Event == model.EventStopped && s.frame.Importing {
			a.Event, a.CountOnly = model.EventNone, true
			if sw.RecordsOf(a.Member) >= identity.UnlistedPerMemberMax && sw.Find(a.Member, &a.PeerID) == swarms.NoPeer {
				continue // the rest of its share is for its live peers
			}
		}
		if self := s.importPeer(sw, a); self != swarms.NoPeer {
			sw.Edit(self).Activity.Announces = 0
			if a.CountOnly && !refused {
				sw.Edit(self).Flags &^= swarms.FlagCutOff | swarms.FlagReplaced
			}
			if s.frame.Importing {
				sw.ImportedAtMs = s.frame.Clock.NowMs
			}
			if s.frame.Policy.Follows(model.MovingIn) {
				s.editCounter(sw.Edit(self), (*count.Record).MarkImported)
			}
		}
	}
}

// importedInactive reports whether p was no longer active when it was imported. Its client may have had later
// runs at the other tracker, so p is a base for its own run, and says nothing of any other.
func (s level3) importedInactive(p *swarms.Peer) bool {
	return p.OnlyImported() && !p.Listed() && p.Activity.UnlistedSec == 0 && p.Flags&(swarms.FlagCutOff|swarms.FlagReplaced) == 0 && s.frame.Policy.Follows(model.MovingIn)
}

// importPeer makes a the base of its peer, and returns the index of the record, or NoPeer. From feature
// level 3 it replaces the base of an earlier import, since the other tracker has paid the bytes between.
func (s level3) importPeer(sw *swarms.Swarm, a *model.Announce) int32 {
	movesIn := s.frame.Policy.Follows(model.MovingIn)
	if movesIn && s.registry.AnnouncedFrom(sw, a) {
		return swarms.NoPeer // the row is of an earlier life of that client
	}
	if self := sw.Find(a.Member, &a.PeerID); self != swarms.NoPeer {
		if !movesIn || !sw.At(self).OnlyImported() {
			return swarms.NoPeer
		}
		p := sw.Edit(self)
		s.learn(sw, a)
		sw.SetEndpoints(p, swarms.Endpoints{})
		s.swarms.Counters.Begin(p, a, s.frame.Clock.NowMs, &s.frame.Policy)
		p.HeardAtMs, p.StaleMs = s.frame.Clock.NowMs, 0
		s.join(sw, self, a, count.Summary{}, false)
		return self
	}
	if s.isRetired(sw, a) || !s.withinQuota(sw, a.Member) {
		return swarms.NoPeer
	}
	s.learn(sw, a)
	return s.admit(sw, a, swarms.NoPeer)
}
