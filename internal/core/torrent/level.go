package torrent

import "github.com/lanternhold/lanternhold/internal/core/codec"

// codeLevel2 codes the shard's fields that feature level 1 lacks.
func (s *Shard) codeLevel2(c *codec.Coder) {
	codec.Slice(c, &s.hosts.conduct)
	codec.Int(c, &s.hosts.assignedAtMs)
	s.lastUnlisting.Code(c)
	s.retired.Code(c)
	s.agents.Code(c)
	s.tombstones.Code(c)
}

// codeLevel2 codes the swarm's fields that feature level 1 lacks. A buffer and its
// parts ask c.AtLevel themselves.
func (sw *swarm) codeLevel2(c *codec.Coder) {
	codec.Optional(c, &sw.storm)
	codec.Int(c, &sw.changedAtMs)
}

// raiseToLevel2 converts the state of level 1. The policy is already the new one.
func (s *Shard) raiseToLevel2() {
	s.sendKnownEndpoints()
	for sw := range s.unpackedSwarms() {
		sw.release()
	}
	level3{s}.convertCounters()
	for sw := range s.unpackedSwarms() {
		if sw.buffer != nil {
			sw.buffer.GrantOpenSessions()
		}
	}
}

// noteEarlierSeeding comes when the shard reaches feature level 3. What an older seeder
// has earned by the rule before must not be earned again by its member's newer ones.
func (s *Shard) noteEarlierSeeding() {
	for sw := range s.unpackedSwarms() {
		for _, i := range sw.lists[roleSeeder] {
			p := &sw.peers[i]
			for j := p.older; j != noPeer; j = sw.peers[j].older {
				if older := &sw.peers[j]; older.seedsAll() {
					sw.edit(i).earnedMs = max(p.earnedMs, clampMs(older.heardAtMs-p.heardAtMs))
				}
			}
		}
	}
}
