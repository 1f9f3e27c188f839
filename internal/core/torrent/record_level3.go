package torrent

import (
	"math"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
)

// noteAnnounce follows the setting of p.heardAtMs. begins says that a starts a run.
func (s level3) noteAnnounce(sw *swarms.Swarm, p *swarms.Peer, a *model.Announce, begins bool) {
	if !s.frame.Policy.Follows(model.PeerActivity) {
		return
	}
	// The flag would let a replaced passkey speak from anywhere for a peer whose own is unknown.
	if a.CountOnly && !p.Listed() && s.frame.Policy.Follows(model.OrderedAccess) && (!a.OldPasskey || p.Passkeys.Latest != model.PasskeyUnknown) {
		p.Flags |= swarms.FlagCutOff
	}
	run := &p.Activity
	if begins || run.StartedAtSec == 0 {
		*run = swarms.Activity{StartedAtSec: uint32(s.frame.Clock.NowMs / 1000)}
	}
	if run.Agent == 0 && !a.UserAgent.Empty() {
		var charged model.MemberID
		if s.frame.Policy.Follows(model.OrderedAccess) {
			charged = a.Member
		}
		run.Agent = s.registry.Agents.Intern(&a.UserAgent, charged, s.frame.Clock.Ago(s.frame.Policy.HorizonMs()))
	}
	s.registry.Agents.Use(run.Agent, s.frame.Clock.NowMs)
	run.Announces, run.UnlistedSec, run.ListDebt = min(run.Announces, math.MaxUint16-1)+1, 0, s.earlier.listDebt
	sw.ChangedAtMs = s.frame.Clock.NowMs
}

func (s level3) firstPasskeys(a *model.Announce) swarms.Passkeys {
	if !s.frame.Policy.Follows(model.OrderedAccess) {
		return swarms.Passkeys{}
	}
	return swarms.Passkeys{Latest: a.Authorization.Passkey, Former: model.PasskeyNone}
}

// notePasskey follows a peer to a new passkey. It keeps only that announce's endpoint, since a thief
// with the former one may have added another.
func (s level3) notePasskey(sw *swarms.Swarm, self int32, a *model.Announce) {
	p := sw.Edit(self)
	if used := a.Authorization.Passkey; used != p.Passkeys.Latest && used != model.PasskeyUnknown && !a.OldPasskey && s.frame.Policy.Follows(model.OrderedAccess) {
		p.Passkeys = swarms.Passkeys{Latest: used, Former: p.Passkeys.Latest}
		sw.SetEndpoints(p, swarms.Endpoints{})
		sw.Hear(self, a.Addr, 0, 0)
	}
}

// list gives a peer the role that it announces. A member at its limit of listed peers loses the one
// heard longest ago, which is most likely a client that crashed. So nobody is
// locked out by its own ghosts, and every announce still counts.
func (s level3) list(sw *swarms.Swarm, self int32, a *model.Announce) {
	to := swarms.RoleOf(a)
	if to != swarms.RoleGone && s.registry.Overtaken(a) {
		to = swarms.RoleGone
		sw.Edit(self).Flags |= swarms.FlagCutOff
	}
	if to != swarms.RoleGone && s.frame.Policy.Follows(model.PeerActivity) {
		s.registry.ReplaceOthers(sw, self, a)
		sw.Edit(self).Flags &^= swarms.FlagReplaced | swarms.FlagCutOff
	}
	if p := sw.At(self); !p.Listed() && to != swarms.RoleGone && s.frame.Policy.PeersPerMember > 0 {
		listed, stalest := int64(0), int32(swarms.NoPeer)
		for i := sw.NewestOf(p.Member); i != swarms.NoPeer; i = sw.At(i).Older {
			if other := sw.At(i); other.Listed() {
				listed++
				if stalest == swarms.NoPeer || other.HeardAtMs <= sw.At(stalest).HeardAtMs {
					stalest = i
				}
			}
		}
		if listed >= s.frame.Policy.PeersPerMember {
			s.registry.Unlist(sw, stalest)
		}
	}
	if sw.At(self).Role == swarms.RoleLeecher && to != swarms.RoleLeecher {
		sw.LeechedAtMs = s.frame.Clock.NowMs
	}
	if a.CountOnly && sw.At(self).Listed() {
		sw.Edit(self).Flags |= swarms.FlagCutOff
	}
	s.registry.SetRole(sw, self, to)
	sw.SetPartial(sw.Edit(self), to == swarms.RoleSeeder && a.Left > 0)
}

func (s level3) countAnnounce(sw *swarms.Swarm, a *model.Announce) {
	s.swarms.Announces++
	sw.Rate.Count(s.frame.Clock.NowMs)
	s.learn(sw, a)
}

func (s level3) learn(sw *swarms.Swarm, a *model.Announce) {
	if a.Terms.Size != 0 {
		sw.Size = a.Terms.Size
	}
	if a.Terms.PieceLength != 0 {
		sw.PieceLength = a.Terms.PieceLength
	}
	if s.frame.Policy.Follows(model.TrackerIDs) {
		sw.SetSiteID(a.Authorization.SiteID)
	}
}
