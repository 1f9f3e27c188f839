package api

import (
	"cmp"
	"fmt"
	"net/http"

	"github.com/lanternhold/lanternhold/internal/api/fanout"
	"github.com/lanternhold/lanternhold/internal/api/held"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// heldUpload returns this node for package held, once the cluster follows a rule.
func (s *Service) heldUpload(rule model.Rule) (*held.Cluster, error) {
	return &held.Cluster{Caller: s.Cluster, Background: s.background(), Directory: s.Directory, Layout: s.Layout, NowMs: s.NowMs(), Epoch: s.Cluster.Epoch()}, s.needRule(rule)
}

// HeldStatement tells a site what a member may know of its held upload.
var HeldStatement = operation("members.held", "GET /v1/members/{id}/held", ScopeRead,
	"A member's held upload by torrent, with a stable code, the reason and what would release it. A site can show all of it to that member.",
	func(c call, r *HoldListing) (held.Statement, error) {
		cluster, err := c.heldUpload(model.HoldReasons)
		if err != nil {
			return held.Statement{}, err
		}
		return cluster.Statement(r.ID, r.After)
	}, eager)

// LinkRequest asks for a link to a member's statement.
type LinkRequest struct {
	MemberRef
	ExpiresIn string `query:"expires_in" placeholder:"DURATION" help:"How long the link works, such as 10m or 2d. The default is an hour, and the most 7 days."`
}

// HeldLink signs a link.
var HeldLink = operation("members.held_link", "GET /v1/members/{id}/held-link", ScopeRead,
	"A signed link to a page with that member's held upload, which needs no token and expires.",
	func(c call, r *LinkRequest) (held.Link, error) {
		lifetimeMs, ok := parseLifetime(r.ExpiresIn)
		if r.ExpiresIn == "" {
			lifetimeMs = held.LinkLifetimeMs
		} else if !ok || lifetimeMs > held.LinkLifetimeMsMax {
			return held.Link{}, invalid("expires_in", "must be a time such as 10m or 2d, from a second to 7 days")
		}
		member, err := c.Directory.Member(r.ID)
		if member.Erased {
			err = fsm.Refuse(fsm.Conflict, "member %d is erased", r.ID)
		}
		return held.NewSigner(c.OperatorToken).Sign(r.ID, c.NowMs()+lifetimeMs), cmp.Or(err, c.needRule(model.HoldReasons))
	}, in(noRoom))

// linkHolder is whoever has a link. All of them together get one token's share of the node.
var linkHolder = Principal{Name: "link", scopes: []Scope{ScopeRead}}

// OpenLink returns the member of a link's ticket. It asks no other node, so a wrong ticket costs next to nothing.
func (s *Service) OpenLink(ticket string) (model.MemberID, error) {
	return held.NewSigner(s.OperatorToken).Open(ticket, s.NowMs())
}

// StatementByLink is HeldStatement for the member of a link that OpenLink has taken.
func (s *Service) StatementByLink(r *http.Request, request *HoldListing) (held.Statement, error) {
	if err := s.Cluster.Barrier(fsm.Directory); err != nil {
		return held.Statement{}, err
	}
	// Whoever has a withdrawn operator's token can sign for a node that still runs with it.
	if member, _ := s.Directory.Member(request.ID); member.Erased || s.CheckOwnToken(false) != nil {
		return held.Statement{}, held.ErrBadLink
	}
	return HeldStatement.Run(s.ReadingFor(r), &linkHolder, request)
}

// The two steps of a release in bulk.
var (
	PreviewRelease = operation("held.preview", "POST /v1/held/preview", ScopeReview,
		"What a release of held bytes would pay, and what it would leave out. It pays nothing.",
		func(c call, r *held.Choice) (held.Preview, error) {
			cluster, err := c.heldUpload(model.StaffReleases)
			if err != nil {
				return held.Preview{}, err
			}
			cluster.Forecast = c.repricer().Forecast
			return cluster.Preview(r)
		}, readOnly, in(bulkRoom), slow)
	ReleaseHeld = operation("held.release", "POST /v1/held/release", ScopeModerate,
		"Pay the held bytes that a preview showed, each at its own multiplier. Standing and evidence stay. After a 503 the same request completes it.",
		func(c call, r *held.Order) (held.Receipt, error) {
			cluster, err := c.heldUpload(model.StaffReleases)
			if err != nil {
				return held.Receipt{}, err
			}
			return cluster.Release(r, c.act)
		}, slow)
)

// RankingListing asks for a page of a ranking of members.
type RankingListing struct {
	Standing string `query:"standing" help:"Only the members in this standing: good, suspect or convicted."`
	After    string `query:"after" help:"The previous page's next."`
}

// RankedMember is a row of a ranking.
type RankedMember struct {
	Member     model.MemberID `json:"member"`
	Name       string         `json:"name,omitempty"`
	Standing   judge.Standing `json:"standing"`
	Banned     bool           `json:"banned"`
	Disabled   bool           `json:"disabled,omitempty" help:"Whether the site has disabled the member."`
	Erased     bool           `json:"erased,omitempty"`
	InDoubt    int64          `json:"in_doubt" help:"Bytes that are held after their verdict."`
	Claimed    int64          `json:"claimed"`
	UnprovenMs int64          `json:"unproven_ms" help:"seeded_ms less verified_seeded_ms."`
	SeededMs   int64          `json:"seeded_ms"`
	StorageTotals
}

// Ranking is a page of members, the largest amount first.
type Ranking struct {
	Delay
	Count   int64          `json:"count" help:"How many members have any, on all pages."`
	Total   int64          `json:"total" help:"The sum of their amounts."`
	Next    string         `json:"next,omitempty" help:"The after of the next page, if there is one."`
	Members []RankedMember `json:"members" help:"Up to 200."`
}

// The rankings.
var (
	ListHeld = operation("held.list", "GET /v1/held", ScopeReview, "Members by the bytes that are held after their verdict.",
		func(c call, r *RankingListing) (Ranking, error) { return c.rank(r, ledger.RankingRequest{}) })
	ListUnprovenSeeding = operation("held.unproven_seeding", "GET /v1/unproven-seeding", ScopeReview, "Members by the seeding time that no storage audit supports.",
		func(c call, r *RankingListing) (Ranking, error) {
			return c.rank(r, ledger.RankingRequest{BySeeding: true})
		})
)

func (s *Service) rank(r *RankingListing, request ledger.RankingRequest) (Ranking, error) {
	var standing judge.Standing
	if request.Standings = ^uint8(0); r.Standing != "" {
		if standing.UnmarshalText([]byte(r.Standing)) != nil {
			return Ranking{}, invalid("standing", "must be good, suspect or convicted")
		}
		request.Standings = ledger.StandingBit(standing)
	}
	if r.After != "" && decodeRank(r.After, &request.After) != nil {
		return Ranking{}, invalid("after", "is not the next of a page of this list")
	}
	if err := s.needRule(model.StaffReleases); err != nil {
		return Ranking{}, err
	}
	shards, delay, err := fromServing(s.Layout.MemberGroups(), func(shard fsm.Group) (ledger.Ranking, error) {
		return ledger.ReadRanking(s.Cluster, shard, request)
	})
	if err != nil {
		return Ranking{}, err
	}
	var all ledger.Ranking
	for _, shard := range fanout.Present(shards) {
		all.Add(&shard)
	}
	ranking := Ranking{Delay: delay, Count: all.Count, Total: all.Sum}
	if len(all.Items) > ledger.RankedMax {
		all.Items = all.Items[:ledger.RankedMax]
		ranking.Next = encodeRank(all.Items[ledger.RankedMax-1])
	}
	ranking.Members, err = fanout.Each(all.Items, func(rank ledger.Rank) (RankedMember, error) {
		a, err := ledger.GetMember.Call(s.Cluster, s.Layout.MemberGroup(rank.Member), &rank.Member)
		listed, _ := s.Directory.Member(rank.Member) // an unknown one is neither disabled nor erased
		row := RankedMember{
			rank.Member, s.Directory.MemberName(rank.Member), a.Standing, a.Banned, listed.Disabled, listed.Erased, a.JudgedHeld(), a.Claimed,
			a.SeededMs - a.Storage.VerifiedMs, a.SeededMs, storageTotalsOf(&a.Storage),
		}
		row.Ports = nil
		return row, err
	})
	return ranking, err
}

const rankFormat = "%d.%d"

func encodeRank(rank ledger.Rank) string { return fmt.Sprintf(rankFormat, rank.Amount, rank.Member) }

func decodeRank(text string, rank *ledger.Rank) error {
	_, err := fmt.Sscanf(text+"\n", rankFormat+"\n", &rank.Amount, &rank.Member)
	return err
}
