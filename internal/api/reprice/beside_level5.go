package reprice

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A verdict has one worth for all its bytes. Beside another change of their multiplier, that does not say which had a mistaken one.
// The window's recorded inputs do, since they keep each multiplier's bytes apart. From feature level 5 such bytes are taken to be
// from the nearest time that had their multiplier. That is the same for every repricing, so no two correct the same bytes.

// correctBesideChanges adds to due the corrections for such claims, and takes those out of near and later.
func (r *repricing) correctBesideChanges(plan *memberPlan, near, later repricedClaims, due *ledger.Corrected) error {
	if !r.finishesRepricings() {
		return nil
	}
	spansOf, err := r.mistakenSpans(plan.Member, near, later)
	if err != nil {
		return err
	}
	for i, all := range []repricedClaims{near, later} {
		for hash, spans := range spansOf {
			var rest []repricedClaim
			for _, c := range all[hash] {
				if !hasOtherChange(spans, max(r.pricedByMs(c.windowMs), r.around.ToMs+r.windowMs)) {
					rest = append(rest, c)
					continue
				}
				parts, err := r.partsOf(plan.Member, &c, spans)
				if err != nil {
					return err
				}
				lacking, known := shortfallOfParts(parts, spans)
				if plan.lacksInputs = plan.lacksInputs || parts == nil; !known {
					rest = append(rest, c)
					continue
				}
				due.Add(&ledger.Correction{Upload: signedShare(lacking, c.Bytes-c.unpaid, c.Bytes)})
				if isNear := i == 0; isNear && lacking != 0 {
					plan.withheld = model.Add(plan.withheld, c.unpaid)
				}
			}
			all[hash] = rest
		}
	}
	return nil
}

// mistakenSpans returns the prices of those of the claims' torrents on which the member has had a mistaken one.
func (r *repricing) mistakenSpans(member model.MemberID, near, later repricedClaims) (map[model.InfoHash]directory.PriceSpans, error) {
	var pairs []directory.Pair
	for hash := range near {
		pairs = append(pairs, directory.Pair{Member: member, InfoHash: hash})
	}
	for hash := range later {
		if _, listed := near[hash]; !listed {
			pairs = append(pairs, directory.Pair{Member: member, InfoHash: hash})
		}
	}
	spansOf := map[model.InfoHash]directory.PriceSpans{}
	around := model.Period{FromMs: r.around.FromMs - waitedMsMax, ToMs: r.pricedByMs(r.laterWindows().ToMs)}
	for page := range slices.Chunk(pairs, directory.SubjectsPageMax) {
		list, err := directory.ReadPriceSpans.Call(r.Caller, fsm.Directory, &directory.PriceRequest{Blunder: r.mistaken, Around: around, Pairs: page})
		if err != nil {
			return nil, err
		}
		for i, spans := range list {
			if slices.ContainsFunc(spans, func(s directory.PriceSpan) bool { return s.Mistaken() }) {
				spansOf[page[i].InfoHash] = spans
			}
		}
	}
	return spansOf, nil
}

// hasOtherChange reports whether more than one price was meant by a time.
func hasOtherChange(spans directory.PriceSpans, byMs int64) bool {
	only := directory.PriceRange{Least: spans[0].Given, Most: spans[0].Given}
	return slices.ContainsFunc(spans, func(s directory.PriceSpan) bool { return s.FromMs <= byMs && s.Meant != only })
}

// partsOf divides a claim by multiplier. It reads the inputs unless the claim has the one price of its window, and returns nil if they have expired.
func (r *repricing) partsOf(member model.MemberID, c *repricedClaim, spans directory.PriceSpans) ([]pricedUpload, error) {
	endMs := c.windowMs + r.windowMs
	during := slices.DeleteFunc(slices.Clone(spans), func(s directory.PriceSpan) bool { return s.ToMs < c.windowMs || s.FromMs > endMs })
	if len(during) == 1 && shortfall(c.Priced, directory.PriceRange{Least: during[0].Given, Most: during[0].Given}) == 0 {
		return []pricedUpload{{c.Bytes, during[0].Given, model.Period{FromMs: endMs, ToMs: endMs}}}, nil
	}
	parts, err := r.uploads.of(member, windowKey{c.InfoHash, c.windowMs})
	var bytes int64
	for _, part := range parts {
		bytes = model.Add(bytes, part.bytes)
	}
	if bytes != c.Bytes {
		return nil, err
	}
	return parts, err
}

// shortfallOfParts is shortfall for the parts whose price was a mistaken one. It reports whether each price is among the spans'.
func shortfallOfParts(parts []pricedUpload, spans directory.PriceSpans) (_ int64, known bool) {
	var lacking ledger.Corrected
	for _, part := range parts {
		nearest := spanOf(&part, spans)
		if nearest == nil {
			return 0, false
		}
		priced := ledger.Priced{Bytes: part.bytes, Worth: model.Scale(part.bytes, part.price, model.Million)}
		lacking.Add(&ledger.Correction{Upload: shortfall(priced, nearest.Meant)})
	}
	return lacking.UploadAdded - lacking.UploadRemoved, len(parts) > 0
}

// spanOf returns the span with the part's price that is nearest to when it was counted. If it may have been in two, one that was meant wins.
func spanOf(part *pricedUpload, spans directory.PriceSpans) (nearest *directory.PriceSpan) {
	distanceMs := func(s *directory.PriceSpan) int64 {
		return max(0, s.FromMs-part.counted.ToMs, part.counted.ToMs-s.ToMs)
	}
	for i := range spans {
		switch s := &spans[i]; {
		case s.Given != part.price, s.FromMs > part.counted.ToMs+termsAgeMs:
		case !s.Mistaken() && s.OverlapMs(part.counted) > 0:
			return s
		case nearest == nil || distanceMs(s) <= distanceMs(nearest):
			nearest = s
		}
	}
	return nearest
}
