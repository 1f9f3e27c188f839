package torrent

import (
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// trialPeersMax is how many of a member's seeders in one swarm a trial may dial.
const trialPeersMax = 3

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

// auditedSeeders returns the member's seeders that a trial dials, in order. One that was last heard under
// another passkey than the trial's may be a thief's.
func (s *Shard) auditedSeeders(sw *swarm, member model.MemberID, passkey model.PasskeyTag) (seeders []*peer) {
	for p := range sw.listedPeers(member) {
		if used := p.passkeys.latest; p.role == roleSeeder && s.keepsAnnouncing(p) && (used == passkey.Hash() || used == model.PasskeyUnknown) {
			seeders = append(seeders, p)
		}
	}
	slices.SortStableFunc(seeders, s.compareAudited)
	return seeders[:min(len(seeders), trialPeersMax)]
}

func (s *Shard) keepsAnnouncing(p *peer) bool {
	return p.heardAtMs >= s.clock.Ago(s.policy.DueAfterMs())
}

// compareAudited puts first a peer that is still there, that seeds, and that claims upload. The
// one heard last will not do, since any relay can follow each announce with a decoy's.
func (s *Shard) compareAudited(a, b *peer) int {
	rank := func(p *peer) (rank int) {
		uploaded, _ := s.counted(p).Marks()
		for _, good := range [...]bool{s.keepsAnnouncing(p), p.role == roleSeeder, uploaded > 0} {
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
