package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
)

// codeLevel2 codes the shard's fields that feature level 1 lacks.
func (s *Shard) codeLevel2(c *codec.Coder) {
	s.watch.CodeConduct(c)
	s.registry.CodeEnded(c)
}

// raiseToLevel2 converts the state of level 1. The policy is already the new one.
func (s *Shard) raiseToLevel2() {
	s.sendKnownEndpoints()
	for sw := range s.swarms.Unpacked() {
		sw.Release()
	}
	s.swarms.ConvertCounters()
	for sw := range s.swarms.Unpacked() {
		if sw.Buffer != nil {
			sw.Buffer.GrantOpenSessions()
		}
	}
}

// noteEarlierSeeding comes when the shard reaches feature level 3. What an older seeder
// has earned by the rule before must not be earned again by its member's newer ones.
func (s *Shard) noteEarlierSeeding() {
	for sw := range s.swarms.Unpacked() {
		for _, i := range sw.List(swarms.RoleSeeder) {
			p := sw.At(i)
			for j := p.Older; j != swarms.NoPeer; j = sw.At(j).Older {
				if older := sw.At(j); older.SeedsAll() {
					sw.Edit(i).EarnedMs = max(p.EarnedMs, swarms.ClampMs(older.HeardAtMs-p.HeardAtMs))
				}
			}
		}
	}
}
