package frontend

import (
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// submitAfter has a hybrid's other swarm count last and hand the client over, and then submits the announce.
func (r *request) submitAfter(last *model.Announce, group fsm.Group) {
	cluster, other := r.server.cluster, r.server.layout.TorrentGroup(last.InfoHash)
	request := &torrent.Handover{Last: *last, TurnAtMs: r.announce.Authorization.TurnAtMs}
	deadline := r.lastCallBy()
	if r.expiresAt.Before(deadline) {
		deadline = r.expiresAt
	}
	_, err := askAll(deadline, []fsm.Group{other}, func(other fsm.Group) (none struct{}, _ error) {
		done := make(chan error, 1)
		cluster.SubmitBy(other, torrent.HandOver.Encode(request), deadline, func(answer []byte, err error) {
			if err == nil {
				_, err = fsm.OpenReply(answer)
			}
			done <- err
		})
		return none, <-done
	})
	switch {
	case err != nil:
		r.acknowledge(nil, fsm.ErrUnavailable)
	case r.conditions.DownloadSlots != directory.Unlimited:
		r.submitWithinSlots(group)
	default:
		r.submit(group, r.onReply)
	}
}
