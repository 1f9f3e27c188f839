package v2

import (
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/balance"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/bymember"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/downloads"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/lots"
)

// From level 3 each byte of backing is in exactly one list of lots: the stock's fresh ones, the
// spare ones of a bucket of the history, or a period's. A period is paid only from its own, so
// what is known of a downloader applies to just its bytes, however long they were carried.

// stock is the backing that waits for the open period or the next.
type stock struct {
	// fresh was entered, and borrowed was taken before it was entered.
	fresh, borrowed lots.List
	exchanges       []exchange
}

func (s *stock) Code(c *codec.Coder) {
	s.fresh.Code(c)
	s.borrowed.Code(c)
	codec.Slice(c, &s.exchanges)
}

// downloadLots returns the backing of those downloads that began before a time.
func downloadLots(all []downloads.Download, beforeMs int64) lots.List {
	var few [32]lots.Lot
	begun := few[:0]
	for _, d := range all {
		if d.FromMs < beforeMs {
			begun = append(begun, lots.New(d.Member, d.Backing-d.Free, d.Free))
		}
	}
	return lots.Sum(begun)
}

// repay returns the part of an entered lot that no period has borrowed.
func (s *stock) repay(lot lots.Lot) lots.Lot {
	if debt := bymember.Find(s.borrowed, lot.Member); debt != nil {
		charged, free := min(debt.Charged, lot.Charged), min(debt.Free, lot.Free)
		debt.Charged, debt.Free = debt.Charged-charged, debt.Free-free
		return lots.New(lot.Member, lot.Charged-charged, lot.Free-free)
	}
	return lot
}

// shelve ends a window's entries.
func (s *scorer) shelve(b *windowEvents) {
	s.stock.fresh = lots.Sum(s.stock.fresh, b.fresh)
	// A download that is no longer foreseen will never repay.
	unentered := downloadLots(b.Foreseen, math.MaxInt64)
	s.stock.borrowed = lots.Sum(s.stock.borrowed.Minus(s.stock.borrowed.Minus(unentered)))
	for i := range s.closed {
		p := &s.closed[i]
		if len(p.arriving) > 0 {
			p.lots, p.arriving = lots.Sum(p.lots, p.arriving), nil
		}
	}
	s.countOpen()
}

// countOpen sets what the open period has received to what its lots and the stock come to.
func (s *scorer) countOpen() {
	s.open.received = model.Add(s.stock.fresh.Bytes(), s.open.lots.Bytes()) - s.stock.borrowed.Bytes()
}

// hasFreeLot reports whether a member's free download may still back anything.
func (s *state) hasFreeLot(member model.MemberID) bool {
	has := func(all lots.List) bool { return all.Of(member).Free > 0 }
	return has(s.stock.fresh) || has(s.open.lots) ||
		slices.ContainsFunc(s.history, func(b balance.Bucket) bool { return has(b.Spares) }) ||
		slices.ContainsFunc(s.closed, func(p period) bool { return has(p.lots) })
}

// offer is the lots that the open period may take beyond those that it has.
type offer struct {
	fresh, foreseen lots.List
	// These are in the order of the history. oldest is spare from within the claims' own span, which
	// they use first, since a later claim may not reach back so far.
	oldest, spare []lots.List
}

func (o *offer) all() lots.List {
	return lots.Sum(o.fresh, o.foreseen, slices.Concat(o.oldest...), slices.Concat(o.spare...))
}

// offerTo finds the lots for what the open period is thought to have received: sent, and drawn
// from the buckets after spareFromMs. It may find fewer, since nobody's download backs its own claim.
func (s *scorer) offerTo(b *windowEvents, sent, drawn float64, spareFromMs int64) *offer {
	p, o := &s.open, &offer{oldest: make([]lots.List, len(s.history)), spare: make([]lots.List, len(s.history))}
	claimed, had := p.reached(), p.lots
	find := func(from lots.List, upTo float64) lots.List {
		wanted := exact.Amount(upTo) - had.Bytes()
		if wanted <= 0 || len(from) == 0 {
			return nil
		}
		found := s.usable(p, from, had, claimed).Share(wanted)
		had = lots.Sum(had, found)
		return found
	}
	for i := range s.history {
		if s.history[i].ToMs > p.reachesMs {
			o.oldest[i] = find(s.backingOf(s.history[i].Spares), min(sent+drawn, claimed))
		}
	}
	all := max(sent, min(sent+drawn, claimed))
	sent = min(all, sent+float64(had.Bytes()-p.lots.Bytes()))
	o.fresh = find(s.stock.fresh, sent)
	o.foreseen = find(downloadLots(b.Foreseen, s.borrowsToMs()).Minus(s.stock.borrowed), sent)
	for i := len(s.history) - 1; i >= 0 && s.history[i].ToMs > spareFromMs; i-- {
		o.spare[i] = find(s.history[i].Spares.Minus(o.oldest[i]), min(all, claimed))
	}
	return o
}

// borrowsToMs returns the time from which a download that begins is not lent to the open period. Among several uploaders
// such loans even out the errors of timing. A lone one's would only be missing from its own next claim.
func (s *scorer) borrowsToMs() int64 {
	if len(s.open.accounts) == 1 && s.open.endedMs != 0 {
		return s.open.endedMs
	}
	return s.in.Window.ToMs + s.in.Policy.GraceMs()
}

// take gives the open period lots of an offer until it has so many bytes, first those that back uploads.
func (s *scorer) take(o *offer, bytes int64) {
	for i, offered := range o.oldest {
		if taken := offered.Share(bytes - s.open.lots.Bytes()); len(taken) > 0 {
			s.open.lots = lots.Sum(s.open.lots, taken)
			s.history[i].SetSpares(s.history[i].Spares.Minus(taken))
		}
	}
	defer s.countOpen()
	wanted := bytes - s.open.lots.Bytes()
	if wanted <= 0 {
		return
	}
	all := lots.Sum(o.fresh, o.foreseen, slices.Concat(o.spare...))
	good := s.backingOf(all)
	chosen := good.Share(wanted)
	chosen = lots.Sum(chosen, all.Minus(good).Share(wanted-chosen.Bytes()))
	s.open.lots = lots.Sum(s.open.lots, chosen)
	part := func(offered lots.List) lots.List {
		taken := offered.Minus(offered.Minus(chosen))
		chosen = chosen.Minus(taken)
		return taken
	}
	s.stock.fresh = s.stock.fresh.Minus(part(o.fresh))
	for i := range slices.Backward(o.spare) {
		s.history[i].SetSpares(s.history[i].Spares.Minus(part(o.spare[i])))
	}
	s.stock.borrowed = lots.Sum(s.stock.borrowed, part(o.foreseen))
}

// closeWithLots starts the next period, and returns the lots that nobody has claimed.
// carried is the backing that is thought to belong to later claims.
func (s *scorer) closeWithLots(b *windowEvents, gap *balance.Gap, carried float64) (surplus lots.List) {
	done := s.open
	s.noteExchanges(&done, b)
	if len(s.in.Later) == 0 {
		carried = 0 // no claim that could use the rest is known to be on its way
	}
	surplus = s.stock.fresh.Share(s.stock.fresh.Bytes() - s.stock.borrowed.Bytes() - signed(carried))
	s.stock.fresh, s.open = s.stock.fresh.Minus(surplus), period{}
	s.countOpen()
	for i := range slices.Backward(s.closed) {
		p := &s.closed[i]
		surplus = surplus.Minus(s.handOver(p, surplus, min(p.short(), s.driftTo(p, &done))))
	}
	done.received = done.lots.Bytes()
	for i := range b.Ahead {
		if d := &b.Ahead[i]; d.Left > 0 && d.FromMs < done.ToMs+s.in.Policy.GraceMs() || done.lots.Of(d.Member).Bytes() > 0 {
			done.leechers = append(done.leechers, d.Member)
		}
	}
	s.keepIfHolding(&done, gap)
	return surplus
}

// handOver gives a closed period up to so many bytes of some lots, and returns those.
func (s *scorer) handOver(p *period, from lots.List, bytes float64) lots.List {
	if bytes < 1 || len(from) == 0 {
		return nil
	}
	given := s.usable(p, from, p.lots, p.pooled()).Share(exact.Amount(bytes))
	if len(given) > 0 {
		p.lots = lots.Sum(p.lots, given)
		s.receive(p, given.Bytes())
	}
	return given
}
