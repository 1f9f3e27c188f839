package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

func roleOf(a *model.Announce) role {
	switch {
	case a.Event == model.EventStopped || a.CountOnly:
		return roleGone
	case a.Left == 0 || a.Event == model.EventPaused:
		return roleSeeder
	}
	return roleLeecher
}

// replaceOthers unlists the member's other peers at a's endpoint. Only one client can
// listen there, so they are its earlier lives.
func (s *Shard) replaceOthers(sw *swarm, self int32, a *model.Announce) {
	if p := &sw.peers[self]; a.Addr.Port() == 0 || p.older == noPeer && sw.newestOf(a.Member) == self {
		return
	}
	for i := sw.newestOf(a.Member); i != noPeer; i = sw.peers[i].older {
		if i == self || !sw.peers[i].listed() || !sw.listensAt(&sw.peers[i], a.Addr) {
			continue
		}
		other := sw.edit(i)
		// Two clients behind one NAT can name one port and take turns here, and still seed.
		bothSeed := a.Event == model.EventNone && a.Left == 0 && other.seedsAll()
		if bothSeed && other.heardAtMs >= s.clock.Ago(s.policy.LongestIntervalMs()) {
			s.earn(sw, other)
		}
		other.flags |= flagReplaced
		s.unlist(sw, i)
	}
}

// unlist takes a peer off the lists without an announce of its own.
func (s *Shard) unlist(sw *swarm, i int32) {
	s.setRole(sw, i, roleGone)
	p := sw.edit(i)
	sw.setPartial(p, false)
	s.noteUnlisted(sw, p)
	if p.seededMs > 0 {
		s.outbox.AddUsage(&outbox.Usage{Member: p.member, InfoHash: sw.hash, SiteID: sw.siteID, SeededMs: s.takeSeededMs(sw, p)})
	}
}

func (s *Shard) setRole(sw *swarm, i int32, to role) {
	if sw.peers[i].role == to {
		return
	}
	member, leeched := sw.peers[i].member, sw.peers[i].role == roleLeecher
	if to == roleLeecher && sw.leecherOf(member) == noPeer {
		s.countDownload(member, +1)
	}
	s.listedPeers -= sw.listed()
	sw.setRole(i, to)
	s.listedPeers += sw.listed()
	if leeched && sw.leecherOf(member) == noPeer {
		s.countDownload(member, -1)
		s.noteEndedDownload(member)
	}
}

func (sw *swarm) setPartial(p *peer, partial bool) {
	switch was := p.flags&flagPartial != 0; {
	case partial && !was:
		p.flags, sw.partialSeeds = p.flags|flagPartial, sw.partialSeeds+1
	case was && !partial:
		p.flags, sw.partialSeeds = p.flags&^flagPartial, sw.partialSeeds-1
	}
}

// list gives a peer the role that it announces. A member at its limit of listed peers loses the one
// heard longest ago, which is most likely a client that crashed. So nobody is
// locked out by its own ghosts, and every announce still counts.
func (s *Shard) list(sw *swarm, self int32, a *model.Announce) {
	to := roleOf(a)
	if to != roleGone && s.overtaken(a) {
		to = roleGone
		sw.edit(self).flags |= flagCutOff
	}
	if to != roleGone {
		s.replaceOthers(sw, self, a)
		sw.edit(self).flags &^= flagReplaced | flagCutOff
	}
	if p := &sw.peers[self]; !p.listed() && to != roleGone && s.policy.PeersPerMember > 0 {
		listed, stalest := int64(0), int32(noPeer)
		for i := sw.newestOf(p.member); i != noPeer; i = sw.peers[i].older {
			if other := &sw.peers[i]; other.listed() {
				listed++
				if stalest == noPeer || other.heardAtMs <= sw.peers[stalest].heardAtMs {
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
	if a.CountOnly && sw.peers[self].listed() {
		sw.edit(self).flags |= flagCutOff
	}
	s.setRole(sw, self, to)
	sw.setPartial(sw.edit(self), to == roleSeeder && a.Left > 0)
}
