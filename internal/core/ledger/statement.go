package ledger

import (
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/holdreason"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A statement is a member's held bytes as the member may see them. A window whose audit is pending gets its verdict later
// than the others, so whoever saw verdicts arrive would know where the witnesses are. A statement therefore shows the holds
// as they were after the last window that is final however its audits went, by taking the later changes back.
// See journal/members-statements.md.

const (
	// StatementRowsMax is the size of a page.
	StatementRowsMax = 200
	// statementUnitBytes is what amounts are rounded down to, so that they do not show a witness's small take.
	statementUnitBytes = 1 << 20
)

// shownBeforeMs returns the end of the last window that is past its deadline, with half a window to spare for judging it.
func shownBeforeMs(policy *model.Policy, nowMs int64) int64 {
	endMs := nowMs - policy.DueAfterMs() - policy.DeadlineAfterMs() - policy.WindowMs/2
	return endMs - endMs%policy.WindowMs
}

// StatementRequest asks for the page of a statement after so many rows.
type StatementRequest struct {
	Member model.MemberID
	NowMs  int64
	After  uint32
}

// Code implements codec.Value.
func (r *StatementRequest) Code(c *codec.Coder) {
	r.Member.Code(c)
	codec.Int(c, &r.NowMs)
	codec.Uint(c, &r.After)
}

// Statement is one page, with the largest amounts first.
type Statement struct {
	AsOfMs        int64
	CreditStopped bool
	// Bytes and Count are those of all pages.
	Bytes int64
	Count int
	Rows  []HeldBytes
}

// Code implements codec.Value.
func (t *Statement) Code(c *codec.Coder) {
	codec.Int(c, &t.AsOfMs)
	codec.Bool(c, &t.CreditStopped)
	codec.Int(c, &t.Bytes)
	codec.Int(c, &t.Count)
	codec.Slice(c, &t.Rows)
}

// StopsCredit reports whether the member earns nothing unless the tracker only observes.
func (m *Summary) StopsCredit() bool {
	return m.Standing == judge.Convicted || m.Referral.StopsCredit()
}

// StopsCredit is Summary's.
func (a *Account) StopsCredit() bool {
	return (&Summary{Standing: a.Standing, Referral: a.Referral()}).StopsCredit()
}

// BeginQuery implements fsm.LongQuerier.
func (s *Shard) BeginQuery(query []byte) func() []byte { return operations.BeginQuery(s, query) }

// ReadStatement holds the shard up only to copy the amounts.
var ReadStatement = fsm.LongQuery(160, func(s *Shard, r *StatementRequest) func() Statement {
	account, held := s.accounts.get(r.Member), s.holds[r.Member].held
	t := Statement{AsOfMs: shownBeforeMs(s.policy(), r.NowMs), CreditStopped: account.StopsCredit() && s.policy().Enforcement != model.EnforceObserve}
	amounts, unlisted := s.heldLately.since(r.Member, t.AsOfMs), account.JudgedHeld()
	for i := range amounts {
		amounts[i].Bytes = -amounts[i].Bytes
	}
	amounts = slices.Grow(amounts, len(held)+1)
	for i := range held {
		if unlisted -= held[i].bytes; !held[i].reason.tiny {
			amounts = append(amounts, HeldBytes{held[i].hash, held[i].reason.code, held[i].bytes})
		}
	}
	amounts = append(amounts, HeldBytes{Bytes: unlisted})
	after := int(r.After)
	return func() Statement {
		t.fill(amounts, after)
		return t
	}
}).Since(model.Level(model.HoldReasons))

// fill adds up the amounts. The order of the rows follows from what they show, and from nothing else.
func (t *Statement) fill(amounts []HeldBytes, after int) {
	sums := make(map[HeldBytes]int64, len(amounts))
	for _, amount := range amounts {
		if t.CreditStopped {
			amount.Reason = holdreason.CreditStopped
		}
		sums[HeldBytes{InfoHash: amount.InfoHash, Reason: amount.Reason}] += amount.Bytes
	}
	rows := amounts[:0]
	for row, bytes := range sums {
		if row.Bytes = bytes - bytes%statementUnitBytes; row.Bytes > 0 {
			rows, t.Bytes = append(rows, row), model.Add(t.Bytes, row.Bytes)
		}
	}
	slices.SortFunc(rows, func(a, b HeldBytes) int {
		if a.Bytes != b.Bytes {
			return cmp.Compare(b.Bytes, a.Bytes)
		}
		return cmp.Or(a.InfoHash.Compare(b.InfoHash), cmp.Compare(a.Reason, b.Reason))
	})
	t.Count, rows = len(rows), rows[min(len(rows), after):]
	t.Rows = rows[:min(len(rows), StatementRowsMax)]
}
