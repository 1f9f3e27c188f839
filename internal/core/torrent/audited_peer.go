package torrent

import (
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// auditedPeer returns the listed peer by which a member is audited, or nil.
func (s *Shard) auditedPeer(sw *swarm, member model.MemberID) *peer {
	if !s.policy.Has(model.Level3) {
		return sw.latestPeer(member)
	}
	var best *peer
	for p := range sw.listedPeers(member) {
		if best == nil || s.compareAudited(p, best) < 0 {
			best = p
		}
	}
	return best
}

// isTried reports whether p is the one seeder that a trial under a passkey dials. One that was last heard
// under another passkey may be a thief's. No second is dialled, since a stranger may have its port by now.
func (s *Shard) isTried(sw *swarm, p *peer, passkey model.PasskeyTag) bool {
	fits := func(p *peer) bool {
		return p.passkeys.latest == passkey.Hash() || p.passkeys.latest == model.PasskeyUnknown
	}
	for other := range sw.listedPeers(p.member) {
		if fits(other) && s.compareAudited(other, p) < 0 {
			return false
		}
	}
	return fits(p)
}

func (s *Shard) keepsAnnouncing(p *peer) bool {
	return p.heardAtMs >= s.clock.Ago(s.policy.DueAfterMs())
}

// compareAudited puts first a peer that is still there, that seeds, and that claims upload. The
// one heard last will not do, since any relay can follow each announce with a decoy's.
func (s *Shard) compareAudited(a, b *peer) int {
	rank := func(p *peer) (rank int) {
		uploaded, _ := s.counted(p).Marks()
		rose := s.counted(p).ChangedAtMs()/1000 > int64(p.activity.startedAtSec)
		for _, good := range [...]bool{s.keepsAnnouncing(p), p.role == roleSeeder, rose && uploaded > 0, uploaded > 0} {
			rank *= 2
			if good {
				rank++
			}
		}
		return rank
	}
	return cmp.Or(
		cmp.Compare(rank(b), rank(a)), cmp.Compare(s.counted(b).ChangedAtMs(), s.counted(a).ChangedAtMs()),
		cmp.Compare(b.heardAtMs, a.heardAtMs), slices.Compare(a.id[:], b.id[:]),
	)
}
