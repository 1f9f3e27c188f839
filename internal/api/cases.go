package api

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/lanternhold/lanternhold/internal/api/fanout"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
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
	Unbacked  int64                `json:"unbacked" help:"Bytes that no download backs, withheld or not. Under the enforcement observe they are paid, so withheld stays 0."`
	Claimed   int64                `json:"claimed"`
	Convicted int                  `json:"convicted"`
	Banned    int                  `json:"banned"`
	Referral  judge.Referral       `json:"referral,omitempty" help:"The most pressing of its members'."`
	Concerns  []ledger.ConcernKind `json:"concerns,omitempty" help:"The kinds of its members' open concerns, which change no standing."`
	Members   []model.MemberID     `json:"members"`
	Reason    string               `json:"reason"`
	Seen      string               `json:"seen,omitempty" help:"For a decision on a case of one member, as in its evidence."`
	directory.Owner
	NoteCount int `json:"note_count,omitempty" help:"How many notes staff have written on its members."`
}

// CaseList is the open cases.
type CaseList struct {
	Delay
	Open     int    `json:"open"`
	Closed   int    `json:"closed" help:"Cases whose members are all banned."`
	WithBans int    `json:"with_bans" help:"Cases, open or closed, that have a banned member."`
	Referred int    `json:"referred" help:"Open cases that wait for staff: concerns, earlier convictions, members that need a new passkey, and those that failed audits which were not dialled by uTP."`
	Owned    int    `json:"owned,omitempty" help:"The cases on all pages, if the request named an owner."`
	Cases    []Case `json:"cases" help:"Up to 200 open ones, by withheld and then by unbacked bytes."`
}

// CaseListing asks for a page of cases.
type CaseListing struct {
	After    uint32 `query:"after" help:"How many cases to skip."`
	Referred bool   `query:"referred" help:"List only the cases that wait for staff."`
	Banned   bool   `query:"banned" help:"List only the cases with a banned member, closed ones too."`
	Owner    string `query:"owner" help:"List only the cases of this staff account."`
}

// ListCases ranks the cases.
var ListCases = operation("cases.list", "GET /v1/cases", ScopeReview, "Open cases, by withheld bytes. A ring is one case.",
	func(c call, r *CaseListing) (CaseList, error) {
		type rankedCase struct {
			caseState
			group []*party
		}
		var ranked []rankedCase
		list, err := c.countCases(func(group []*party, state caseState) {
			if r.selects(state) && (r.Owner == "" || c.Directory.OwnerOf(membersOf(group)...).Name == r.Owner) {
				ranked = append(ranked, rankedCase{state, group})
			}
		})
		if err != nil {
			return list, err
		}
		slices.SortFunc(ranked, func(a, b rankedCase) int {
			return cmp.Or(cmp.Compare(b.undecided, a.undecided), cmp.Compare(b.unbacked, a.unbacked), cmp.Compare(a.group[0].Member, b.group[0].Member))
		})
		if r.Owner != "" {
			list.Owned = len(ranked)
		}
		list.Cases, err = fanout.Each(pageAfter(ranked, r.After), func(listed rankedCase) (Case, error) {
			explained, err := c.explainedCase(listed.group)
			c.addCasework(&explained)
			return explained, err
		})
		return list, err
	})

// caseState is what cases are counted, chosen and ranked by.
type caseState struct {
	closed, referred    bool
	banned              int
	undecided, unbacked int64
}

func caseStateOf(group []*party) (state caseState) {
	for _, a := range group {
		if state.unbacked = model.Add(state.unbacked, a.Unbacked); a.Banned {
			state.banned++
		}
		if !a.Banned || waitsForStaff(a) {
			state.undecided = model.Add(state.undecided, a.Withheld)
		}
	}
	state.referred = slices.ContainsFunc(group, waitsForStaff)
	state.closed = state.banned == len(group) && !state.referred
	return state
}

func (r *CaseListing) selects(state caseState) bool {
	if r.Referred && !state.referred {
		return false
	}
	if r.Banned {
		return state.banned > 0
	}
	return !state.closed
}

// countCases visits every case, and returns the counts alone.
func (s *Service) countCases(visit func([]*party, caseState)) (CaseList, error) {
	groups, delay, err := s.caseGroups()
	list := CaseList{Delay: delay}
	for _, group := range groups {
		state := caseStateOf(group)
		if state.closed {
			list.Closed++
		} else {
			list.Open++
		}
		if state.banned > 0 {
			list.WithBans++
		}
		if state.referred {
			list.Referred++
		}
		visit(group, state)
	}
	return list, err
}

func pageAfter[T any](items []T, after uint32) []T {
	items = items[min(len(items), int(after)):]
	return items[:min(len(items), casesListedMax)]
}

// waitsForStaff is true of an earlier conviction even if the member is banned for it.
func waitsForStaff(a *party) bool {
	asks := a.Referral == ruling.ReferralNewPasskey || a.Referral.BeyondProof() || len(a.Concerns) > 0
	return a.Referral == ruling.ReferralEarlierConviction || asks && !a.Banned
}

// parties returns those of a shard's members that are not in good standing, or have an open concern.
func (s *Service) parties(shard fsm.Group) (parties []party, _ error) {
	flagged, err := ledger.Flagged(s.Cluster, shard, new(s.Directory.Policy()).FeatureLevel())
	parties = make([]party, 0, len(flagged))
	for i := range flagged {
		parties = append(parties, party{Summary: flagged[i]})
	}
	if err != nil || !s.keepsConcerns() {
		return parties, err
	}
	concerned, err := ledger.Concerned(s.Cluster, shard, new(s.Directory.Policy()).FeatureLevel())
	return append(parties, concerned...), err // a member's later entry is the whole one
}

// party is a member of a case, without its account. There may be 100,000 of them.
type party = ledger.ConcernedSummary

func partyOf(whole *ledger.Party) *party { return new(whole.Brief()) }

// withAccount reads a party's account, which may have changed since its summary.
func (s *Service) withAccount(p *party) (*ledger.Party, error) {
	account, err := ledger.GetMember.Call(s.Cluster, s.Layout.MemberGroup(p.Member), &p.Member)
	return &ledger.Party{Account: account, Concerns: p.Concerns}, err
}

func (s *Service) caseGroups() ([][]*party, Delay, error) {
	shards, delay, err := fromServing(s.Layout.MemberGroups(), s.parties)
	all := slices.Concat(fanout.Present(shards)...)
	parties, links := make(map[model.MemberID]*party, len(all)), make(map[model.MemberID][]model.MemberID, len(all))
	for i := range all {
		parties[all[i].Member] = &all[i]
	}
	for id, party := range parties {
		links[id] = linksOf(party, parties)
	}
	var groups [][]*party
	for _, ids := range judge.Cases(links) {
		group := make([]*party, len(ids))
		for i, id := range ids {
			group[i] = parties[id]
		}
		groups = append(groups, group)
	}
	return groups, delay, err
}

// linksOf returns the members that are in one case with a. Gaps join only suspects, and concerns only members that have one.
func linksOf(a *party, parties map[model.MemberID]*party) (links []model.MemberID) {
	for _, id := range a.Partners {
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

// explainedCase is caseOf with the reason.
func (s *Service) explainedCase(group []*party) (Case, error) {
	if len(group) > 1 {
		return ringsCase(group), nil
	}
	whole, err := s.withAccount(group[0])
	return membersCase(whole, new(s.Directory.Policy())), err
}

func ringsCase(group []*party) Case {
	summary := caseOf(group)
	summary.Reason = withConcerns(ringsReason(group), group)
	return summary
}

func membersCase(a *ledger.Party, policy *model.Policy) Case {
	group := []*party{partyOf(a)}
	summary := caseOf(group)
	summary.Reason, summary.Seen = withConcerns([]string{a.Reason(policy)}, group), seenOf(a, policy)
	return summary
}

func caseOf(group []*party) Case {
	state := caseStateOf(group)
	summary := Case{ID: group[0].Member, Banned: state.banned, Undecided: state.undecided, Unbacked: state.unbacked}
	for _, concern := range largestConcerns(group) {
		summary.Concerns = append(summary.Concerns, concern.Kind)
	}
	for _, a := range group {
		summary.Members = append(summary.Members, a.Member)
		summary.Standing, summary.Referral = max(summary.Standing, a.Standing), ruling.MorePressing(summary.Referral, a.Referral)
		summary.Withheld, summary.Claimed = model.Add(summary.Withheld, a.Withheld), model.Add(summary.Claimed, a.Claimed)
		if a.Standing == judge.Convicted {
			summary.Convicted++
		}
	}
	return summary
}

func ringsReason(group []*party) (sentences []string) {
	flagged := slices.DeleteFunc(slices.Clone(group), func(a *party) bool { return a.Standing == judge.Good })
	convicted := slices.DeleteFunc(slices.Clone(flagged), func(a *party) bool { return a.Standing != judge.Convicted })
	switch {
	case len(flagged) == len(group):
		sentences = append(sentences, fmt.Sprintf("Upload that nobody received follows these %d members from swarm to swarm. "+
			"Turning up together convicts nobody: %d of them are convicted, each on evidence of its own.", len(group), len(convicted)))
	case len(flagged) > 0:
		sentences = append(sentences, fmt.Sprintf("The claims of %d of these %d members are in doubt.", len(flagged), len(group)))
	}
	return sentences
}

// withConcerns joins the sentences of a reason, and adds those of the group's concerns.
func withConcerns(sentences []string, group []*party) string {
	for _, concern := range largestConcerns(group) {
		sentences = append(sentences, concern.Reason())
	}
	return strings.Join(sentences, " ")
}

// largestConcerns returns the group's largest concern of each kind.
func largestConcerns(group []*party) (concerns []ledger.Concern) {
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
	Withheld  int64            `json:"withheld" help:"Bytes held after their verdict, or forfeited, and not paid for since."`
	Reason    string           `json:"reason"`
	Evidence  judge.Evidence   `json:"evidence"`
	Partners  []model.MemberID `json:"partners" help:"Members whom the same gaps have followed."`
	Seen      string           `json:"seen" help:"Give this with a decision, so that it is refused if the member has changed since."`
	Concerns  []ledger.Concern `json:"concerns,omitempty" help:"What staff are asked to look at. They change neither standing nor credit."`
	Estimated bool             `json:"estimated" help:"Whether any evidence stands behind backed_ratio."`
}

func dossierOf(a *ledger.Party, policy *model.Policy) Dossier {
	return Dossier{totalsOf(&a.Account), a.Withheld(), membersCase(a, policy).Reason, a.Evidence(policy), a.Partners(), seenOf(a, policy), a.Concerns, a.HasEstimate()}
}

func seenOf(a *ledger.Party, policy *model.Policy) string {
	seen := ledger.SeenOf(&a.Account, a.Concerns...)
	if !policy.Follows(model.NamedReleases) {
		seen.Judged = 0
	}
	return encodeCursor(&seen)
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
	Standings []Dossier            `json:"standings" help:"Each member's own evidence, by withheld bytes."`
	Swarms    []SharedSwarm        `json:"swarms" help:"The 30 with most of them, among the latest 300 verdicts of the 100 members with most withheld."`
	Notes     []directory.CaseNote `json:"notes" help:"Staff's notes on its members, oldest first."`
}

// GetCase reads the case that a member is in.
var GetCase = operation("cases.get", "GET /v1/cases/{id}", ScopeReview, "The case that a member is in: each one's evidence, and the swarms that they share.",
	func(c call, r *MemberRef) (file CaseFile, _ error) {
		groups, delay, err := c.caseGroups()
		if file.Delay = delay; err != nil {
			return file, err
		}
		i := indexOfCase(groups, r.ID)
		if i < 0 && delay.Delayed {
			return file, fmt.Errorf("%w: member %d is in no case of the shards that answer", fsm.ErrUnavailable, r.ID)
		} else if i < 0 {
			return file, fsm.Refuse(fsm.NotFound, "member %d is in no case", r.ID)
		}
		group, err := fanout.Each(groups[i], c.withAccount)
		if err != nil {
			return file, err
		}
		for j, whole := range group {
			groups[i][j] = partyOf(whole) // so that the sums fit the dossiers
		}
		policy := c.Directory.Policy()
		if file.Case = membersCase(group[0], &policy); len(group) > 1 {
			file.Case = ringsCase(groups[i])
		}
		file.Notes = c.addCasework(&file.Case)
		slices.SortStableFunc(group, func(a, b *ledger.Party) int { return cmp.Compare(b.Withheld(), a.Withheld()) })
		for _, a := range group {
			file.Standings = append(file.Standings, dossierOf(a, &policy))
		}
		file.Swarms, err = c.sharedSwarms(group[:min(len(group), ringMembersSearchedMax)])
		return file, err
	})

func (s *Service) sharedSwarms(group []*ledger.Party) ([]SharedSwarm, error) {
	heldBy, err := fanout.Each(group, func(a *ledger.Party) (map[model.InfoHash]SharedSwarm, error) {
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
