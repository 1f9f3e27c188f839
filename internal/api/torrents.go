package api

import (
	"math"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// TorrentRef names a torrent.
type TorrentRef struct {
	InfoHash model.InfoHash `path:"info_hash" arg:"" help:"The info hash, in 40 hex digits."`
}

// Torrent is a torrent as registered.
type Torrent struct {
	directory.Torrent
	Name           string `json:"name,omitempty"`
	HasFile        bool   `json:"has_file" help:"Whether witnesses have its piece hashes."`
	Private        *bool  `json:"private" help:"Whether its file has the private flag, or null if that is not known."`
	Warning        string `json:"warning,omitempty"`
	DeletionReason string `json:"deletion_reason,omitempty"`
}

// WarningNotPrivate is said of a torrent whose file lacks the flag of BEP 27.
const WarningNotPrivate = "the file lacks private=1, so clients share it with outsiders by DHT and peer exchange, and its audits convict nobody"

// WarningNoSource is said when a private torrent's file is registered, and lacks that field.
const WarningNoSource = "the file has no source field, so another site's torrent may have the same info hash, and upload to that site's peers is held here"

func (s *Service) describeTorrent(t *directory.Torrent, deletionReason string) Torrent {
	described := Torrent{Torrent: *t, Name: s.Directory.TorrentName(t.InfoHash), HasFile: t.HasPieces(), DeletionReason: deletionReason}
	if t.Privacy != directory.PrivacyUnknown {
		described.Private = new(t.IsPrivate())
	}
	if t.Privacy == directory.Public {
		described.Warning = WarningNotPrivate
	}
	return described
}

func (s *Service) torrent(hash model.InfoHash) (Torrent, error) {
	t, reason, err := s.Directory.Torrent(hash)
	return s.describeTorrent(&t, reason), err
}

// CountedTorrent is a torrent and the size of its swarm, witnesses apart.
type CountedTorrent struct {
	Torrent
	model.Counts
	SeededMs int64 `json:"seeded_ms"`
}

// GetTorrent reads a torrent.
var GetTorrent = operation("torrents.get", "GET /v1/torrents/{info_hash}", ScopeRead, "A torrent, with its seeders, leechers, snatches and seeding time.",
	func(c call, r *TorrentRef) (CountedTorrent, error) { return c.countedTorrent(r.InfoHash) }, in(noRoom))

func (s *Service) countedTorrent(hash model.InfoHash) (CountedTorrent, error) {
	t, reason, err := s.Directory.Torrent(hash)
	if err != nil {
		return CountedTorrent{}, err
	}
	return fsm.Steady(s.Layout, func() (CountedTorrent, error) {
		var earlierMs int64
		layout := s.Layout()
		page, err := torrent.Peers.Call(s.Cluster, layout.TorrentGroup(hash), &torrent.PeersRequest{InfoHash: &hash, Limit: 1})
		if err == nil && new(s.Directory.Policy()).Follows(model.SeedingOutlastsSplits) {
			earlierMs, err = torrent.EarlierSeededMs(s.Cluster, layout, hash, s.Directory.RegisteredAtMs(hash))
		}
		return CountedTorrent{s.describeTorrent(&t, reason), page.Counts, model.Add(page.SeededMs, earlierMs)}, err
	})
}

// TorrentList is a page of torrents. The list ends with an empty page.
type TorrentList struct {
	Torrents []Torrent `json:"torrents"`
	Next     uint64    `json:"next"`
}

// ListTorrents lists torrents, for a site to compare with its own.
var ListTorrents = operation("torrents.list", "GET /v1/torrents", ScopeRead, "Torrents in order of arrival, deleted ones too.",
	func(c call, r *Listing) (TorrentList, error) {
		page, err := directory.ListTorrents.Call(c.Cluster, fsm.Directory, &directory.Page{After: r.After, Limit: directory.PageRowsMax})
		list := TorrentList{Next: r.After + uint64(len(page))}
		for _, t := range page {
			_, reason, _ := c.Directory.Torrent(t.InfoHash) // one that this copy lacks yet has no reason either
			list.Torrents = append(list.Torrents, c.describeTorrent(&t, reason))
		}
		return list, err
	})

// TorrentChange sets the fields that are given.
type TorrentChange struct {
	TorrentRef
	SiteID *uint64 `json:"site_id" help:"The site's own number for the torrent."`
	Name   *string `json:"name" help:"What the site calls the torrent."`
	Percentages
	Freeleech *bool             `json:"freeleech" help:"Whether download is free."`
	Neutral   *bool             `json:"neutral" help:"Whether neither upload nor download counts."`
	Status    *directory.Status `json:"status" help:"approved, pending, rejected or postponed. Only an approved torrent is served."`
	Owner     *model.MemberID   `json:"owner,omitempty" help:"The member who gets the site's owner_up_percent on it, or 0 for nobody."`
}

// ChangeTorrent changes a torrent.
var ChangeTorrent = operation("torrents.change", "PATCH /v1/torrents/{info_hash}", ScopeManage, "Change a torrent's multipliers or status, or its name or id on the site.",
	func(c call, r *TorrentChange) (Torrent, error) {
		if err := c.needRule(model.Promotions); err != nil && r.Owner != nil {
			return Torrent{}, err
		}
		if r.Owner != nil && *r.Owner > math.MaxInt64 {
			return Torrent{}, invalid("owner", "must be a member's id, or 0")
		}
		err := changeNamed(c, directory.ChangeNamedTorrent, &directory.TorrentChange{
			InfoHash: r.InfoHash, SiteID: r.SiteID, MultiplierChange: directory.MultiplierChange(r.Percentages), Freeleech: r.Freeleech, Neutral: r.Neutral,
			Status: r.Status, Owner: r.Owner,
		}, directory.Name{InfoHash: r.InfoHash}, r.Name)
		if err != nil {
			return Torrent{}, err
		}
		return c.torrent(r.InfoHash)
	})

// TorrentDeletion is a torrent to delete, and why.
type TorrentDeletion struct {
	TorrentRef
	Reason string `json:"reason" help:"What members' clients show after \"unregistered torrent\"."`
}

// DeleteTorrent unregisters a torrent.
var DeleteTorrent = operation("torrents.delete", "DELETE /v1/torrents/{info_hash}", ScopeManage,
	"Unregister a torrent. Claims already made still get their verdicts.",
	func(c call, r *TorrentDeletion) (Done, error) {
		if err := c.catchUpAfter(directory.DeleteTorrent.Do(c.Cluster, c.act, &directory.Deletion{InfoHash: r.InfoHash, Reason: r.Reason})); err != nil {
			return done(err)
		}
		return done(c.unlist(c.Layout.TorrentGroup(r.InfoHash)))
	})
