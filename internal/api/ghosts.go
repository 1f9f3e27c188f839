package api

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/canary"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// GhostListing asks for a page of likely ghost leechers.
type GhostListing struct {
	After uint32 `query:"after" help:"How many members to skip."`
}

// GhostList is the likely ghost leechers.
type GhostList struct {
	Delay
	Count  int            `json:"count"`
	Ghosts []canary.Ghost `json:"ghosts" help:"Up to 200, the likeliest first."`
}

// HiddenDownloadList is one member's hidden downloads.
type HiddenDownloadList struct {
	Delay
	Downloads []canary.Case `json:"downloads" help:"The newest first."`
}

// HiddenDecision is staff's word on a member's open hidden downloads.
type HiddenDecision struct {
	MemberRef
	Torrents []model.InfoHash `json:"torrents" help:"The info hashes to decide on. The command line takes all that are open if you give none."`
	Reason   string           `json:"reason" required:"" help:"Why. It goes into the audit log."`
}

// The operations on hidden downloads.
var (
	ListGhosts = operation("ghosts.list", "GET /v1/ghosts", ScopeReview, "Members that probably download without reporting it, or whose peer lists have leaked.",
		func(c call, r *GhostListing) (GhostList, error) {
			list, err := c.hiddenDownloads(0)
			ghosts := canary.Rank(list.Downloads)
			return GhostList{list.Delay, len(ghosts), pageAfter(ghosts, r.After)}, err
		})
	HiddenDownloads = operation("hidden.list", "GET /v1/members/{id}/hidden-downloads", ScopeRead,
		"What canaries saw a member download beyond its reports, and what of that was charged, for 672 intervals.",
		func(c call, r *MemberRef) (HiddenDownloadList, error) { return c.hiddenDownloadsOf(r.ID) }, orScope(ScopeReview))
	ChargeHiddenDownloads = operation("hidden.charge", "POST /v1/members/{id}/hidden-downloads/charge", ScopeModerate,
		"Charge a member's open hidden downloads. Each torrent's next window does it, and the one after pays the seeders.",
		func(c call, r *HiddenDecision) (HiddenDownloadList, error) { return c.decideHidden(r, true) })
	DismissHiddenDownloads = operation("hidden.dismiss", "POST /v1/members/{id}/hidden-downloads/dismiss", ScopeModerate,
		"Close a member's open hidden downloads without a charge.",
		func(c call, r *HiddenDecision) (HiddenDownloadList, error) { return c.decideHidden(r, false) })
)

// hiddenDownloads returns everyone's for member zero. There are none below feature level 4.
func (s *Service) hiddenDownloads(member model.MemberID) (HiddenDownloadList, error) {
	if policy := s.Directory.Policy(); !policy.Follows(model.Canaries) {
		return HiddenDownloadList{}, nil
	}
	return fsm.Steady(s.Layout, func() (HiddenDownloadList, error) {
		shards, delay, err := fromServing(s.Layout().TorrentGroups(), func(group fsm.Group) (torrent.HiddenDownloadList, error) {
			return torrent.HiddenDownloads.Call(s.Cluster, group, new(member))
		})
		cases := slices.Concat(present(shards)...)
		slices.SortStableFunc(cases, func(a, b canary.Case) int { return cmp.Compare(b.FromMs, a.FromMs) })
		return HiddenDownloadList{delay, cases}, err
	})
}

func (c call) hiddenDownloadsOf(member model.MemberID) (HiddenDownloadList, error) {
	if _, err := c.Directory.Member(member); err != nil {
		return HiddenDownloadList{}, err
	}
	return c.hiddenDownloads(member)
}

// decideHidden logs the decision before any shard has it, so that no charge goes unlogged.
func (c call) decideHidden(r *HiddenDecision, charge bool) (HiddenDownloadList, error) {
	list, err := c.hiddenDownloadsOf(r.ID)
	if err := cmp.Or(err, directory.CheckText("reason", r.Reason, 1, directory.ReasonBytesMax), list.failure()); err != nil {
		return list, err
	}
	if len(r.Torrents) == 0 {
		return list, invalid("torrents", "must name at least one open hidden download")
	}
	open := byGroup[model.InfoHash]{}
	for _, k := range list.Downloads {
		chosen := slices.Contains(r.Torrents, k.InfoHash)
		dismissible := !charge && k.Undecided()
		if chosen && (k.Open > 0 || dismissible) {
			open.add(c.Layout().TorrentGroup(k.InfoHash), k.InfoHash)
		}
	}
	if len(open) == 0 && !c.repeated() {
		return list, fsm.Refuse(fsm.Conflict, "member %d has no such open hidden download", r.ID)
	}
	if err := c.note(); err != nil {
		return list, err
	}
	_, err = each(slices.Sorted(maps.Keys(open)), func(shard fsm.Group) (any, error) {
		return torrent.DecideHiddenDownloads.Call(c.Cluster, shard, &torrent.HiddenDecision{Member: r.ID, Torrents: open[shard], Charge: charge})
	})
	if err != nil {
		return list, err
	}
	return c.hiddenDownloads(r.ID)
}
