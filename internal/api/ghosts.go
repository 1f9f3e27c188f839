package api

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/lanternhold/lanternhold/internal/api/fanout"
	"github.com/lanternhold/lanternhold/internal/core/canary"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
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
	// These answer a decision.
	Ordered   int64 `json:"ordered,omitempty" help:"The most that this decision charges, beyond earlier orders and before multipliers."`
	Cancelled int64 `json:"cancelled,omitempty" help:"The most that was ordered, and that this dismissal keeps from being charged."`
}

// HiddenDecision is staff's word on a member's open hidden downloads.
type HiddenDecision struct {
	MemberRef
	Torrents []model.InfoHash `json:"torrents" help:"The info hashes to decide on. The command line takes all that are open if you give none."`
	UpTo     []int64          `json:"up_to,omitempty" help:"For each of torrents, the sum of the charged and open bytes that you read. A charge then takes no more, even if the case has grown."`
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
		cases := slices.Concat(fanout.Present(shards)...)
		slices.SortStableFunc(cases, func(a, b canary.Case) int { return cmp.Compare(b.FromMs, a.FromMs) })
		return HiddenDownloadList{Delay: delay, Downloads: cases}, err
	})
}

func (c call) hiddenDownloadsOf(member model.MemberID) (HiddenDownloadList, error) {
	if _, err := c.Directory.Member(member); err != nil {
		return HiddenDownloadList{}, err
	}
	list, err := c.hiddenDownloads(member)
	for i := range list.Downloads {
		if k := &list.Downloads[i]; k.Priced && !k.WhollyOrdered {
			k.OpenCost = min(k.OpenCost, c.chargePercentMax(member, k.InfoHash).Of(k.Open))
		}
	}
	return list, err
}

func (r *HiddenDecision) check() error {
	switch {
	case len(r.Torrents) == 0:
		return invalid("torrents", "must name at least one open hidden download")
	case len(r.Torrents) > torrent.HiddenDownloadsMax:
		return invalid("torrents", "may name at most %d", torrent.HiddenDownloadsMax)
	case len(r.UpTo) > 0 && (len(r.UpTo) != len(r.Torrents) || slices.Min(r.UpTo) < 0):
		return invalid("up_to", "must have one number of bytes for each of torrents")
	}
	return nil
}

// plan returns the bound of each torrent's charge, and by how much the decision changes what is ordered.
// It reports whether any of the cases can be decided.
func (r *HiddenDecision) plan(cases []canary.Case, charge bool) (upTo []int64, bytes int64, open bool) {
	byHash := map[model.InfoHash]canary.Case{}
	for _, k := range cases {
		byHash[k.InfoHash] = k
	}
	for i, hash := range r.Torrents {
		k := byHash[hash]
		delete(byHash, hash)
		if upTo = append(upTo, k.Total()); len(r.UpTo) > 0 {
			upTo[i] = min(upTo[i], r.UpTo[i])
		}
		more := max(0, upTo[i]-k.Charged)
		switch open = open || more > 0 || !charge && k.Undecided(); {
		case !charge:
			bytes = -model.Add(-bytes, k.OrderedBytes)
		case !k.WhollyOrdered:
			bytes = model.Add(bytes, max(0, more-k.OrderedBytes))
		}
	}
	return upTo, bytes, open
}

// decideHidden logs the decision before any shard has it, so that no charge goes unlogged.
func (c call) decideHidden(r *HiddenDecision, charge bool) (HiddenDownloadList, error) {
	list, err := c.hiddenDownloadsOf(r.ID)
	if err := cmp.Or(err, directory.CheckText("reason", r.Reason, 1, directory.ReasonBytesMax), list.failure(), r.check()); err != nil {
		return list, err
	}
	upTo, bytes, open := r.plan(list.Downloads, charge)
	if !open && !c.repeated() {
		return list, fsm.Refuse(fsm.Conflict, "member %d has no such open hidden download", r.ID)
	}
	order := ledger.MemberCorrection{Member: r.ID, Actor: c.act.Actor, Reason: r.Reason}
	if order.Download = bytes; charge {
		c.act.Detail = fmt.Sprintf(`{"bytes":%d,%s`, bytes, strings.TrimPrefix(c.act.Detail, "{"))
	} else if bytes != 0 {
		c.act.Detail = fmt.Sprintf(`{"cancelled_bytes":%d,%s`, -bytes, strings.TrimPrefix(c.act.Detail, "{"))
	}
	ticket, err := c.noteHidden(&order)
	if err != nil {
		return list, err
	}
	// Every torrent gets the ticket, so that no later attempt reaches a case that has opened since.
	places := fanout.ByGroup[int]{}
	for i, hash := range r.Torrents {
		places.Add(c.Layout().TorrentGroup(hash), i)
	}
	_, err = fanout.Each(slices.Sorted(maps.Keys(places)), func(shard fsm.Group) (any, error) {
		decision := torrent.HiddenDecision{Member: r.ID, Charge: charge, Ticket: ticket}
		for _, i := range places[shard] {
			decision.Torrents, decision.UpTo = append(decision.Torrents, r.Torrents[i]), append(decision.UpTo, upTo[i])
			decision.PercentsMax = append(decision.PercentsMax, c.chargePercentMax(r.ID, r.Torrents[i]))
		}
		return torrent.DecideHiddenDownloads.Call(c.Cluster, shard, &decision)
	})
	if list = (HiddenDownloadList{}); err == nil && (c.who.Can(ScopeRead) || c.who.Can(ScopeReview)) {
		list, err = c.hiddenDownloadsOf(r.ID)
	}
	list.Ordered, list.Cancelled = max(0, bytes), max(0, -bytes)
	return list, err
}

// chargePercentMax keeps a surcharge that has ended out of a charge. It may have been a blunder, and no repricing reaches so late a charge.
func (s *Service) chargePercentMax(member model.MemberID, hash model.InfoHash) model.Percent {
	if today, err := s.Directory.Terms(member, hash); err == nil && today.DownPercent.Millionths() > model.Million {
		return today.DownPercent
	}
	return 100
}

// noteHidden logs a decision, adds any order or cancellation to the member's history, and returns the ticket that all attempts share.
// That is zero below feature level 5.
func (c call) noteHidden(order *ledger.MemberCorrection) (ticket fsm.Ticket, err error) {
	if !new(c.Directory.Policy()).Follows(model.ChargesByStaff) {
		return 0, c.note()
	}
	err = c.delegate(c.Layout().MemberGroup(order.Member), func(issued fsm.Ticket) error {
		if ticket = issued; ticket == 0 {
			return errBegunEarlier
		}
		if order.Download == 0 {
			return nil
		}
		_, err := askLedger(c.Service, order.Member, ledger.NoteChargeOrder, &ledger.FencedCorrection{Ticket: ticket, Request: *order})
		return err
	})
	return ticket, err
}
