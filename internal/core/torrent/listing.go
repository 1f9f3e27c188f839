package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

func roleOf(a *model.Announce) role {
	switch {
	case a.Event == model.EventStopped:
		return roleGone
	case a.Left == 0 || a.Event == model.EventPaused:
		return roleSeeder
	}
	return roleLeecher
}

// list gives a peer the role that it announces. A member at its limit of listed peers loses the one
// heard longest ago, which is most likely a client that crashed. So nobody is
// locked out by its own ghosts, and every announce still counts.
func (s *Shard) list(sw *swarm, self int32, a *model.Announce) {
	to := roleOf(a)
	if p := &sw.peers[self]; !p.listed() && to != roleGone && s.policy.PeersPerMember > 0 {
		listed, stalest := int64(0), int32(noPeer)
		for i := sw.newestOf(p.member); i != noPeer; i = sw.peers[i].older {
			if other := &sw.peers[i]; other.listed() {
				if listed++; stalest == noPeer || other.heardAtMs <= sw.peers[stalest].heardAtMs {
					stalest = i
				}
			}
		}
		if listed >= s.policy.PeersPerMember {
			s.unlist(sw, stalest)
		}
	}
	if sw.peers[self].role == roleLeecher && to != roleLeecher {
		sw.leechedAtMs = s.clock.NowMs
	}
	s.setRole(sw, self, to)
	sw.setPartial(sw.edit(self), to == roleSeeder && a.Left > 0)
}

// unlist takes a peer off the lists without an announce of its own.
func (s *Shard) unlist(sw *swarm, i int32) {
	s.setRole(sw, i, roleGone)
	p := sw.edit(i)
	sw.setPartial(p, false)
	if p.seededMs > 0 {
		s.outbox.AddUsage(&outbox.Usage{Member: p.member, InfoHash: sw.hash, SeededMs: sw.takeSeededMs(p)})
	}
}

func (s *Shard) setRole(sw *swarm, i int32, to role) {
	s.listedPeers -= sw.listed()
	sw.setRole(i, to)
	s.listedPeers += sw.listed()
}

func (sw *swarm) setPartial(p *peer, partial bool) {
	switch was := p.flags&flagPartial != 0; {
	case partial && !was:
		p.flags, sw.partialSeeds = p.flags|flagPartial, sw.partialSeeds+1
	case was && !partial:
		p.flags, sw.partialSeeds = p.flags&^flagPartial, sw.partialSeeds-1
	}
}
