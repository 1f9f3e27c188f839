package pipeline

import (
	"errors"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

const (
	// limitSettlesMs outlasts a node's lease on the directory and an announce's way to its shard. By then no announce
	// from before a limit can be listed, and in a new shard none that was expected in its parent.
	limitSettlesMs = 15_000
	// censusEveryMs is how long a shard may still be asked after a member's last download in it. It is chosen.
	censusEveryMs = 60_000
)

// CensusTaker tells members' homes who has downloads in one torrent shard. It sends nothing while no member has a limit.
type CensusTaker struct {
	Caller    fsm.Caller
	Directory *directory.Directory
	Layout    fsm.Layout
	Shard     fsm.Group
	Together  fsm.Together

	// seen is the directory's epoch as of seenAtMs, which is zero before the first Run. taken is that of the last census.
	seen, taken         uint64
	seenAtMs, takenAtMs int64
}

// Run takes a census if one is due. nowMs is positive, and of a monotonic clock.
func (t *CensusTaker) Run(nowMs int64) error {
	if !new(t.Directory.Policy()).Follows(model.SlotCensus) || t.seenAtMs != 0 && nowMs-t.seenAtMs < limitSettlesMs {
		return nil
	}
	epoch, settled := t.seen, t.seenAtMs != 0
	t.seen, t.seenAtMs = t.Directory.SlotEpoch(), nowMs
	fresh := t.takenAtMs != 0 && epoch == t.taken && nowMs-t.takenAtMs < censusEveryMs
	if !settled || fresh {
		return nil
	}
	if t.Directory.LimitsDownloads() {
		if err := t.take(epoch); err != nil {
			return err
		}
	}
	t.taken, t.takenAtMs = epoch, nowMs
	return nil
}

// take goes on past a home that does not answer.
func (t *CensusTaker) take(epoch uint64) error {
	homes := t.Layout.AfterSplits(0).TorrentGroups()
	parts := make([]torrent.Census, len(homes))
	silent := t.Together.Each(homes, func(home fsm.Group) error {
		now, err := torrent.ReadHomeTime.Call(t.Caller, home, &codec.Empty{})
		parts[home.Index()].AfterMs = int64(now)
		return err
	})
	all, err := torrent.TakeCensus.Call(t.Caller, t.Shard, &codec.Empty{})
	if err != nil {
		return err
	}
	for _, id := range t.Directory.WithoutUnlimited(all.Members, epoch) {
		part := &parts[torrent.Home(t.Layout, id).Index()]
		part.Members = append(part.Members, id)
	}
	return errors.Join(silent, t.Together.Each(homes, func(home fsm.Group) (err error) {
		if part := &parts[home.Index()]; part.AfterMs != 0 {
			part.Shard, part.AtMs, part.Epoch = all.Shard, all.AtMs, epoch
			_, err = torrent.NoteCensus.Call(t.Caller, home, part)
		}
		return err
	}))
}
