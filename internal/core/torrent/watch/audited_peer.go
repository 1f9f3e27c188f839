package watch

import (
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// auditedPeer returns the listed peer by which a member is audited, or nil.
func (s *Watch) auditedPeer(sw *swarms.Swarm, member model.MemberID) *swarms.Peer {
	if !s.Policy.Follows(model.DialledTrials) {
		return sw.LatestPeer(member)
	}
	var best *swarms.Peer
	for p := range sw.ListedPeers(member) {
		if best == nil || s.compareAudited(p, best) < 0 {
			best = p
		}
	}
	return best
}

// isTried reports whether p is the one seeder that a trial dials. One that was last heard under another
// passkey may be a thief's. No second is dialled, since a stranger may have its port by now.
//
// Among equals the trial's seed decides. Any rule that a member knows would let it put a decoy first.
func (s *Watch) isTried(sw *swarms.Swarm, p *swarms.Peer, choice window.PeerChoice) bool {
	fits := func(p *swarms.Peer) bool {
		return p.Passkeys.Latest == choice.Passkey.Hash() || p.Passkeys.Latest == model.PasskeyUnknown
	}
	lot := func(p *swarms.Peer) uint64 {
		if swarms.TagOf(p) == choice.Preferred {
			return 0
		}
		return model.Mix(swarms.TagOf(p) ^ choice.Seed)
	}
	for other := range sw.ListedPeers(p.Member) {
		if fits(other) && cmp.Or(cmp.Compare(s.auditRank(p), s.auditRank(other)), cmp.Compare(lot(other), lot(p)), s.compareAudited(other, p)) < 0 {
			return false
		}
	}
	return fits(p)
}

func (s *Watch) keepsAnnouncing(p *swarms.Peer) bool {
	return p.HeardAtMs >= s.Clock.Ago(s.Policy.DueAfterMs())
}

// auditRank is highest for a peer that is still there, that seeds, and that claims upload. The
// one heard last will not do, since any relay can follow each announce with a decoy's.
func (s *Watch) auditRank(p *swarms.Peer) (rank int) {
	uploaded, _ := s.swarms.Counted(p).Marks()
	rose := s.swarms.Counted(p).ChangedAtMs()/1000 > int64(p.Activity.StartedAtSec)
	for _, good := range [...]bool{s.keepsAnnouncing(p), p.Role == swarms.RoleSeeder, rose && uploaded > 0, uploaded > 0} {
		rank *= 2
		if good {
			rank++
		}
	}
	return rank
}

// compareAudited puts the highest rank first, and then the peer whose counters changed last.
func (s *Watch) compareAudited(a, b *swarms.Peer) int {
	return cmp.Or(
		cmp.Compare(s.auditRank(b), s.auditRank(a)), cmp.Compare(s.swarms.Counted(b).ChangedAtMs(), s.swarms.Counted(a).ChangedAtMs()),
		cmp.Compare(b.HeardAtMs, a.HeardAtMs), slices.Compare(a.ID[:], b.ID[:]),
	)
}
