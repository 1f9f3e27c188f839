package api

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/lanternhold/lanternhold/internal/api/fanout"
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

// ShardCount is how many torrent shards there should be.
type ShardCount struct {
	TorrentShards int `json:"torrent_shards" required:"" placeholder:"N" help:"The present number times 2, 4, 8 and so on."`
}

// SplitShards returns once the roster has the request. The shards then split one by one, whichever nodes fail.
var SplitShards = operation("cluster.split", "PUT /v1/cluster/torrent-shards", ScopeAdmin,
	"Begin to split the torrent shards while they serve. It is done when the cluster's status has as many.",
	func(c call, r *ShardCount) (Done, error) {
		if policy := c.Directory.Policy(); !policy.Follows(model.SplitShards) {
			return done(fsm.Refuse(fsm.Conflict, "a split needs feature level %d, and the cluster is at level %d", model.SplitShards, policy.FeatureLevel()))
		}
		if err := c.Cluster.Barrier(fsm.Roster); err != nil {
			return done(err)
		}
		if err := checkSplit(c.Layout(), r.TorrentShards); err != nil {
			return done(invalid("torrent_shards", "%v", err))
		}
		if err := c.checkNamesAreUnused(r.TorrentShards); err != nil {
			return done(err)
		}
		return done(c.delegate(fsm.Roster, func(ticket fsm.Ticket) error {
			request := roster.ShardsWanted{Ticket: ticket, Request: roster.ShardCount(r.TorrentShards)}
			if _, err := roster.WantShards.Call(c.Cluster, fsm.Roster, &request); err != nil {
				return err
			}
			return c.Cluster.Barrier(fsm.Roster) // so that this node's status shows the work that is left
		}))
	}, ofRoster)

// checkNamesAreUnused refuses new shards from which a member shard has already taken batches, since it would drop theirs as repeats.
// A restore by 0.7.0 or earlier can have left such a cursor.
func (c call) checkNamesAreUnused(count int) error {
	cursors, err := fanout.Each(c.Layout.MemberGroups(), func(shard fsm.Group) (outbox.Seqs, error) {
		return ledger.ReadCursors.Call(c.Cluster, shard, &codec.Empty{})
	})
	if err != nil {
		return err
	}
	status, err := c.currentStatus() // after the cursors, so that it has every split that they have seen
	if err != nil {
		return err
	}
	for _, seqs := range cursors {
		for index := max(c.Layout().TorrentShards, status.WantedShards); index < min(count, len(seqs)); index++ {
			if seqs[index] > 0 {
				return fsm.Refuse(fsm.Conflict, "an earlier salvage lost a shard named %s, and a new one's announces would pass for its repeats. "+
					"Take a backup and restore it with this release, which can also raise the number of shards", fsm.NewGroup(fsm.KindTorrent, index))
			}
		}
	}
	return nil
}

// checkSplit says which numbers of torrent shards a layout can reach, unless count is one.
func checkSplit(layout fsm.Layout, count int) error {
	var choices []string
	for n := layout.Modulus(); n <= fsm.ShardsMax; n *= 2 {
		if n == count {
			return nil
		}
		choices = append(choices, strconv.Itoa(n))
	}
	return fmt.Errorf("must be one of %s", strings.Join(choices, ", "))
}
