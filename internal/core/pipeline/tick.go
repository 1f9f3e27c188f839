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
// outage, in which no deadline runs. A brief tick that leaves its Work Sweeping must be followed by SweepOn.
func Tick(caller fsm.Caller, barrier func(fsm.Group) error, shard fsm.Group, brief bool) (torrent.Work, error) {
	if err := barrier(fsm.Directory); err != nil {
		return torrent.Work{}, err
	}
	return torrent.Tick.Call(caller, shard, &torrent.TickRequest{Brief: brief})
}

// SweepOn ticks until the sweep has ended, or has come as far as one whole tick takes it. Before each it calls rest, which can end it.
// Those ticks pass no barrier, so the rests together must be far shorter than an outage.
func SweepOn(caller fsm.Caller, shard fsm.Group, rest func() (goOn bool)) error {
	for i := 1; i < torrent.BriefTicks && rest(); i++ {
		if work, err := torrent.Tick.Call(caller, shard, &torrent.TickRequest{Brief: true}); err != nil || !work.Sweeping {
			return err
		}
	}
	return nil
}

// NoteMovingIn tells a torrent shard if the cluster is moving in, which prolongs the time that a restore has lost.
func NoteMovingIn(caller fsm.Caller, local *directory.Directory, shard fsm.Group) (err error) {
	if policy := local.Policy(); policy.Follows(model.MovingIn) && local.Settings().MovingIn {
		_, err = torrent.NoteMovingIn.Call(caller, shard, &codec.Empty{})
	}
	return err
}
