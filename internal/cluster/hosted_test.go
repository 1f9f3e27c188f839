package cluster

import (
	"runtime"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/yield"
)

// A wrapper of the archive that hid Pause would break nothing either.
func TestAMachinesPauseReachesItsJobsTurn(t *testing.T) {
	var archive fsm.Archive
	h := newHosted(func(_ fsm.Group, given fsm.Archive) fsm.StateMachine {
		archive = fsm.RowKinds[int]{}.Guard(given)
		return nil
	}, fsm.Directory)
	fsm.Pause(archive) // before it has an engine
	queues := new(groupQueues)
	h.history.queues = queues
	fsm.Pause(archive) // between two jobs

	// A job that is very late gets slices of 10 ms, so that a new one lasts until it is seen.
	queues.turn, queues.pausing = yield.Turn{Work: yield.Following}, &queues.turn
	queues.turn.Do(func() {
		queues.turn.Due = time.Now().Add(-time.Hour)
		for !queues.turn.Spent() {
			runtime.Gosched()
		}
		for tries := 0; queues.turn.Spent(); tries++ {
			if fsm.Pause(archive); tries == 100 {
				t.Fatal("the job got no new slice")
			}
		}
	})
}

// A wrapper that hid LazySnapshot or Preview would break nothing, and only make its shard slow.
func TestHostingHidesNothingOfATorrentShard(t *testing.T) {
	layout := fsm.Layout{TorrentShards: 1, MemberShards: 1}
	factory := pipeline.StateMachines(layout, model.DefaultPolicy(1000, 1000))
	h, pieces := newHosted(factory, layout.TorrentGroups()[0]), 0
	announce := torrent.AppendAnnounce(nil, &model.Announce{Member: 1})
	h.StateMachine.Apply(fsm.Stamp{AtMs: 1}, announce, false)
	if fsm.Preview(h, [][]byte{announce}) == 0 {
		t.Error("the Host cannot show a hosted torrent shard its commands")
	}
	for range fsm.LazySnapshot(h) {
		pieces++
	}
	if pieces < 2 {
		t.Fatal("the Host cannot take a lazy snapshot of a hosted torrent shard")
	}
}
