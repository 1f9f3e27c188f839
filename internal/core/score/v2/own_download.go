package v2

import (
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/balance"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/bymember"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/lots"
)

// Nobody's download backs its own upload. Which lot pays which claim is a guess, though: if S
// sent a copy to A, and A one to B, then S may have been paid from B's lot before A claimed. So a
// member may use as much of its own lot as others were paid from third members' while it was
// there. Over all periods it still gets no more than the others downloaded.

// exchange is how much of its own lots a member may use.
type exchange struct {
	bymember.Key
	bytes int64
	// day is when it was last a downloader, in days since 1970.
	day int64
}

func (e *exchange) Code(c *codec.Coder) {
	e.Member.Code(c)
	codec.Int(c, &e.bytes)
	codec.Int(c, &e.day)
}

func (s *stock) exchangeable(member model.MemberID) int64 {
	if e := bymember.Find(s.exchanges, member); e != nil {
		return e.bytes
	}
	return 0
}

// noteExchanges is called as a period closes. It concerns the members whose lots may still come to a later one.
func (s *scorer) noteExchanges(p *period, b *windowEvents) {
	present := s.stock.fresh.Members(nil)
	for i := range s.history {
		present = s.history[i].Spares.Members(present)
	}
	for i := range b.Ahead {
		if d := &b.Ahead[i]; d.Left > 0 || d.ToMs > p.ToMs {
			present = append(present, d.Member)
		}
	}
	present = bymember.Sorted(present)
	paid := min(p.drawn(), p.lots.Bytes())
	s.stock.exchanges = bymember.Insert(s.stock.exchanges, slices.Clone(present))
	for i := range s.stock.exchanges {
		e := &s.stock.exchanges[i]
		if _, is := slices.BinarySearch(present, e.Member); is {
			e.day = s.in.Window.ToMs / model.DayMs
		}
		// Derived: a member's lots are at most two copies.
		e.bytes = min(2*s.size, model.Add(e.bytes, max(0, paid-p.ownPart(e.Member))))
	}
	oldDay := (s.in.Window.ToMs - s.in.HorizonMs()) / model.DayMs
	s.stock.exchanges = slices.DeleteFunc(s.stock.exchanges, func(e exchange) bool {
		_, is := slices.BinarySearch(present, e.Member)
		// One that has gone silent is kept, since its download may still be reported.
		return e.day < oldDay || !is && s.downloads.Backed(e.Member) >= s.size
	})
}

// ownPart returns a member's lots in a period, and what it has drawn there.
func (p *period) ownPart(member model.MemberID) int64 {
	own := p.lots.Of(member).Bytes()
	if a := bymember.Find(p.accounts, member); a != nil {
		own = model.Add(own, a.drawn)
	}
	return own
}

// usableOf returns how much more of a member's lots a period can use, given what it has of them and all its claims.
func (s *scorer) usableOf(p *period, member model.MemberID, had lots.List, claimed float64) int64 {
	a := bymember.Find(p.accounts, member)
	if a == nil {
		return math.MaxInt64
	}
	others := exact.Amount(claimed - a.reached(p))
	return model.Add(others, model.Add(a.exchanged, s.stock.exchangeable(member))) - had.Of(member).Bytes()
}

// usable leaves out of some lots what could only back their own members' claims.
func (s *scorer) usable(p *period, from, had lots.List, claimed float64) lots.List {
	return from.Map(func(lot lots.Lot) lots.Lot {
		part, _ := lot.Split(s.usableOf(p, lot.Member, had, claimed))
		return part
	})
}

// fromOthers returns how much more an account may draw, up to wanted, from a budget that counts its own lot.
func (s *scorer) fromOthers(a *assessment, e *entry, wanted int64, budget float64) int64 {
	own := a.sources.backing.Of(e.Member).Bytes()
	if own == 0 {
		return wanted
	}
	left := max(0, model.Add(exact.Amount(budget-float64(balance.Slack*float64(own))), e.exchanged)-e.drawn)
	if x := bymember.Find(s.stock.exchanges, e.Member); x != nil && wanted > left {
		used := min(x.bytes, wanted-left)
		x.bytes, e.exchanged, left = x.bytes-used, e.exchanged+used, left+used
	}
	e.ownDownload = wanted > left
	return min(wanted, left)
}
