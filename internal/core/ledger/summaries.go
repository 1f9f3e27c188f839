package ledger

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Summary is what a list of all suspects needs of an Account, which takes kilobytes.
type Summary struct {
	Member            model.MemberID
	Standing          judge.Standing
	Referral          judge.Referral
	Banned            bool
	ConvictedAtMs     int64
	Claimed, Withheld int64
	Partners          MemberIDs
}

// Code implements codec.Value.
func (m *Summary) Code(c *codec.Coder) {
	m.Member.Code(c)
	codec.Uint(c, &m.Standing)
	codec.Uint(c, &m.Referral)
	codec.Bool(c, &m.Banned)
	codec.Int(c, &m.ConvictedAtMs)
	codec.Int(c, &m.Claimed)
	codec.Int(c, &m.Withheld)
	m.Partners.Code(c)
}

// Summary shares no memory with a.
func (a *Account) Summary() Summary {
	return Summary{a.Member, a.Standing, a.Referral(), a.Banned, a.ConvictedAtMs, a.Claimed, a.Withheld(), a.Partners()}
}

// A page of summaries has up to so many, of which up to PageRowsMax had to be made anew.
const summariesPageMax = 8192

type summaryPage = Page[Summary, *Summary]

// listSummaries pages through the members that are not in good standing. It decodes only the accounts that have changed.
var listSummaries = fsm.Query(190, func(s *Shard, from *Count) (page summaryPage, _ error) {
	t, made := &s.accounts, 0
	if t.summaries == nil {
		t.summaries = map[model.MemberID]Summary{}
	}
	var account Account
	page.fill(t.rows, uint64(*from), func(uint64) bool { return made == PageRowsMax || len(page.Items) == summariesPageMax }, func(r *row) {
		if r.standing == judge.Good {
			return
		}
		summary, known := t.summaries[r.member]
		if !known {
			t.load(r.member, &account)
			summary, made = account.Summary(), made+1
			t.summaries[r.member] = summary
		}
		page.Items = append(page.Items, summary)
	})
	return page, nil
}).Since(model.Level4)

// Flagged returns the members of a shard that are not in good standing. level is one that the cluster has reached.
func Flagged(caller fsm.Caller, shard fsm.Group, level model.Level) ([]Summary, error) {
	return ReadPages(func(from uint64) (page summaryPage, _ error) {
		if level.Follows(model.Summaries) {
			return listSummaries.Call(caller, shard, new(Count(from)))
		}
		accounts, err := ListMembers.Call(caller, shard, &ListRequest{From: from, Flagged: true})
		for i := range accounts.Items {
			page.Items = append(page.Items, accounts.Items[i].Summary())
		}
		page.Next = accounts.Next
		return page, err
	})
}
