package frontend

import (
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
)

// A ban is acknowledged although a shard may be down, and that shard takes announces again before its leader has told it.
// So a node asks a shard for no peer list until it has seen it take every unlisting that the node knows.

// unlistings is the last that a shard is known to have applied.
type unlistings struct {
	applied atomic.Uint64
	sending singleflight.Group
}

func (s *Server) lacksUnlisting(group fsm.Group, number model.UnlistingNumber) bool {
	return model.UnlistingNumber(s.unlistings[group.Index()].applied.Load()) < number
}

// sendUnlistings returns once a shard has those up to a number. Its callers share one call.
func (s *Server) sendUnlistings(group fsm.Group, through model.UnlistingNumber) (err error) {
	for known := &s.unlistings[group.Index()]; err == nil && s.lacksUnlisting(group, through); {
		_, err, _ = known.sending.Do("", func() (any, error) {
			applied, last := model.UnlistingNumber(known.applied.Load()), s.directory.LastUnlisting()
			err := pipeline.Unlist(s.cluster, s.directory, group, &applied)
			if err == nil {
				known.applied.Store(uint64(max(applied, last, through))) // the directory drops old ones
			}
			return nil, err
		})
	}
	return err
}

// unlistAndDispatch brings the announce's shard the unlistings up to a number first.
func (r *request) unlistAndDispatch(group fsm.Group, through model.UnlistingNumber) {
	s := r.server // the call may outlast r
	_, err := askAll(r.lastCallBy(), []fsm.Group{group}, func(fsm.Group) (none struct{}, _ error) {
		return none, s.sendUnlistings(group, through)
	})
	if err != nil {
		r.acknowledge(nil, err)
		return
	}
	r.dispatch(group)
}
