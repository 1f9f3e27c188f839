package watch

import (
	"net/netip"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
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

// FindSeeders implements the operation of that name.
func (s *Watch) FindSeeders(seeders *Seeders) (found Candidates, _ error) {
	for _, seeder := range *seeders {
		sw := s.swarms.Find(seeder.InfoHash)
		if sw == nil || !hasWholeSeeder(sw, seeder.Member) {
			continue
		}
		if candidate, listed := s.candidate(sw, seeder.Member); listed {
			found = append(found, candidate)
		}
	}
	return found, nil
}

func hasWholeSeeder(sw *swarms.Swarm, member model.MemberID) bool {
	for p := range sw.ListedPeers(member) {
		if p.SeedsAll() {
			return true
		}
	}
	return false
}

// A storage audit's task names up to otherSeedersMax endpoints, out of otherSeedersLookedAtMax seeders.
const otherSeedersMax, otherSeedersLookedAtMax = 8, 32

// otherSeeders returns where a witness can fetch the rest of a piece that the audited member has begun. It leaves
// out the members under audit, whose claims must show what their own witness took and nothing else.
func otherSeeders(sw *swarms.Swarm, a *model.Assignment) (addrs []netip.AddrPort) {
	seeders := sw.List(swarms.RoleSeeder)
	for i := 0; i < min(len(seeders), otherSeedersLookedAtMax) && len(addrs) < otherSeedersMax; i++ {
		p := sw.At(seeders[(a.ID+uint64(i))%uint64(len(seeders))])
		audited := sw.Buffer.Audited(p.Member) || sw.Buffer.OnTrial(p.Member) || sw.Buffer.Draws(p.Member)
		if p.SeedsAll() && !audited {
			addrs = sw.AppendAddrs(addrs, p)
		}
	}
	return addrs
}
