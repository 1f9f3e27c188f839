package api

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
)

const (
	casesListedMax = 200
	// A ring's shared swarms are looked for among the latest verdicts of its first members.
	ringMembersSearchedMax = 100
	ringVerdictsSearched   = 300
	ringSwarmsListedMax    = 30
)

// Case is one member, or one ring, that is not in good standing.
type Case struct {
	// ID is the lowest member id. Any member's id finds the case.
	ID        model.MemberID   `json:"id"`
	Standing  judge.Standing   `json:"standing" help:"The worst of its members'."`
	Withheld  int64            `json:"withheld" help:"Bytes held after their verdict, or forfeited, and not paid for since."`
	Undecided int64            `json:"undecided" help:"The part of withheld whose members are not banned, or wait for staff."`
	Claimed   int64            `json:"claimed"`
	Convicted int              `json:"convicted"`
	Banned    int              `json:"banned"`
	Referral  judge.Referral   `json:"referral,omitempty" help:"The most pressing of its members'."`
	Members   []model.MemberID `json:"members"`
	Reason    string           `json:"reason"`
	Seen      string           `json:"seen,omitempty" help:"For a decision on a case of one member, as in its evidence."`
}

// CaseList is the open cases.
type CaseList struct {
	Delay
	Open     int    `json:"open"`
	Closed   int    `json:"closed" help:"Cases whose members are all banned."`
	WithBans int    `json:"with_bans" help:"Cases, open or closed, that have a banned member."`
	Referred int    `json:"referred" help:"Open cases that wait for staff: earlier convictions, members that need a new passkey, and those that failed audits which were not dialled by uTP."`
	Cases    []Case `json:"cases" help:"Up to 200 open ones, by withheld bytes."`
}

// CaseListing asks for a page of cases.
type CaseListing struct {
	After    uint32 `query:"after" help:"How many cases to skip."`
	Referred bool   `query:"referred" help:"List only the cases that wait for staff."`
	Banned   bool   `query:"banned" help:"List only the cases with a banned member, closed ones too."`
}

// ListCases ranks the cases.
var ListCases = operation("cases.list", "GET /v1/cases", ScopeReview, "Open cases, by withheld bytes. A ring is one case.",
	func(c call, r *CaseListing) (list CaseList, _ error) {
		groups, delay, err := c.caseGroups()
		list.Delay = delay
		policy := c.Directory.Policy()
		for _, group := range groups {
			summary, referred := caseOf(group, &policy), slices.ContainsFunc(group, waitsForStaff)
			closed := summary.Banned == len(group) && !referred
			if closed {
				list.Closed++
			} else {
				list.Open++
			}
			if summary.Banned > 0 {
				list.WithBans++
			}
			if referred {
				list.Referred++
			}
			if (referred || !r.Referred) && (r.Banned && summary.Banned > 0 || !r.Banned && !closed) {
				list.Cases = append(list.Cases, summary)
			}
		}
		slices.SortStableFunc(list.Cases, func(a, b Case) int { return cmp.Compare(b.Undecided, a.Undecided) })
		list.Cases = pageAfter(list.Cases, r.After)
		return list, err
	})

func pageAfter[T any](items []T, after uint32) []T {
	items = items[min(len(items), int(after)):]
	return items[:min(len(items), casesListedMax)]
}

// waitsForStaff is true of an earlier conviction even if the member is banned for it.
func waitsForStaff(a *ledger.Account) bool {
	return a.Referral() == ruling.ReferralEarlierConviction || (a.Referral() == ruling.ReferralNewPasskey || a.Referral() == ruling.ReferralNotDialled) && !a.Banned
}

// flagged returns each member shard's accounts that are not in good standing, as fromServing does.
func (s *Service) flagged() ([]*[]ledger.Account, Delay, error) {
	return fromServing(s.Layout.MemberGroups(), func(group fsm.Group) ([]ledger.Account, error) {
		return pipeline.Flagged(s.Cluster, group)
	})
}

func (s *Service) caseGroups() ([][]*ledger.Account, Delay, error) {
	shards, delay, err := s.flagged()
	flagged := slices.Concat(present(shards)...)
	accounts, partners := map[model.MemberID]*ledger.Account{}, map[model.MemberID][]model.MemberID{}
	for i := range flagged {
		accounts[flagged[i].Member], partners[flagged[i].Member] = &flagged[i], flagged[i].Partners()
	}
	var groups [][]*ledger.Account
	for _, ids := range judge.Cases(partners) {
		group := make([]*ledger.Account, len(ids))
		for i, id := range ids {
			group[i] = accounts[id]
		}
		groups = append(groups, group)
	}
	return groups, delay, err
}

func caseOf(group []*ledger.Account, policy *model.Policy) Case {
	summary := Case{ID: group[0].Member, Reason: group[0].Reason(policy)}
	for _, a := range group {
		summary.Members = append(summary.Members, a.Member)
		summary.Standing, summary.Referral = max(summary.Standing, a.Standing), ruling.MorePressing(summary.Referral, a.Referral())
		summary.Withheld, summary.Claimed = model.Add(summary.Withheld, a.Withheld()), model.Add(summary.Claimed, a.Claimed)
		if a.Standing == judge.Convicted {
			summary.Convicted++
		}
		if a.Banned {
			summary.Banned++
		}
		if !a.Banned || waitsForStaff(a) {
			summary.Undecided = model.Add(summary.Undecided, a.Withheld())
		}
	}
	if len(group) == 1 {
		summary.Seen = seenOf(group[0])
	} else {
		summary.Reason = fmt.Sprintf("Upload that nobody received follows these %d members from swarm to swarm. "+
			"Turning up together convicts nobody: %d of them are convicted, each on evidence of its own.", len(group), summary.Convicted)
	}
	return summary
}

// Dossier is a member's totals and the case against it.
type Dossier struct {
	Totals
	Withheld int64            `json:"withheld" help:"Bytes held after their verdict, or forfeited, and not paid for since."`
	Reason   string           `json:"reason"`
	Evidence judge.Evidence   `json:"evidence"`
	Partners []model.MemberID `json:"partners" help:"Members whom the same gaps have followed."`
	Seen     string           `json:"seen" help:"Give this with a decision, so that it is refused if the member has changed since."`
}

func dossierOf(a *ledger.Account, policy *model.Policy) Dossier {
	return Dossier{totalsOf(a), a.Withheld(), a.Reason(policy), a.Evidence(policy), a.Partners(), seenOf(a)}
}

func seenOf(a *ledger.Account) string { return encodeCursor(new(ledger.SeenOf(a))) }

// SharedSwarm is a torrent in which members of a case had bytes held.
type SharedSwarm struct {
	InfoHash      model.InfoHash   `json:"info_hash"`
	Held          int64            `json:"held" help:"What their verdicts did not credit."`
	Members       []model.MemberID `json:"members"`
	WindowStartMs int64            `json:"window_start" help:"That of the latest such verdict."`
}

// CaseFile is a case in full.
type CaseFile struct {
	Delay
	Case
	Standings []Dossier     `json:"standings" help:"Each member's own evidence, by withheld bytes."`
	Swarms    []SharedSwarm `json:"swarms" help:"The 30 with most of them, among the latest 300 verdicts of the 100 members with most withheld."`
}

// GetCase reads the case that a member is in.
var GetCase = operation("cases.get", "GET /v1/cases/{id}", ScopeReview, "The case that a member is in: each one's evidence, and the swarms that they share.",
	func(c call, r *MemberRef) (file CaseFile, _ error) {
		groups, delay, err := c.caseGroups()
		if file.Delay = delay; err != nil {
			return file, err
		}
		i := slices.IndexFunc(groups, func(group []*ledger.Account) bool {
			return slices.ContainsFunc(group, func(a *ledger.Account) bool { return a.Member == r.ID })
		})
		if i < 0 && delay.Delayed {
			return file, fmt.Errorf("%w: member %d is in no case of the shards that answer", fsm.ErrUnavailable, r.ID)
		} else if i < 0 {
			return file, fsm.Refuse(fsm.NotFound, "member %d is in no case", r.ID)
		}
		group, policy := groups[i], c.Directory.Policy()
		file.Case = caseOf(group, &policy)
		slices.SortStableFunc(group, func(a, b *ledger.Account) int { return cmp.Compare(b.Withheld(), a.Withheld()) })
		for _, a := range group {
			file.Standings = append(file.Standings, dossierOf(a, &policy))
		}
		file.Swarms, err = c.sharedSwarms(group[:min(len(group), ringMembersSearchedMax)])
		return file, err
	})

func (s *Service) sharedSwarms(group []*ledger.Account) ([]SharedSwarm, error) {
	heldBy, err := each(group, func(a *ledger.Account) (map[model.InfoHash]SharedSwarm, error) {
		held := map[model.InfoHash]SharedSwarm{}
		return held, s.walk(a.Member, verdictsBefore(a.Last, ringVerdictsSearched), func(step *ledger.StoredStep) bool {
			if v := &step.Outcome.Verdict; v.Credited < v.Claimed {
				held[v.InfoHash] = SharedSwarm{Held: model.Add(held[v.InfoHash].Held, v.Claimed-v.Credited), WindowStartMs: v.WindowStartMs}
			}
			return step.Position < a.Last
		})
	})
	swarms := map[model.InfoHash]SharedSwarm{}
	for i, held := range heldBy {
		for hash, own := range held {
			all := swarms[hash]
			swarms[hash] = SharedSwarm{hash, model.Add(all.Held, own.Held), append(all.Members, group[i].Member), max(all.WindowStartMs, own.WindowStartMs)}
		}
	}
	list := slices.SortedFunc(maps.Values(swarms), func(a, b SharedSwarm) int {
		return cmp.Or(cmp.Compare(len(b.Members), len(a.Members)), cmp.Compare(b.Held, a.Held), a.InfoHash.Compare(b.InfoHash))
	})
	return list[:min(len(list), ringSwarmsListedMax)], err
}
