package frontend

import (
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// moveAndSubmit fetches the client's account from a hybrid's other swarm, and then submits the announce.
func (r *request) moveAndSubmit(former *model.Announce, group fsm.Group) {
	s, announce := r.server, r.announce // the calls may outlast r
	_, err := askAll(r.lastCallBy(), []fsm.Group{group}, func(fsm.Group) (struct{}, error) {
		return fsm.Steady(s.layout, func() (none struct{}, _ error) {
			return none, torrent.MoveAccount(s.cluster, s.layout(), former, &announce)
		})
	})
	switch {
	case err != nil:
		r.acknowledge(nil, err)
	case r.conditions.DownloadSlots != directory.Unlimited:
		r.submitWithinSlots(group)
	default:
		r.submit(group, r.onReply)
	}
}
