package torrent

import (
	"math"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// noteAnnounce follows the setting of p.heardAtMs. begins says that a starts a run.
func (s level3) noteAnnounce(sw *swarm, p *peer, a *model.Announce, begins bool) {
	if !s.policy.Follows(model.PeerActivity) {
		return
	}
	// The flag would let a replaced passkey speak from anywhere for a peer whose own is unknown.
	if a.CountOnly && !p.listed() && s.policy.Follows(model.OrderedAccess) && (!a.OldPasskey || p.passkeys.latest != model.PasskeyUnknown) {
		p.flags |= flagCutOff
	}
	run := &p.activity
	if begins || run.startedAtSec == 0 {
		*run = activity{startedAtSec: uint32(s.clock.NowMs / 1000)}
	}
	if run.agent == 0 && !a.UserAgent.Empty() {
		var charged model.MemberID
		if s.policy.Follows(model.OrderedAccess) {
			charged = a.Member
		}
		run.agent = s.agents.intern(&a.UserAgent, charged, s.clock.Ago(s.policy.HorizonMs()))
	}
	s.agents.use(run.agent, s.clock.NowMs)
	run.announces, run.unlistedSec, run.listDebt = min(run.announces, math.MaxUint16-1)+1, 0, s.earlier.listDebt
	sw.changedAtMs = s.clock.NowMs
}

func (s level3) firstPasskeys(a *model.Announce) passkeys {
	if !s.policy.Follows(model.OrderedAccess) {
		return passkeys{}
	}
	return passkeys{a.Authorization.Passkey, model.PasskeyNone}
}

// notePasskey follows a peer to a new passkey. It keeps only that announce's endpoint, since a thief
// with the former one may have added another.
func (s level3) notePasskey(sw *swarm, self int32, a *model.Announce) {
	p := sw.edit(self)
	if used := a.Authorization.Passkey; used != p.passkeys.latest && used != model.PasskeyUnknown && !a.OldPasskey && s.policy.Follows(model.OrderedAccess) {
		p.passkeys = passkeys{used, p.passkeys.latest}
		sw.setEndpoints(p, endpoints{})
		sw.hear(self, a.Addr, 0, 0)
	}
}

// list gives a peer the role that it announces. A member at its limit of listed peers loses the one
// heard longest ago, which is most likely a client that crashed. So nobody is
// locked out by its own ghosts, and every announce still counts.
func (s level3) list(sw *swarm, self int32, a *model.Announce) {
	to := roleOf(a)
	if to != roleGone && s.overtaken(a) {
		to = roleGone
		sw.edit(self).flags |= flagCutOff
	}
	if to != roleGone && s.policy.Follows(model.PeerActivity) {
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

func (s level3) countAnnounce(sw *swarm, a *model.Announce) {
	s.announces++
	sw.rate.count(s.clock.NowMs)
	s.learn(sw, a)
}

func (s level3) learn(sw *swarm, a *model.Announce) {
	if a.Terms.Size != 0 {
		sw.size = a.Terms.Size
	}
	if a.Terms.PieceLength != 0 {
		sw.pieceLength = a.Terms.PieceLength
	}
	if s.policy.Follows(model.TrackerIDs) {
		sw.setSiteID(a.Authorization.SiteID)
	}
}
