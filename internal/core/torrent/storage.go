package torrent

import (
	"net/netip"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// To a torrent shard, a try of a storage audit is an assignment like any other. Its result goes to the member's shard.

// Seeder names a member in one swarm.
type Seeder struct {
	Member   model.MemberID
	InfoHash model.InfoHash
}

// Code implements codec.Value.
func (s *Seeder) Code(c *codec.Coder) {
	s.Member.Code(c)
	s.InfoHash.Code(c)
}

// Seeders is FindSeeders' request.
type Seeders = codec.List[Seeder, *Seeder]

// FindSeeders describes those that are listed with the whole torrent.
var FindSeeders = fsm.Query(150, func(s *Shard, seeders *Seeders) (found Candidates, _ error) {
	for _, seeder := range *seeders {
		sw := s.swarm(seeder.InfoHash)
		if sw == nil || !sw.hasWholeSeeder(seeder.Member) {
			continue
		}
		if candidate, listed := s.candidate(sw, seeder.Member); listed {
			found = append(found, candidate)
		}
	}
	return found, nil
}).Since(model.Level4)

func (sw *swarm) hasWholeSeeder(member model.MemberID) bool {
	for p := range sw.listedPeers(member) {
		if p.seedsAll() {
			return true
		}
	}
	return false
}

// A storage audit's task names up to otherSeedersMax endpoints, out of otherSeedersLookedAtMax seeders.
const otherSeedersMax, otherSeedersLookedAtMax = 8, 32

// otherSeeders returns where a witness can fetch the rest of a piece that the audited member has begun. It leaves
// out the members under audit, whose claims must show what their own witness took and nothing else.
func (sw *swarm) otherSeeders(a *model.Assignment) (addrs []netip.AddrPort) {
	seeders := sw.lists[roleSeeder]
	for i := 0; i < min(len(seeders), otherSeedersLookedAtMax) && len(addrs) < otherSeedersMax; i++ {
		p := &sw.peers[seeders[(a.ID+uint64(i))%uint64(len(seeders))]]
		audited := sw.buffer.Audited(p.member) || sw.buffer.OnTrial(p.member) || sw.buffer.Draws(p.member)
		if p.seedsAll() && !audited {
			addrs = sw.appendAddrs(addrs, p)
		}
	}
	return addrs
}
