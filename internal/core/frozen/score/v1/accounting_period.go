package v1

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/frozen/score/v1/blame"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// accountingPeriod is the claims that arrived during some windows, and what backs them.
type accountingPeriod struct {
	model.Period
	Accounts []account // in order of member
	// Received is the downloads that back these claims. The open accounting period's starts
	// below zero when the one before borrowed from it.
	Received int64
	// Extra is the part of Received that is second copies. It explains a gap, but backs no credit.
	Extra int64
	// Late is the downloads that were reported after a claim's reach was taken.
	Late int64
	// Timing and Excuse are as in blame.Gap. Unknown is a far looser Excuse, for conviction.
	Timing  int64
	Excuse  int64
	Unknown int64
	// Disrupted is set by an outage or a missing report.
	Disrupted bool
	// Free lists the downloads that cost nothing, unless too many members made them.
	Free    []evidence.Part
	Crowded bool
	// RevisitAtMs is when a closed accounting period is next apportioned.
	RevisitAtMs int64
	// ReachesMs is the earliest time at which its claims may have been sent.
	ReachesMs int64

	claimedSum float64 // of a closed accounting period, once computed
}

// Code implements codec.Value.
func (ch *accountingPeriod) Code(c *codec.Coder) {
	ch.Period.Code(c)
	codec.Slice(c, &ch.Accounts)
	codec.Int(c, &ch.Received)
	codec.Int(c, &ch.Extra)
	codec.Int(c, &ch.Late)
	codec.Int(c, &ch.Timing)
	codec.Int(c, &ch.Excuse)
	codec.Int(c, &ch.Unknown)
	codec.Bool(c, &ch.Disrupted)
	codec.Slice(c, &ch.Free)
	codec.Bool(c, &ch.Crowded)
	codec.Near(c, &ch.RevisitAtMs, ch.ToMs)
	codec.Near(c, &ch.ReachesMs, ch.FromMs)
}

// account is one member's claims in one accounting period.
type account struct {
	Member   model.MemberID
	Claimed  int64
	Weighted int64
	Paid     int64
	Excused  int64
	// Reach is how much of Claimed the others can have received at the time.
	Reach    int64
	Verified int64
	ActiveMs int64
	// Sent is the evidence that the member's record has had from this account.
	Sent blame.Evidence
	// Met is nil until a witness meets the member, and again once the accounting period closes.
	Met *observationSum
	// Overbooked is set when the member also booked downloads that it cannot have made.
	Overbooked bool
	AfterReset bool
	// Sampled and Linked are set once an adverse sample, or the partners, were sent.
	Sampled bool
	Linked  bool
	// Repeat is set when an earlier accounting period had a gap with this member in it.
	Repeat bool
	// Joined is set in the accounting period in which a downloader first uploads.
	Joined bool
}

// Code implements codec.Value.
func (a *account) Code(c *codec.Coder) {
	a.Member.Code(c)
	codec.Int(c, &a.Claimed)
	codec.Near(c, &a.Weighted, a.Claimed)
	codec.Near(c, &a.Paid, a.Claimed)
	codec.Int(c, &a.Excused)
	codec.Near(c, &a.Reach, a.Claimed)
	codec.Int(c, &a.Verified)
	codec.Int(c, &a.ActiveMs)
	a.Sent.Code(c)
	codec.Optional(c, &a.Met)
	codec.Flags(c, &a.Overbooked, &a.AfterReset, &a.Sampled, &a.Linked, &a.Repeat, &a.Joined)
}

func (a *account) reach(ch *accountingPeriod) float64 { return float64(a.Reach) + float64(ch.Late) }

func (ch *accountingPeriod) account(member model.MemberID) *account {
	return find(ch.Accounts, member, accountMember)
}

func accountMember(a *account) model.MemberID { return a.Member }

func (ch *accountingPeriod) claimed() (sum float64) {
	for i := range ch.Accounts {
		sum += float64(ch.Accounts[i].Claimed)
	}
	return sum
}

func (ch *accountingPeriod) holds() bool {
	return slices.ContainsFunc(ch.Accounts, func(a account) bool { return a.Paid < a.Claimed })
}

// holdsUnlikely reports whether it holds bytes that are not even believed.
func (ch *accountingPeriod) holdsUnlikely() bool {
	return slices.ContainsFunc(ch.Accounts, func(a account) bool { return a.Excused < a.Claimed-a.Paid })
}

// absorb merges the accounting period after ch into it.
func (ch *accountingPeriod) absorb(next *accountingPeriod) {
	ch.ToMs, ch.RevisitAtMs = next.ToMs, min(ch.RevisitAtMs, next.RevisitAtMs)
	ch.Received, ch.Late = model.Add(ch.Received, next.Received), model.Add(ch.Late, next.Late)
	ch.Excuse, ch.Unknown = model.Add(ch.Excuse, next.Excuse), model.Add(ch.Unknown, next.Unknown)
	ch.Timing, ch.Disrupted = max(ch.Timing, next.Timing), ch.Disrupted || next.Disrupted
	ch.Extra, ch.Crowded = model.Add(ch.Extra, next.Extra), ch.Crowded || next.Crowded
	for _, part := range next.Free {
		ch.noteFree(part)
	}
	members := make([]model.MemberID, len(next.Accounts))
	for i := range members {
		members[i] = next.Accounts[i].Member
	}
	ch.admit(members)
	for i := range next.Accounts {
		from := &next.Accounts[i]
		a := ch.account(from.Member)
		a.Repeat = from.Repeat && (a.Repeat || a.Claimed == 0)
		a.Claimed, a.Weighted = model.Add(a.Claimed, from.Claimed), model.Add(a.Weighted, from.Weighted)
		a.Paid, a.Excused = model.Add(a.Paid, from.Paid), model.Add(a.Excused, from.Excused)
		a.Reach, a.Verified = model.Add(a.Reach, from.Reach), model.Add(a.Verified, from.Verified)
		a.ActiveMs, a.Sent = model.Add(a.ActiveMs, from.ActiveMs), a.Sent.Plus(from.Sent)
		a.Overbooked, a.AfterReset = a.Overbooked || from.Overbooked, a.AfterReset || from.AfterReset
		a.Sampled, a.Linked = a.Sampled || from.Sampled, a.Linked || from.Linked
	}
}

func (ch *accountingPeriod) admit(members []model.MemberID) {
	ch.Accounts = admit(ch.Accounts, members, func(a *account) *model.MemberID { return &a.Member })
}
