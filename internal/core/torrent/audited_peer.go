package torrent

import (
	"cmp"
	"hash/fnv"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// auditedPeer returns the listed peer by which a member is audited, or nil.
func (s *Shard) auditedPeer(sw *swarm, member model.MemberID) *peer {
	if !s.policy.Follows(model.DialledTrials) {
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

// isTried reports whether p is the one seeder that a trial dials. One that was last heard under another
// passkey may be a thief's. No second is dialled, since a stranger may have its port by now.
//
// Among equals the trial's seed decides. Any rule that a member knows would let it put a decoy first.
func (s *Shard) isTried(sw *swarm, p *peer, choice window.PeerChoice) bool {
	fits := func(p *peer) bool {
		return p.passkeys.latest == choice.Passkey.Hash() || p.passkeys.latest == model.PasskeyUnknown
	}
	lot := func(p *peer) uint64 {
		if tagOf(p) == choice.Preferred {
			return 0
		}
		return model.Mix(tagOf(p) ^ choice.Seed)
	}
	for other := range sw.listedPeers(p.member) {
		if fits(other) && cmp.Or(cmp.Compare(s.auditRank(p), s.auditRank(other)), cmp.Compare(lot(other), lot(p)), s.compareAudited(other, p)) < 0 {
			return false
		}
	}
	return fits(p)
}

func tagOf(p *peer) uint64 {
	hash := fnv.New64a()
	hash.Write(p.id[:])
	return hash.Sum64() | 1
}

func (f *frame) keepsAnnouncing(p *peer) bool {
	return p.heardAtMs >= f.clock.Ago(f.policy.DueAfterMs())
}

// auditRank is highest for a peer that is still there, that seeds, and that claims upload. The
// one heard last will not do, since any relay can follow each announce with a decoy's.
func (s *Shard) auditRank(p *peer) (rank int) {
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

// compareAudited puts the highest rank first, and then the peer whose counters changed last.
func (s *Shard) compareAudited(a, b *peer) int {
	return cmp.Or(
		cmp.Compare(s.auditRank(b), s.auditRank(a)), cmp.Compare(s.counted(b).ChangedAtMs(), s.counted(a).ChangedAtMs()),
		cmp.Compare(b.heardAtMs, a.heardAtMs), slices.Compare(a.id[:], b.id[:]),
	)
}
