package v2

import (
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/lots"
)

// raiseToLevel3 converts a state that names no downloader for most of its backing. No byte is
// added. Those that may have been free are taken to be, since that can only hold them.
func (s *scorer) raiseToLevel3(b *windowEvents) {
	s.level3 = true
	var entered, unplaced []lots.Lot
	for _, d := range b.Entered {
		entered = append(entered, lots.New(d.Member, 0, d.Free))
	}
	for i := range s.downloads.Active {
		unplaced = append(unplaced, lots.New(s.downloads.Active[i].Member, 0, s.downloads.Active[i].Free))
	}
	free := lots.Sum(unplaced).Minus(lots.Sum(entered))
	// place fills some lots up to so many bytes that were reported after a time.
	place := func(named lots.List, bytes, afterMs int64) lots.List {
		found := free.Map(func(lot lots.Lot) lots.Lot {
			if s.downloads.LastHeardMs(lot.Member) > afterMs {
				return lot
			}
			return lots.Lot{}
		}).Share(bytes - named.Bytes())
		free = free.Minus(found)
		return withUnnamed(lots.Sum(named, found), bytes)
	}
	s.stock.fresh = place(s.stock.fresh, max(0, s.open.received), 0)
	s.stock.borrowed = downloadLots(slices.Concat(b.Entered, b.Foreseen), math.MaxInt64).Share(-s.open.received)
	for i := range slices.Backward(s.history) {
		s.history[i].SetSpares(place(s.history[i].Spares, s.history[i].Spare, s.history[i].FromMs-s.stepMs))
	}
	s.open.sources = nil
	s.open.listHeldClaims()
	for i := range s.closed {
		p := &s.closed[i]
		var named []lots.Lot
		for _, src := range p.sources {
			lot := lots.New(src.Member, model.Scale(p.received, src.ppm, wholePPM), 0)
			if src.free {
				lot.Charged, lot.Free = 0, lot.Charged
			}
			named, p.leechers = append(named, lot), append(p.leechers, src.Member)
		}
		p.lots, p.sources = withUnnamed(lots.Sum(named).Share(p.received), p.received), nil
		p.listHeldClaims()
	}
	s.witnesses.DoubtFailures()
}

// withUnnamed fills some lots up to so many bytes with charged downloads of nobody in particular.
func withUnnamed(named lots.List, bytes int64) lots.List {
	return lots.Sum(named, []lots.Lot{lots.New(0, max(0, bytes-named.Bytes()), 0)})
}

// listHeldClaims takes all that an account holds for one claim, at the account's average multiplier.
func (p *period) listHeldClaims() {
	for i := range p.accounts {
		a := &p.accounts[i]
		a.firstMs = p.FromMs
		if bytes := a.claimed - a.paid - a.prepaid; bytes > 0 {
			a.hold(heldClaim{a.heldSinceMs, bytes, model.Scale(bytes, a.weighted, a.claimed), a.forgivenMs})
		}
	}
}
