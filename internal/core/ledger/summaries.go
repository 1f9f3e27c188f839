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
	// Unbacked is listed from feature level 6.
	Unbacked int64
}

// Code implements codec.Value.
func (m *Summary) Code(c *codec.Coder) {
	m.Member.Code(c)
	codec.Uint(c, &m.Standing)
	codec.Uint(c, &m.Referral)
	hasUnbacked := m.Unbacked != 0
	if codec.Flags(c, &m.Banned, &hasUnbacked); hasUnbacked {
		codec.Int(c, &m.Unbacked)
	} else if c.Decoding() {
		m.Unbacked = 0
	}
	codec.Int(c, &m.ConvictedAtMs)
	codec.Int(c, &m.Claimed)
	codec.Int(c, &m.Withheld)
	m.Partners.Code(c)
}

// Summary shares no memory with a.
func (a *Account) Summary() Summary {
	return Summary{a.Member, a.Standing, a.Referral(), a.Banned, a.ConvictedAtMs, a.Claimed, a.Withheld(), a.Partners(), a.Unbacked()}
}

// A page is chosen from up to so many summaries, of which up to PageRowsMax had to be made anew.
const summariesPageMax = 8192

type summaryPage = Page[Summary, *Summary]

// hasRuling reports whether anything has come of the suspicion: a conviction, a ban or a referral.
func (m *Summary) hasRuling() bool {
	convicted := m.Standing == judge.Convicted || m.ConvictedAtMs != 0
	return convicted || m.Banned || m.Referral != 0
}

type summariesRequest struct {
	from      uint64
	ruledOnly bool
}

func (r *summariesRequest) Code(c *codec.Coder) {
	codec.Uint(c, &r.from)
	codec.Bool(c, &r.ruledOnly)
}

// listSummaries pages through the members that are not in good standing. It decodes only the accounts that have changed.
var listSummaries = fsm.Query(190, func(s *Shard, request *summariesRequest) (page summaryPage, _ error) {
	t, seen, made := &s.accounts, 0, 0
	if t.summaries == nil {
		t.summaries = map[model.MemberID]Summary{}
	}
	var account Account
	page.fill(t.rows, request.from, func(uint64) bool { return made == PageRowsMax || seen == summariesPageMax }, func(r *row) {
		if r.standing == judge.Good {
			return
		}
		summary, known := t.summaries[r.member]
		if !known {
			t.load(r.member, &account)
			summary, made = account.Summary(), made+1
			t.summaries[r.member] = summary
		}
		if seen++; !request.ruledOnly || summary.hasRuling() {
			page.Items = append(page.Items, summary)
		}
	})
	return page, nil
}).Since(model.Level4)

// Flagged returns the members of a shard that are not in good standing. level is one that the cluster has reached.
func Flagged(caller fsm.Caller, shard fsm.Group, level model.Level) ([]Summary, error) {
	return readSummaries(caller, shard, level, false)
}

// Ruled is Flagged without the mere suspects, who may be many.
func Ruled(caller fsm.Caller, shard fsm.Group, level model.Level) ([]Summary, error) {
	return readSummaries(caller, shard, level, true)
}

func readSummaries(caller fsm.Caller, shard fsm.Group, level model.Level, ruledOnly bool) ([]Summary, error) {
	return ReadPages(func(from uint64) (page summaryPage, _ error) {
		if level.Follows(model.Summaries) {
			return listSummaries.Call(caller, shard, &summariesRequest{from, ruledOnly})
		}
		accounts, err := ListMembers.Call(caller, shard, &ListRequest{From: from, Flagged: true})
		for i := range accounts.Items {
			if summary := accounts.Items[i].Summary(); !ruledOnly || summary.hasRuling() {
				page.Items = append(page.Items, summary)
			}
		}
		page.Next = accounts.Next
		return page, err
	})
}
