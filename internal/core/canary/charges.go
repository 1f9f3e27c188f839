package canary

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// HasNews reports whether a window would be told of other sightings or charges than the last one was.
func (b *Book) HasNews(at Moment) bool {
	for _, r := range b.records {
		if u, _ := r.unreported(b.shape.Size, at); r.told != [2]int64{u.Seen, u.Chargeable} {
			return true
		}
	}
	return false
}

// BlamesAnAddress reports whether a neighbour at a member's address would change its pattern.
func (b *Book) BlamesAnAddress(policy *model.Policy) bool {
	return slices.ContainsFunc(b.records, func(r *record) bool {
		interrupted := policy.Follows(model.ChargesByStaff) && r.hidden(b.shape.Size, policy) > 0 && r.pattern(b.shape.Size, policy) == Interrupted
		return interrupted || r.denied(b.shape.Size, policy) > 0
	})
}

// Tell returns the unreported downloads for a window that is being sealed, in order of member.
func (b *Book) Tell(at Moment) (all []evidence.Unreported) {
	for _, r := range b.records {
		u, tells := r.unreported(b.shape.Size, at)
		if r.told = [2]int64{u.Seen, u.Chargeable}; tells {
			all = append(all, u)
		}
	}
	return all
}

// Charge is a hidden download that the ledger is to be sent.
type Charge struct {
	Member     model.MemberID
	Bytes      int64
	Percent    model.Percent
	Revision   model.PriceRevision
	PricedAtMs int64
}

// Settle takes that window's answer, and makes its charges.
// What a member has reported since the seal is not charged again, nor is a case that staff have dismissed since.
func (b *Book) Settle(matches []evidence.Match, policy *model.Policy, charge func(Charge)) {
	byStaff := policy.Follows(model.ChargesByStaff)
	for _, r := range b.records {
		// An order lapses with the window that was told of it, or its rest would charge a later download that staff have not seen.
		if r.gap = 0; byStaff {
			r.ordered = max(r.charged, r.ordered-r.told[1])
		}
	}
	for _, match := range matches {
		r := b.find(match.Member)
		if r == nil {
			continue
		}
		bytes := min(match.Charged, r.hidden(b.shape.Size, policy))
		if r.dismissed && byStaff {
			bytes = 0
		}
		if r.gap = match.Gap; bytes > 0 {
			r.caught = r.caught || r.denied(b.shape.Size, policy) > 0
			r.charged, r.prepaid = model.Add(r.charged, bytes), model.Add(r.prepaid, bytes)
			if policy.Follows(model.ChargeCosts) {
				r.costs.add(bytes, r.percent)
			}
			if byStaff {
				r.ordered = model.Add(r.ordered, bytes)
			}
			charge(Charge{r.member, bytes, r.percent, r.revision, max(r.placedAtMs, r.pricedAtMs)})
		}
	}
}

// Pattern says how a download differs from its announces.
type Pattern string

// The patterns. Feature level 4 charged Denied without staff.
const (
	// Denied is pieces that came one by one, and that a later announce of the member's only client did not admit.
	Denied Pattern = "denied"
	// Leaked is a caller from another address that knew the member's canaries.
	Leaked Pattern = "leaked"
	// Uncounted is pieces that came one by one, which left admits and downloaded lacks, as from a web seed.
	Uncounted Pattern = "uncounted"
	// Appeared is the same for pieces that mostly did not come on its first connections, as after a recheck.
	Appeared Pattern = "appeared"
	// SharedAddress is calls that a neighbour at the member's address may have made.
	SharedAddress Pattern = "shared_address"
	// Interrupted is pieces that a client may have had no chance to report, as after a crash.
	Interrupted Pattern = "interrupted"
	// Unseen is a leecher that called no canary and reported little, beside a gap of that size. It cannot be charged.
	Unseen Pattern = "unseen"
)

// Case is one member's unreported download of one torrent.
type Case struct {
	Member   model.MemberID `json:"member"`
	InfoHash model.InfoHash `json:"info_hash"`
	model.Period
	Pattern   Pattern `json:"pattern" help:"denied, leaked, uncounted, appeared, shared_address, interrupted or unseen."`
	Seen      int64   `json:"seen" help:"What two witness machines saw arrive."`
	Leaked    int64   `json:"leaked" help:"The part of seen that callers from other addresses showed."`
	Reported  int64   `json:"reported"`
	Charged   int64   `json:"charged" help:"What has been added to the member's download, before its multiplier."`
	Open      int64   `json:"open" help:"What staff can charge: the rest of what was seen or left admits, up to the swarm's gap."`
	Ordered   bool    `json:"ordered" help:"The torrent's next window charges some or all of it."`
	Dismissed bool    `json:"dismissed"`
	// WhollyOrdered says, from feature level 5, that a further order would add nothing.
	WhollyOrdered bool `json:"-"`
	Amounts
}

// Code implements codec.Value.
func (k *Case) Code(c *codec.Coder) {
	k.Member.Code(c)
	k.InfoHash.Code(c)
	k.Period.Code(c)
	codec.String(c, &k.Pattern)
	for _, n := range [...]*int64{&k.Seen, &k.Leaked, &k.Reported, &k.Charged, &k.Open} {
		codec.Int(c, n)
	}
	if codec.Flags(c, &k.Ordered, &k.Dismissed, &k.WhollyOrdered, &k.Priced); k.Priced {
		k.code(c)
	}
}

// Total returns what Charged will be once all that is open has been charged.
func (k *Case) Total() int64 { return model.Add(k.Charged, k.Open) }

// Undecided reports whether staff can still dismiss the case.
func (k *Case) Undecided() bool { return k.Open > 0 || k.Pattern == Unseen && !k.Dismissed }

// AppendCases appends a member's case, or everyone's for member zero.
func (b *Book) AppendCases(cases []Case, hash model.InfoHash, member model.MemberID, at Moment) []Case {
	size := b.shape.Size
	for _, r := range b.records {
		if member != 0 && r.member != member || r.charged|r.gap == 0 {
			continue
		}
		k := Case{
			Member: r.member, InfoHash: hash, Period: r.period(), Pattern: r.pattern(size, at.Policy),
			Seen: r.seen(size), Leaked: r.leaked, Reported: r.reported, Charged: r.prepaid, Open: b.open(r, at), Dismissed: r.dismissed,
		}
		k.Ordered = k.Open > 0 && r.ordered > r.charged
		k.WhollyOrdered = k.Ordered && at.byStaff() && r.ordered-r.charged >= k.Open
		if at.Policy.Follows(model.ChargeCosts) {
			k.Amounts = r.amounts(k.Open)
		}
		if fitsGap := k.Pattern == Unseen && 2*r.gap >= r.unseen(size); fitsGap || k.Charged|k.Open != 0 || k.Dismissed {
			cases = append(cases, k)
		}
	}
	return cases
}

func (r *record) pattern(size int64, policy *model.Policy) Pattern {
	admitted := r.own.shown()-(size-r.leastLeft) <= size/caseOneIn
	_, arrived := r.own.onFirst()
	switch {
	case r.leaked > 0:
		return Leaked
	case r.unseen(size) > 0:
		return Unseen
	case r.caught, r.denied(size, policy) > 0:
		return Denied
	case admitted && 2*arrived < max(r.seenAtHome(size), r.admittedUnseen()):
		return Appeared
	case admitted:
		return Uncounted
	case r.hasNeighbour():
		return SharedAddress
	}
	return Interrupted
}
