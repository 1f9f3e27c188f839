package pipeline

import (
	"errors"
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// tendRoundsMax keeps one call of Tend short. Its caller also spreads the
// policy, and the pause switch must not wait behind a backlog.
const tendRoundsMax = 8

// Housekeeper tends member shards.
type Housekeeper struct {
	Caller fsm.Caller
	Layout fsm.ShardMap
	// Admits, unless nil, reports whether the directory lets every member announce.
	Admits func() bool
	// Together keeps a round short with many distant torrent shards. A long round counts as an outage.
	Together fsm.Together
}

// Tend is Housekeeper.Tend for a simulator.
func Tend(caller fsm.Caller, layout fsm.Layout, shard fsm.Group) error {
	return Housekeeper{Caller: caller, Layout: layout.Fixed()}.Tend(shard)
}

// Tend does a share of a member shard's housekeeping, and has the torrent shards
// keep the windows behind its guilty verdicts.
func (h Housekeeper) Tend(shard fsm.Group) (err error) {
	torrents := &torrentShards{Housekeeper: h}
	for round, more := 0, true; round < tendRoundsMax && more && err == nil; round++ {
		more, err = ledger.Tend(h.Caller, shard, torrents)
	}
	return errors.Join(err, torrents.failure)
}

// torrentShards implements ledger.TorrentShards. After a failure it calls none, since each call may wait for a timeout.
type torrentShards struct {
	Housekeeper
	failure error
	refused bool
}

// each reports whether call succeeds for all shards.
func (t *torrentShards) each(call func(fsm.Group) error) bool {
	if t.failure == nil {
		t.failure = t.Together.Each(t.Layout.TorrentGroups(), call)
	}
	return t.failure == nil
}

func (t *torrentShards) Keep(windows []window.ID) bool {
	byShard := map[fsm.Group]torrent.WindowIDs{}
	for _, id := range windows {
		for _, shard := range t.Layout.Lineage(id.InfoHash) {
			byShard[shard] = append(byShard[shard], id)
		}
	}
	return t.each(func(shard fsm.Group) (err error) {
		if ids := byShard[shard]; len(ids) > 0 {
			_, err = torrent.Keep.Call(t.Caller, shard, &ids)
		}
		return err
	})
}

// Serve rests on a read, which only a leader with a majority answers.
func (t *torrentShards) Serve() bool {
	t.refused = t.refused || t.failure != nil || t.Admits != nil && !t.Admits()
	return !t.refused && t.each(func(shard fsm.Group) error {
		_, err := torrent.ReadServedTime.Call(t.Caller, shard, new(model.Period))
		return err
	})
}

func (t *torrentShards) HaveServed(sinceMs, forMs int64, destination fsm.Group) (last []outbox.BatchID, _ bool) {
	if t.failure != nil {
		return nil, false
	}
	last, t.failure = fsm.Steady(t.Layout, func() ([]outbox.BatchID, error) {
		marks, failures := fsm.AskEach(t.Together, t.Layout.TorrentGroups(), func(shard fsm.Group) (outbox.BatchID, error) {
			return t.markOnceServed(shard, sinceMs, forMs, destination)
		})
		if slices.Contains(marks, outbox.BatchID{}) {
			return nil, errors.Join(failures...)
		}
		return marks, nil
	})
	return last, len(last) > 0
}

// markOnceServed returns the shard's last batch for the destination, or the zero value if it has yet to serve for that long.
func (t *torrentShards) markOnceServed(shard fsm.Group, sinceMs, forMs int64, destination fsm.Group) (none outbox.BatchID, _ error) {
	served, err := torrent.ReadServedTime.Call(t.Caller, shard, &model.Period{FromMs: sinceMs})
	if err != nil || served.ServedMs < forMs {
		return none, err
	}
	marks, err := torrent.ReadMarks.Call(t.Caller, shard, &codec.Empty{})
	if err != nil {
		return none, err
	}
	// Asked about no window, a shard says whether it has findings in its archive that the mark leaves out.
	mark := outbox.Cursor{Destination: destination, Seq: marks[destination.Index()]}
	shelved, err := torrent.OwesFindings.Call(t.Caller, shard, &torrent.OwedRequest{Cursor: mark, ThroughStartMs: math.MinInt64 / 2})
	if err != nil || shelved {
		return none, err
	}
	return outbox.BatchID{Source: shard, Seq: mark.Seq}, nil
}
