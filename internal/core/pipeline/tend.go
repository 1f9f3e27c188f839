package pipeline

import (
	"errors"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// tendRoundsMax keeps one call of Tend short. The rest waits for the next, so that
// a spike of convictions cannot hold back the policy that would pause them.
const tendRoundsMax = 8

// Tend does a share of a member shard's housekeeping, and has the torrent shards
// keep the windows behind its guilty verdicts.
func Tend(caller fsm.Caller, layout fsm.Layout, shard fsm.Group) (err error) {
	torrents := &torrentShards{caller: caller, layout: layout}
	for round, more := 0, true; round < tendRoundsMax && more && err == nil; round++ {
		more, err = ledger.Tend(caller, shard, torrents)
	}
	return errors.Join(err, torrents.failure)
}

// torrentShards implements ledger.TorrentShards. After a failure it calls none, since each call may wait for a timeout.
type torrentShards struct {
	caller  fsm.Caller
	layout  fsm.Layout
	failure error
}

func (t *torrentShards) Keep(windows []window.ID) bool {
	byShard := make([]torrent.WindowIDs, t.layout.TorrentShards)
	for _, id := range windows {
		i := t.layout.TorrentGroup(id.InfoHash).Index()
		byShard[i] = append(byShard[i], id)
	}
	for i, shard := range t.layout.TorrentGroups() {
		if len(byShard[i]) > 0 && t.failure == nil {
			_, t.failure = torrent.Keep.Call(t.caller, shard, &byShard[i])
		}
	}
	return t.failure == nil
}

// Serve rests on a read, which only a leader with a majority answers.
func (t *torrentShards) Serve() bool {
	for _, shard := range t.layout.TorrentGroups() {
		if t.failure == nil {
			_, t.failure = torrent.ReadServedTime.Call(t.caller, shard, new(model.Period))
		}
	}
	return t.failure == nil
}
