package api

import (
	"cmp"
	"errors"
	"slices"

	"github.com/lanternhold/lanternhold/internal/api/fanout"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const feedCursorVersion = 1

// FeedRequest asks for the changes after a cursor.
type FeedRequest struct {
	After string `query:"after" help:"The previous page's next. Without it the feed starts from the beginning."`
}

// Activity is a snatch or a stretch of seeding on one torrent.
type Activity struct {
	ledger.Activity
	SiteID uint64 `json:"site_id,omitempty" help:"The site's own number for the torrent."`
}

// Transfer is one rise of a member's totals.
type Transfer struct {
	ledger.Transfer
	SiteID     uint64      `json:"site_id,omitempty" help:"The site's own number for the torrent."`
	PairTotals *PairTotals `json:"pair_totals,omitempty" help:"The member's totals on this torrent with this transfer. Absent from a transfer that is older than those totals."`
}

// FeedPage is what has changed.
type FeedPage struct {
	Delayed   bool           `json:"delayed,omitempty" help:"Whether a shard is down or catching up, so that announces that are over 5 s old may be missing. Later pages have them."`
	ThroughMs int64          `json:"complete_through,omitempty" help:"With delayed, the time before which this page's totals lack no announce, if this node knows one."`
	Members   []Totals       `json:"members" help:"The running totals of each member that changed."`
	Activity  []Activity     `json:"activity"`
	Outages   []model.Period `json:"outages" help:"Times in which some announces were refused. They may overlap."`
	Transfers []Transfer     `json:"transfers" help:"Each rise of a member's totals with its torrent, once, while the setting transfer_feed is on."`
	Next      string         `json:"next"`
	More      bool           `json:"more" help:"Whether more is waiting now, or may be in a shard that is delayed."`
	Gap       bool           `json:"gap" help:"Whether activity or outages older than 30 days, or transfers older than 7, were skipped. Totals never are."`
	Restored  bool           `json:"restored" help:"Whether the cursor came from before a restore. Every member is then sent again, and totals may be lower."`
}

// shardPage is one member shard's changes, and what the shard lacked just before they were read.
type shardPage struct {
	ledger.FeedPage
	lag lag
}

func completeThroughMs(pages []shardPage) int64 {
	return slices.MinFunc(pages, func(a, b shardPage) int { return cmp.Compare(a.lag.throughMs, b.lag.throughMs) }).lag.throughMs
}

type feedCursor struct {
	epoch     uint64 // of the cluster that handed it out
	shards    []ledger.FeedCursor
	transfers []ledger.TransferCursor
	lineage   directory.Lineage
}

func (f *feedCursor) Code(c *codec.Coder) {
	codec.Version(c, "feed cursor", feedCursorVersion)
	codec.Uint(c, &f.epoch)
	codec.Slice(c, &f.shards)
	if codec.Tail(c, f.lineage != 0 || slices.ContainsFunc(f.transfers, func(t ledger.TransferCursor) bool { return t != 0 })) {
		codec.Slice(c, &f.transfers)
	} else if c.Decoding() {
		f.transfers = make([]ledger.TransferCursor, len(f.shards))
	}
	if codec.Tail(c, f.lineage != 0) {
		f.lineage.Code(c)
	}
}

// readThroughMs is about how far the cursor's holder has come, given what it had yet to read.
// The latest position counts, since that of a quiet shard is old without anyone being late.
func (f *feedCursor) readThroughMs(unread []shardPage, nowMs int64) (atMs int64) {
	if !slices.ContainsFunc(unread, func(page shardPage) bool { return len(page.Accounts) > 0 }) {
		return nowMs
	}
	for i := range f.shards {
		atMs = max(atMs, f.shards[i].AtMs())
	}
	return atMs
}

// merge leaves one position, which is the earliest of all.
func (f *feedCursor) merge() {
	earliest := slices.MinFunc(f.shards, func(a, b ledger.FeedCursor) int { return cmp.Compare(a.Events, b.Events) })
	f.shards, f.transfers = []ledger.FeedCursor{earliest}, []ledger.TransferCursor{slices.Min(f.transfers)}
}

func (s *Service) openCursor(text string) (cursor feedCursor, restored bool, _ error) {
	shards := s.Layout().MemberShards
	if text == "" {
		return feedCursor{s.Cluster.Epoch(), make([]ledger.FeedCursor, shards), make([]ledger.TransferCursor, shards), s.Directory.Lineage()}, false, nil
	}
	damage := decodeCursor(text, &cursor)
	if err := s.followLineage(&cursor.lineage); err != nil && damage == nil {
		return cursor, false, err
	}
	if had := len(cursor.shards); had > 0 && had == len(cursor.transfers) && cursor.epoch != s.Cluster.Epoch() {
		if shards%had != 0 {
			cursor.merge() // it is of shards that an earlier restore made, and this one has not
			had = 1
		}
		// The restore may have divided each member shard, whose parts go on from its position.
		cursor.shards, cursor.transfers = slices.Repeat(cursor.shards, shards/had), slices.Repeat(cursor.transfers, shards/had)
	}
	if damage != nil || len(cursor.shards) != shards || len(cursor.transfers) != shards {
		return cursor, false, invalid("after", "is not a cursor of this cluster's feed")
	}
	if cursor.epoch == s.Cluster.Epoch() {
		return cursor, false, nil
	}
	sharedUntilMs := s.Directory.SharedUntilMs(cursor.epoch)
	cursor.epoch = s.Cluster.Epoch()
	for i := range cursor.shards {
		cursor.shards[i].RewindForRestore(sharedUntilMs)
		cursor.transfers[i].RewindForRestore(sharedUntilMs)
	}
	return cursor, true, nil
}

// Feed is the change feed.
var Feed = operation("feed", "GET /v1/feed", ScopeFeed, "Changes of credit, downloads, snatches, seeding time, standings and outages.",
	func(c call, r *FeedRequest) (feed FeedPage, _ error) {
		cursor, restored, err := c.openCursor(r.After)
		feed.Restored = restored
		if err != nil {
			return feed, err
		}
		pages, delay, err := c.readTotals(cursor.shards)
		if err != nil {
			return feed, err
		}
		c.NoteConsumer(StreamFeed, cursor.readThroughMs(fanout.Present(pages), c.NowMs()))
		feed.Delayed = delay.Delayed
		for i, page := range pages {
			if page == nil {
				continue // its place in the cursor stays
			}
			for j := range page.Accounts {
				feed.Members = append(feed.Members, totalsOf(&page.Accounts[j]))
			}
			for _, activity := range page.Activity {
				siteID := cmp.Or(activity.AnnouncedUnder, c.Directory.SiteIDs(activity.InfoHash).At(activity.AtMs))
				feed.Activity = append(feed.Activity, Activity{activity, siteID})
			}
			feed.Outages = append(feed.Outages, page.Outages...)
			feed.Delayed = feed.Delayed || page.lag.late()
			cursor.shards[i], feed.More, feed.Gap = page.Next, feed.More || page.More, feed.Gap || page.Gap
		}
		if c.Directory.Policy().TransferFeed {
			err = c.addTransfers(&feed, cursor.transfers, pages)
		}
		if feed.Delayed {
			feed.ThroughMs = completeThroughMs(fanout.Present(pages))
		}
		feed.Next, feed.More = encodeCursor(&cursor), Delay{feed.Delayed}.more(r.After, feed.More)
		return feed, err
	}, in(streamRoom))

func (c call) readTotals(cursors []ledger.FeedCursor) ([]*shardPage, Delay, error) {
	position := func(group fsm.Group) uint64 {
		return min(cursors[group.Index()].Accounts, cursors[group.Index()].Events)
	}
	read := func(group fsm.Group) (shardPage, int, error) {
		lag := c.Outboxes.state(group)
		page, err := ledger.ReadFeed.Call(c.Cluster, group, &cursors[group.Index()])
		return shardPage{page, lag}, len(page.Accounts) + len(page.Activity) + len(page.Outages), err
	}
	return inTurns(c.Layout.MemberGroups(), position, read, func(group fsm.Group) shardPage {
		return shardPage{ledger.FeedPage{Next: cursors[group.Index()], More: true}, c.Outboxes.state(group)}
	})
}

// transferPage is one shard's transfers. failure is that of completing them, which delays them alone.
type transferPage struct {
	ledger.TransferPage
	named   []Transfer
	failure error
}

func (c call) readTransfers(shard fsm.Group, after ledger.TransferCursor) (page transferPage, err error) {
	if page.TransferPage, err = ledger.ReadTransfers.Call(c.Cluster, shard, &after); err != nil {
		return page, err
	}
	if page.named, page.failure = c.withSiteIDs(page.Transfers); page.failure == nil && page.HasTotals {
		page.failure = c.addPairTotals(shard, page.named, page.Next)
	}
	return page, nil
}

// addTransfers moves the cursors on, of the shards that gave their totals.
func (c call) addTransfers(feed *FeedPage, cursors []ledger.TransferCursor, totals []*shardPage) error {
	position := func(group fsm.Group) uint64 { return uint64(cursors[group.Index()]) }
	read := func(group fsm.Group) (transferPage, int, error) {
		if totals[group.Index()] == nil {
			return transferPage{}, 0, fsm.ErrUnavailable
		}
		page, err := c.readTransfers(group, cursors[group.Index()])
		return page, len(page.Transfers), err
	}
	pages, delay, err := inTurns(c.Layout.MemberGroups(), position, read, func(group fsm.Group) transferPage {
		return transferPage{TransferPage: ledger.TransferPage{Next: cursors[group.Index()], More: true}}
	})
	if err != nil {
		return err
	}
	feed.Delayed = feed.Delayed || delay.Delayed
	for i, page := range pages {
		if page == nil {
			continue
		}
		if errors.Is(page.failure, fsm.ErrUnavailable) {
			feed.Delayed = true
			continue
		}
		if page.failure != nil {
			return page.failure
		}
		feed.Transfers = append(feed.Transfers, page.named...)
		cursors[i], feed.More, feed.Gap = page.Next, feed.More || page.More, feed.Gap || page.Gap
	}
	return nil
}
