package pipeline

import (
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// tendRoundsMax keeps one call of Tend short. The rest waits for the next, so that
// a spike of convictions cannot hold back the policy that would pause them.
const tendRoundsMax = 8

// Tend does a share of a member shard's housekeeping, and has the torrent shards
// keep the windows behind its guilty verdicts.
func Tend(caller fsm.Caller, layout fsm.Layout, shard fsm.Group) (err error) {
	for round, more := 0, true; round < tendRoundsMax && more && err == nil; round++ {
		more, err = ledger.Tend(caller, shard, func(windows []window.ID) error { return keep(caller, layout, windows) })
	}
	return err
}

func keep(caller fsm.Caller, layout fsm.Layout, windows []window.ID) error {
	byShard := make([]torrent.WindowIDs, layout.TorrentShards)
	for _, id := range windows {
		i := layout.TorrentGroup(id.InfoHash).Index()
		byShard[i] = append(byShard[i], id)
	}
	for i, shard := range layout.TorrentGroups() {
		if len(byShard[i]) == 0 {
			continue
		}
		if _, err := torrent.Keep.Call(caller, shard, &byShard[i]); err != nil {
			return err
		}
	}
	return nil
}
