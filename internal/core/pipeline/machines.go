package pipeline

import (
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// StateMachines returns the factory of a cluster that was founded with this layout
// and policy. The roster is the replication layer's own, and not made here.
func StateMachines(layout fsm.Layout, founding model.Policy) fsm.Factory {
	return func(group fsm.Group, archive fsm.Archive) fsm.StateMachine {
		switch group.Kind() {
		case fsm.KindTorrent:
			return torrent.New(group, layout, founding, archive)
		case fsm.KindMember:
			return ledger.New(group, layout, founding, archive)
		default:
			return directory.New(founding, archive)
		}
	}
}

// SetPolicy copies the directory's policy into a shard's own log.
func SetPolicy(caller fsm.Caller, shard fsm.Group, policy *model.Policy) (err error) {
	if shard.Kind() == fsm.KindTorrent {
		_, err = torrent.SetPolicy.Call(caller, shard, policy)
	} else {
		_, err = ledger.SetPolicy.Call(caller, shard, policy)
	}
	return err
}
