package peerlist

import (
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
)

// ChargeListAtLevel4 is ChargeList up to feature level 4, where a record counts no redirects.
func (s *Lister) ChargeListAtLevel4(sw *swarms.Swarm, a *model.Announce) uint16 {
	return charged(s.listDebtOf(sw, a.Member, 0), a)
}
