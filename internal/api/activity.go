package api

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/api/fanout"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// seedingReadsMax ends a page of seeding times early for a member with years of them.
const seedingReadsMax = 50

// SnatchList is a page of completed downloads.
type SnatchList struct {
	Completeness
	Snatches []ledger.Snatch `json:"snatches"`
}

// Snatches pages through a member's completed downloads.
var Snatches = operation("members.snatches", "GET /v1/members/{id}/snatches", ScopeRead, "Completed downloads, oldest first, until an empty page.",
	func(c call, r *MemberListing) (SnatchList, error) {
		completeness, err := c.caughtUp(r.ID)
		if err != nil {
			return SnatchList{}, err
		}
		page, err := askLedger(c.Service, r.ID, ledger.Snatches, &ledger.SnatchesRequest{Member: r.ID, After: r.After})
		return SnatchList{completeness, page}, err
	})

// SnatcherListing asks for a page of a torrent's snatchers.
type SnatcherListing struct {
	TorrentRef
	After model.MemberID `query:"after" help:"The last member already read."`
}

// SnatcherList is a page of the members that completed a torrent.
type SnatcherList struct {
	Completeness
	Snatchers []ledger.Snatcher `json:"snatchers"`
}

// Snatchers pages through the members that completed a torrent.
var Snatchers = operation("torrents.snatchers", "GET /v1/torrents/{info_hash}/snatchers", ScopeRead,
	"The members that completed it, by id, until an empty page.",
	func(c call, r *SnatcherListing) (SnatcherList, error) {
		if _, err := c.torrent(r.InfoHash); err != nil {
			return SnatcherList{}, err
		}
		lags, err := fanout.Each(c.Layout.MemberGroups(), c.Outboxes.await)
		if err != nil {
			return SnatcherList{}, err
		}
		pages, err := callEach(c.Service, c.Layout.MemberGroups(), ledger.Snatchers, &ledger.SnatchersRequest{InfoHash: r.InfoHash, After: r.After})
		all := slices.Concat(pages...)
		slices.SortFunc(all, func(a, b ledger.Snatcher) int { return cmp.Compare(a.Member, b.Member) })
		// Past one shard's page, that shard may have members that it left out.
		return SnatcherList{leastComplete(lags), all[:min(len(all), ledger.PageRowsMax)]}, err
	})

// SeedingListing asks for a member's seeding time on one torrent, or for a page of its torrents.
type SeedingListing struct {
	MemberRef
	InfoHash model.InfoHash `query:"info_hash" help:"Only this torrent."`
	After    model.InfoHash `query:"after" help:"The last info hash already read."`
}

// Seeding is a member's whole seeding time on one torrent.
type Seeding struct {
	InfoHash model.InfoHash `json:"info_hash"`
	SeededMs int64          `json:"seeded_ms"`
}

// SeedingList is a page of seeding times.
type SeedingList struct {
	Completeness
	Torrents []Seeding `json:"torrents"`
}

// MemberSeeding pages through a member's seeding time on each torrent.
var MemberSeeding = operation("members.seeding", "GET /v1/members/{id}/seeding", ScopeRead,
	"Seeding time on each torrent, by info hash, until an empty page.",
	func(c call, r *SeedingListing) (SeedingList, error) {
		completeness, err := c.caughtUp(r.ID)
		if err != nil {
			return SeedingList{}, err
		}
		request := ledger.StretchesRequest{
			Member: r.ID, After: ledger.Stretch{InfoHash: r.After, ThroughMs: math.MaxUint64},
			Through: model.InfoHash(bytes.Repeat([]byte{0xff}, len(r.After))),
		}
		if r.InfoHash != (model.InfoHash{}) {
			request.Through = r.InfoHash
			if r.InfoHash.Compare(r.After) > 0 {
				request.After = ledger.Stretch{InfoHash: r.InfoHash}
			}
		}
		torrents, err := c.sumStretches(request)
		return SeedingList{completeness, torrents}, err
	})

// sumStretches adds up whole torrents, as many as make a page.
func (s *Service) sumStretches(request ledger.StretchesRequest) (torrents []Seeding, _ error) {
	for reads := 1; ; reads++ {
		page, err := askLedger(s, request.Member, ledger.Stretches, &request)
		if err != nil {
			return nil, err
		}
		for _, request.After = range page {
			if len(torrents) == 0 || torrents[len(torrents)-1].InfoHash != request.After.InfoHash {
				if len(torrents) == ledger.PageRowsMax || reads > seedingReadsMax {
					return torrents, nil
				}
				torrents = append(torrents, Seeding{InfoHash: request.After.InfoHash})
			}
			torrents[len(torrents)-1].SeededMs += request.After.SeededMs
		}
		if len(page) < ledger.PageRowsMax {
			return torrents, nil
		}
	}
}
