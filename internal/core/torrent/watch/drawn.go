package watch

import (
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// assignDrawn begins a series of drawn isolations, and reports whether it stands.
func (s *Watch) assignDrawn(a *model.Assignment) bool {
	sw := s.swarms.FindOrAdd(a.InfoHash)
	stands := sw.OpenBuffer().AssignDrawn(a, s.scene(sw, a.Member), &s.Clock, &s.Policy)
	s.watch(sw)
	return stands
}

// hearDrawn follows an announce in the drawn isolations of a swarm that has a buffer.
func (s *Watch) hearDrawn(sw *swarms.Swarm, self int32, a *model.Announce, heard window.Heard) {
	role := sw.At(self).Role
	if role == swarms.RoleLeecher {
		sw.Buffer.MeetLeecher(window.Leecher{Member: a.Member, Left: min(a.Left, sw.Size)})
	}
	if !sw.Buffer.Draws(a.Member) {
		return
	}
	scene := window.DrawnScene{Scene: *s.scene(sw, a.Member), Seeders: len(sw.List(swarms.RoleSeeder)), Seeds: role == swarms.RoleSeeder}
	leechers := sw.List(swarms.RoleLeecher)
	for _, i := range leechers[:min(len(leechers), window.IsolatedLeechersMax+1)] {
		scene.Wanting = append(scene.Wanting, window.Leecher{Member: sw.At(i).Member, Left: min(s.swarms.Counted(sw.At(i)).Left(), sw.Size)})
	}
	sw.Buffer.HearDrawn(heard, &scene, &s.Clock, &s.Policy)
	s.watch(sw)
}
