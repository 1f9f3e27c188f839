package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// assignDrawn begins a series of drawn isolations, and reports whether it stands.
func (s *Shard) assignDrawn(a *model.Assignment) bool {
	sw := s.swarmOf(a.InfoHash)
	stands := s.openBuffer(sw).AssignDrawn(a, s.scene(sw, a.Member), &s.clock, &s.policy)
	s.watch(sw)
	return stands
}

// hearDrawn follows an announce in the drawn isolations of a swarm that has a buffer.
func (s *Shard) hearDrawn(sw *swarm, self int32, a *model.Announce, heard window.Heard) {
	role := sw.peers[self].role
	if role == roleLeecher {
		sw.buffer.MeetLeecher(window.Leecher{Member: a.Member, Left: min(a.Left, sw.size)})
	}
	if !sw.buffer.Draws(a.Member) {
		return
	}
	scene := window.DrawnScene{Scene: *s.scene(sw, a.Member), Seeders: len(sw.lists[roleSeeder]), Seeds: role == roleSeeder}
	leechers := sw.lists[roleLeecher]
	for _, i := range leechers[:min(len(leechers), window.IsolatedLeechersMax+1)] {
		scene.Wanting = append(scene.Wanting, window.Leecher{Member: sw.peers[i].member, Left: min(s.counted(&sw.peers[i]).Left(), sw.size)})
	}
	sw.buffer.HearDrawn(heard, &scene, &s.clock, &s.policy)
	s.watch(sw)
}
