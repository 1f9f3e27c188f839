package api

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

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

// Case is one member or one ring that is not in good standing, or members that have a concern.
type Case struct {
	// ID is the lowest member id. Any member's id finds the case.
	ID        model.MemberID       `json:"id"`
	Standing  judge.Standing       `json:"standing" help:"The worst of its members'."`
	Withheld  int64                `json:"withheld" help:"Bytes held after their verdict, or forfeited, and not paid for since."`
	Undecided int64                `json:"undecided" help:"The part of withheld whose members are not banned, or wait for staff."`
	Claimed   int64                `json:"claimed"`
	Convicted int                  `json:"convicted"`
	Banned    int                  `json:"banned"`
	Referral  judge.Referral       `json:"referral,omitempty" help:"The most pressing of its members'."`
	Concerns  []ledger.ConcernKind `json:"concerns,omitempty" help:"The kinds of its members' open concerns, which change no standing."`
	Members   []model.MemberID     `json:"members"`
	Reason    string               `json:"reason"`
	Seen      string               `json:"seen,omitempty" help:"For a decision on a case of one member, as in its evidence."`
}

// CaseList is the open cases.
type CaseList struct {
	Delay
	Open     int    `json:"open"`
	Closed   int    `json:"closed" help:"Cases whose members are all banned."`
	WithBans int    `json:"with_bans" help:"Cases, open or closed, that have a banned member."`
	Referred int    `json:"referred" help:"Open cases that wait for staff: concerns, earlier convictions, members that need a new passkey, and those that failed audits which were not dialled by uTP."`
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
func waitsForStaff(a *ledger.Party) bool {
	asks := a.Referral() == ruling.ReferralNewPasskey || a.Referral().BeyondProof() || len(a.Concerns) > 0
	return a.Referral() == ruling.ReferralEarlierConviction || asks && !a.Banned
}

// flagged returns each member shard's accounts that are not in good standing, as fromServing does.
func (s *Service) flagged() ([]*[]ledger.Account, Delay, error) {
	return fromServing(s.Layout.MemberGroups(), func(group fsm.Group) ([]ledger.Account, error) {
		return pipeline.Flagged(s.Cluster, group)
	})
}

// parties returns those of a shard's members that are not in good standing, or have an open concern.
func (s *Service) parties(shard fsm.Group) (parties []ledger.Party, _ error) {
	flagged, err := pipeline.Flagged(s.Cluster, shard)
	for i := range flagged {
		parties = append(parties, ledger.Party{Account: flagged[i]})
	}
	if err != nil || !s.keepsConcerns() {
		return parties, err
	}
	concerned, err := ledger.OpenConcerns(s.Cluster, shard)
	return append(parties, concerned...), err // a member's later entry is the whole one
}

func (s *Service) caseGroups() ([][]*ledger.Party, Delay, error) {
	shards, delay, err := fromServing(s.Layout.MemberGroups(), s.parties)
	all := slices.Concat(present(shards)...)
	parties, links := map[model.MemberID]*ledger.Party{}, map[model.MemberID][]model.MemberID{}
	for i := range all {
		parties[all[i].Member] = &all[i]
	}
	for id, party := range parties {
		links[id] = linksOf(party, parties)
	}
	var groups [][]*ledger.Party
	for _, ids := range judge.Cases(links) {
		group := make([]*ledger.Party, len(ids))
		for i, id := range ids {
			group[i] = parties[id]
		}
		groups = append(groups, group)
	}
	return groups, delay, err
}

// linksOf returns the members that are in one case with a. Gaps join only suspects, and concerns only members that have one.
func linksOf(a *ledger.Party, parties map[model.MemberID]*ledger.Party) (links []model.MemberID) {
	for _, id := range a.Partners() {
		if other := parties[id]; other != nil && a.Standing != judge.Good && other.Standing != judge.Good {
			links = append(links, id)
		}
	}
	for _, concern := range a.Concerns {
		for _, id := range concern.Others {
			if other := parties[id]; other != nil && slices.ContainsFunc(other.Concerns, func(c ledger.Concern) bool { return c.Kind == concern.Kind }) {
				links = append(links, id)
			}
		}
	}
	return links
}

func caseOf(group []*ledger.Party, policy *model.Policy) Case {
	summary := Case{ID: group[0].Member, Reason: reasonOf(group, policy)}
	for _, concern := range largestConcerns(group) {
		summary.Concerns = append(summary.Concerns, concern.Kind)
	}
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
	}
	return summary
}

func reasonOf(group []*ledger.Party, policy *model.Policy) string {
	flagged := slices.DeleteFunc(slices.Clone(group), func(a *ledger.Party) bool { return a.Standing == judge.Good })
	convicted := slices.DeleteFunc(slices.Clone(flagged), func(a *ledger.Party) bool { return a.Standing != judge.Convicted })
	var sentences []string
	switch {
	case len(group) == 1:
		sentences = append(sentences, group[0].Reason(policy))
	case len(flagged) == len(group):
		sentences = append(sentences, fmt.Sprintf("Upload that nobody received follows these %d members from swarm to swarm. "+
			"Turning up together convicts nobody: %d of them are convicted, each on evidence of its own.", len(group), len(convicted)))
	case len(flagged) > 0:
		sentences = append(sentences, fmt.Sprintf("The claims of %d of these %d members are in doubt.", len(flagged), len(group)))
	}
	for _, concern := range largestConcerns(group) {
		sentences = append(sentences, concern.Reason())
	}
	return strings.Join(sentences, " ")
}

// largestConcerns returns the group's largest concern of each kind.
func largestConcerns(group []*ledger.Party) (concerns []ledger.Concern) {
	for _, a := range group {
		concerns = append(concerns, a.Concerns...)
	}
	slices.SortStableFunc(concerns, func(a, b ledger.Concern) int {
		return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(b.Amount, a.Amount))
	})
	return slices.CompactFunc(concerns, func(a, b ledger.Concern) bool { return a.Kind == b.Kind })
}

func (s *Service) keepsConcerns() bool { return new(s.Directory.Policy()).Follows(model.Concerns) }

// concerns returns a member's open concerns.
func (s *Service) concerns(id model.MemberID) (ledger.Concerns, error) {
	if !s.keepsConcerns() {
		return nil, nil
	}
	return askLedger(s, id, ledger.ReadConcerns, &id)
}

// Dossier is a member's totals and the case against it.
type Dossier struct {
	Totals
	Withheld int64            `json:"withheld" help:"Bytes held after their verdict, or forfeited, and not paid for since."`
	Reason   string           `json:"reason"`
	Evidence judge.Evidence   `json:"evidence"`
	Partners []model.MemberID `json:"partners" help:"Members whom the same gaps have followed."`
	Seen     string           `json:"seen" help:"Give this with a decision, so that it is refused if the member has changed since."`
	Concerns []ledger.Concern `json:"concerns,omitempty" help:"What staff are asked to look at. They change neither standing nor credit."`
}

func dossierOf(a *ledger.Party, policy *model.Policy) Dossier {
	return Dossier{totalsOf(&a.Account), a.Withheld(), reasonOf([]*ledger.Party{a}, policy), a.Evidence(policy), a.Partners(), seenOf(a), a.Concerns}
}

func seenOf(a *ledger.Party) string {
	return encodeCursor(new(ledger.SeenOf(&a.Account, a.Concerns...)))
}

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
		i := slices.IndexFunc(groups, func(group []*ledger.Party) bool {
			return slices.ContainsFunc(group, func(a *ledger.Party) bool { return a.Member == r.ID })
		})
		if i < 0 && delay.Delayed {
			return file, fmt.Errorf("%w: member %d is in no case of the shards that answer", fsm.ErrUnavailable, r.ID)
		} else if i < 0 {
			return file, fsm.Refuse(fsm.NotFound, "member %d is in no case", r.ID)
		}
		group, policy := groups[i], c.Directory.Policy()
		file.Case = caseOf(group, &policy)
		slices.SortStableFunc(group, func(a, b *ledger.Party) int { return cmp.Compare(b.Withheld(), a.Withheld()) })
		for _, a := range group {
			file.Standings = append(file.Standings, dossierOf(a, &policy))
		}
		file.Swarms, err = c.sharedSwarms(group[:min(len(group), ringMembersSearchedMax)])
		return file, err
	})

func (s *Service) sharedSwarms(group []*ledger.Party) ([]SharedSwarm, error) {
	heldBy, err := each(group, func(a *ledger.Party) (map[model.InfoHash]SharedSwarm, error) {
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
