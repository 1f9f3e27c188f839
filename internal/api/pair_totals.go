package api

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// PairTotals is what a member has done on one torrent.
type PairTotals struct {
	SinceMs int64 `json:"since" help:"When these totals began at zero. It is the same for all of a member's torrents."`
	ledger.PairTotals
}

// addPairTotals gives each of a page's transfers its pair's totals. The page ends at through.
func (c call) addPairTotals(shard fsm.Group, transfers []Transfer, through ledger.TransferCursor) error {
	pairs := make([]ledger.Pair, len(transfers))
	for i := range transfers {
		pairs[i] = transfers[i].Pair()
	}
	slices.SortFunc(pairs, ledger.Pair.Compare)
	latest := map[ledger.Pair]PairTotals{}
	for pairs = slices.Compact(pairs); len(pairs) > 0; {
		read, err := ledger.ReadPairs.Call(c.Cluster, shard, &ledger.PairsRequest{Through: through, Pairs: pairs[:min(len(pairs), ledger.RangesAtOnceMax)]})
		if err != nil {
			return err
		}
		for _, sum := range read.Sums {
			latest[sum.Pair] = PairTotals{read.SinceMs, sum.Totals}
		}
		c.writeSubtotals(shard, read)
		pairs = pairs[len(read.Sums):]
	}
	for i := range slices.Backward(transfers) {
		t := &transfers[i]
		totals := latest[t.Pair()]
		t.PairTotals = &totals
		latest[t.Pair()] = PairTotals{totals.SinceMs, totals.Before(&t.Transfer)}
	}
	return nil
}

// writeSubtotals shortens the next reads of the pairs that took long.
func (c call) writeSubtotals(shard fsm.Group, read ledger.PairSums) {
	read.Sums = slices.DeleteFunc(slices.Clone(read.Sums), func(sum ledger.PairSum) bool { return !sum.Long })
	if len(read.Sums) > 0 {
		_, _ = ledger.WriteSubtotals.Call(c.Cluster, shard, &read) // the next read tries again
	}
}

// TorrentTotalsListing asks for a page of a member's torrents.
type TorrentTotalsListing struct {
	MemberRef
	After model.InfoHash `query:"after" help:"The last info hash already read."`
}

// TorrentTotals is a member's totals on one torrent.
type TorrentTotals struct {
	InfoHash model.InfoHash `json:"info_hash"`
	SiteID   uint64         `json:"site_id,omitempty" help:"The site's own number for the torrent."`
	PairTotals
}

// TorrentTotalsList is a page of a member's totals by torrent.
type TorrentTotalsList struct {
	Completeness
	Torrents []TorrentTotals `json:"torrents"`
}

// MemberTorrents pages through a member's totals on each torrent.
var MemberTorrents = operation("members.torrents", "GET /v1/members/{id}/torrents", ScopeRead,
	"Totals on each torrent, by info hash, until an empty page. They are kept while the setting transfer_feed is on.",
	func(c call, r *TorrentTotalsListing) (list TorrentTotalsList, err error) {
		if !new(c.Directory.Policy()).Follows(model.TotalsByTorrent) {
			return list, fsm.Refuse(fsm.Conflict, "totals by torrent need feature level 4")
		}
		if list.Completeness, err = c.caughtUp(r.ID); err != nil {
			return list, err
		}
		page, err := askLedger(c.Service, r.ID, ledger.ListPairs, &ledger.Pair{Member: r.ID, InfoHash: r.After})
		for _, sum := range page.Sums {
			siteID := c.Directory.SiteIDs(sum.InfoHash).At(c.NowMs())
			list.Torrents = append(list.Torrents, TorrentTotals{sum.InfoHash, siteID, PairTotals{page.SinceMs, sum.Totals}})
		}
		c.writeSubtotals(c.Layout.MemberGroup(r.ID), page)
		return list, err
	})
