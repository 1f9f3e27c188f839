package pipeline

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// Tick moves a torrent shard's clock on, unless the barrier on the directory fails. Nobody can then be
// authenticated, so no announce or report reaches the shard. The gap in its log makes that time an
// outage, in which no deadline runs.
func Tick(caller fsm.Caller, barrier func(fsm.Group) error, shard fsm.Group) (torrent.Work, error) {
	if err := barrier(fsm.Directory); err != nil {
		return torrent.Work{}, err
	}
	return torrent.Tick.Call(caller, shard, &torrent.TickRequest{})
}

// NoteMovingIn tells a torrent shard if the cluster is moving in, which prolongs the time that a restore has lost.
func NoteMovingIn(caller fsm.Caller, local *directory.Directory, shard fsm.Group) (err error) {
	if policy := local.Policy(); policy.Follows(model.MovingIn) && local.Settings().MovingIn {
		_, err = torrent.NoteMovingIn.Call(caller, shard, &codec.Empty{})
	}
	return err
}
