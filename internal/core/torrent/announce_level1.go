package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
)

// This file is how feature level 1 identifies and counts peers.

// announceV1 applies a, and returns the index of its peer's record.
func (s level3) announceV1(sw *swarms.Swarm, a *model.Announce) (int32, error) {
	self := sw.Find(a.Member, &a.PeerID)
	if self == swarms.NoPeer && !s.withinQuota(sw, a.Member) {
		return swarms.NoPeer, fsm.Refuse(fsm.Forbidden, "too many peer ids in the last few days")
	}
	s.countAnnounce(sw, a)
	for i := sw.NewestOf(a.Member); self == swarms.NoPeer && i != swarms.NoPeer; i = sw.At(i).Older {
		if p := sw.At(i); p.Role != swarms.RoleAlias && new(s.swarms.Counters.V1.Record(p)).Adopts(a) {
			self = s.registry.AddRecord(sw, aliasOf(a, i))
		}
	}
	if self == swarms.NoPeer {
		return s.admit(sw, a, sw.LatestOf(a.Member)), nil
	}
	self = s.resolve(sw, self)
	s.update(sw, self, a)
	return self, nil
}
