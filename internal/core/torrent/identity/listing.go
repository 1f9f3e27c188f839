package identity

import (
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
)

// ReplaceOthers unlists the member's other peers at a's endpoint. Only one client can
// listen there, so they are its earlier lives.
func (s *Registry) ReplaceOthers(sw *swarms.Swarm, self int32, a *model.Announce) {
	if p := sw.At(self); a.Addr.Port() == 0 || p.Older == swarms.NoPeer && sw.NewestOf(a.Member) == self {
		return
	}
	for i := sw.NewestOf(a.Member); i != swarms.NoPeer; i = sw.At(i).Older {
		if i == self || !sw.At(i).Listed() || !sw.ListensAt(sw.At(i), a.Addr) {
			continue
		}
		other := sw.Edit(i)
		// Two clients behind one NAT can name one port and take turns here, and still seed.
		bothSeed := a.Event == model.EventNone && a.Left == 0 && other.SeedsAll()
		if bothSeed && other.HeardAtMs >= s.Clock.Ago(s.Policy.LongestIntervalMs()) {
			s.Earn(sw, other)
		}
		other.Flags |= swarms.FlagReplaced
		s.Unlist(sw, i)
	}
}

// Unlist takes a peer off the lists without an announce of its own.
func (s *Registry) Unlist(sw *swarms.Swarm, i int32) {
	s.SetRole(sw, i, swarms.RoleGone)
	p := sw.Edit(i)
	sw.SetPartial(p, false)
	s.noteUnlisted(sw, p)
	if p.SeededMs > 0 {
		s.outbox.AddUsage(&outbox.Usage{Member: p.Member, InfoHash: sw.Hash, SiteID: sw.SiteID, SeededMs: s.TakeSeededMs(sw, p)})
	}
}

// SetRole moves a record between the lists, and keeps the shard's counts.
func (s *Registry) SetRole(sw *swarms.Swarm, i int32, to swarms.Role) {
	if sw.At(i).Role == to {
		return
	}
	member, leeched := sw.At(i).Member, sw.At(i).Role == swarms.RoleLeecher
	if to == swarms.RoleLeecher && sw.LeecherOf(member) == swarms.NoPeer {
		s.countDownload(member, +1)
	}
	s.ListedPeers -= sw.ListedCount()
	sw.SetRole(i, to)
	s.ListedPeers += sw.ListedCount()
	if leeched && sw.LeecherOf(member) == swarms.NoPeer {
		s.countDownload(member, -1)
		s.noteEndedDownload(member)
	}
}

// List gives a peer the role that it announces. A member at its limit of listed peers loses the one
// heard longest ago, which is most likely a client that crashed. So nobody is
// locked out by its own ghosts, and every announce still counts.
func (s *Registry) List(sw *swarms.Swarm, self int32, a *model.Announce) {
	to := swarms.RoleOf(a)
	if to != swarms.RoleGone && s.Overtaken(a) {
		to = swarms.RoleGone
		sw.Edit(self).Flags |= swarms.FlagCutOff
	}
	if to != swarms.RoleGone {
		s.ReplaceOthers(sw, self, a)
		sw.Edit(self).Flags &^= swarms.FlagReplaced | swarms.FlagCutOff
	}
	if p := sw.At(self); !p.Listed() && to != swarms.RoleGone && s.Policy.PeersPerMember > 0 {
		listed, stalest := int64(0), int32(swarms.NoPeer)
		for i := sw.NewestOf(p.Member); i != swarms.NoPeer; i = sw.At(i).Older {
			if other := sw.At(i); other.Listed() {
				listed++
				if stalest == swarms.NoPeer || other.HeardAtMs <= sw.At(stalest).HeardAtMs {
					stalest = i
				}
			}
		}
		if listed >= s.Policy.PeersPerMember {
			s.Unlist(sw, stalest)
		}
	}
	if sw.At(self).Role == swarms.RoleLeecher && to != swarms.RoleLeecher {
		sw.LeechedAtMs = s.Clock.NowMs
	}
	if a.CountOnly && sw.At(self).Listed() {
		sw.Edit(self).Flags |= swarms.FlagCutOff
	}
	s.SetRole(sw, self, to)
	sw.SetPartial(sw.Edit(self), to == swarms.RoleSeeder && a.Left > 0)
}

// UnlistSilent unlists a peer that has been silent for too long.
func (s *Registry) UnlistSilent(sw *swarms.Swarm, i int32) {
	if p := sw.Edit(i); s.Policy.Follows(model.SilentWhenReady) {
		if p.Flags &^= swarms.FlagLapsedLeecher; p.Role == swarms.RoleLeecher {
			p.Flags |= swarms.FlagLapsedLeecher
		}
	}
	s.Unlist(sw, i)
}
