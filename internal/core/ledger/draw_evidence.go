package ledger

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/storage"
)

// This file decides what a draw that is still open says against its member, under model.OwnFaults.

// misses has the open draws whose member could not be reached, with the machine that first dialled in vain.
type misses map[uint64]model.HostID

func (m *misses) Code(c *codec.Coder) {
	codec.Map(c, (*map[uint64]model.HostID)(m), codec.Uint[uint64], codec.Uint[model.HostID])
}

// note takes a try, and reports whether its word on the member's ports counts. A machine may be broken long before
// that shows, so a port is closed only if a second machine says so too, or the only one keeps saying it.
func (m *misses) note(d *OpenDraw, try storage.Try) (portsCount bool) {
	const silencesOfOneMachine = 2
	if try.Result != storage.NoAnswer {
		return true
	}
	if *m == nil {
		*m = misses{}
	}
	if (*m)[d.ID] == 0 {
		(*m)[d.ID] = try.Host
	}
	return (*m)[d.ID] != try.Host || d.Silences >= silencesOfOneMachine
}

// untried counts, by member, the open draws that only wait: for their turn, or for the member to seed their torrent again.
func (t *drawTable) untried() map[model.MemberID]uint8 {
	counts := map[model.MemberID]uint8{}
	for i := range t.open {
		if _, missed := t.missed[t.open[i].ID]; !missed && t.open[i].Silences == 0 {
			counts[t.open[i].Member]++
		}
	}
	return counts
}
